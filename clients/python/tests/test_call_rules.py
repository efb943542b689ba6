"""Runs the cases of `crates/client/tests/call-rules.txt`, whose head explains them.

They overlap their calls, so they run under asyncio.
"""

import asyncio
import json
from asyncio import to_thread

import forkwood
import pytest
from cluster import PATIENT, REPOSITORY, running
from proxy import Proxy

HOME = 3
MAP = "public_data"
FIRST_FREE_KEY = 1000


def cases():
    table = (REPOSITORY / "crates/client/tests/call-rules.txt").read_text()
    for text in table.split("\ncase ")[1:]:
        head, *steps = text.split("\n\n")[0].splitlines()
        kinds, title = head.split(": ", 1)
        for kind in kinds.split():
            # A view's `revert` raises at once, so its refusal cannot go unheard.
            if kind == "view" and {"  needs late_hearing", "  r = revert"} <= set(steps):
                continue
            # A new process can be slow enough to seem silent. Rust restarts its server in place.
            if "  restart" in steps:
                continue
            yield pytest.param(kind, [step.split() for step in steps], id=f"{kind}: {title}")


def key(word):
    return FIRST_FREE_KEY + int(word)


def show_value(value):
    return str(value).lower()


def show_first(values):
    return show_value(values[0])


async def shown(call, show=lambda _: "ok"):
    """The result of a call that has been made, as the table writes it."""
    try:
        return show(await call if asyncio.iscoroutine(call) else call)
    except forkwood.ForkwoodError as error:
        return error.code


async def in_turn(calls):
    for call in calls:
        await call


class Run:
    def __init__(self, cluster, proxy, client, other, subject):
        self.cluster, self.proxy, self.client, self.other = cluster, proxy, client, other
        self.subject, self.base = subject, subject.base
        self.proposals, self.waiting, self.views = {}, {}, {"trunk": subject}

    def call(self, words):
        """Makes the call now, and gives a coroutine for its result."""
        match words:
            case ["other", *call]:
                return self.on_client(self.other, call)
            case ["tip"]:
                return shown(self.other.tip(), lambda tip: str(tip.number))
            case ["forks"]:
                return shown(self.status_of_home("forks"), str)
            case ["witness"]:
                return shown(self.other.on(HOME).witness(self.base.number, published=self.roots))
            case ["outcome"]:
                return shown(self.other.outcome(self.attempt))
            case ["at_tip", word]:
                return shown(self.at_tip(key(word)), show_first)
            case ["in", name, word]:
                values = self.other.at(self.proposals[name]).values(MAP, [key(word)])
                return shown(values, show_first)
        try:
            return self.on_client(self.client, words)
        except forkwood.ForkwoodError as error:
            return shown(error.code, str)

    async def at_tip(self, key):
        return await self.other.at((await self.other.tip()).number).values(MAP, [key])

    async def status_of_home(self, figure):
        while True:
            status = json.loads(await to_thread(self.cluster.operate, "status", "--json"))
            if figure in (home := status["servers"][HOME - 1]):
                return home[figure]

    def on_client(self, client, words):
        match words:
            case ["commit_proposal" | "publish_proposal" | "proposal" as method, name]:
                return shown(getattr(client, method)(self.proposals[name]))
            case ["fork_proposal", name]:
                return shown(client.fork(self.proposals[name]))
            case ["read_proposal", name]:
                return shown(client.at(self.proposals[name]).roots())
            case ["rewind", tip, to]:
                return shown(client.rewind(int(tip), int(to)))
        return self.on_fork(self.subject, words)

    def on_fork(self, fork, words):
        match words:
            case ["put", word, value]:
                return shown(fork.write({MAP: {key(word): int(value)}}))
            case ["get", word] if isinstance(fork, forkwood.View):
                return shown(fork.get(MAP, key(word)), show_value)
            case ["get", word]:
                return shown(fork.values(MAP, [key(word)]), show_first)
            case ["spend"]:
                return shown(fork.write({"nullifiers": [1]}))
            case ["spend_unasked"]:
                return shown(fork.insert("nullifiers", 1))
            case ["keys_read"]:
                return shown(sum(len(keys) for _, keys in fork.keys_read()), str)
            case ["load", word]:
                return shown(fork.load({MAP: [key(word)]}))
            case ["append", writes, leaves]:
                items = {"notes": range(1, int(leaves) + 1)}
                return shown(in_turn([fork.write(items) for _ in range(int(writes))]))
            case ["size"]:
                return shown(fork.roots(), lambda it: str(it[MAP].size - self.base.trees[MAP].size))
            case ["checkpoint" | "revert" | "keep" | "rebuild" | "publish" | "commit" as method]:
                return shown(getattr(fork, method)())
            case ["commit_noted"]:
                return shown(fork.commit(roots=self.roots))
            case ["revert_to", depth]:
                return shown(fork.revert_to(int(depth)))
            case ["branch", name]:
                return shown(self.views.update({name: fork.branch()}))
            case ["seal", name]:
                return shown(fork.seal(), lambda it: self.proposals.update({name: it.id}) or "ok")
        pytest.fail(f"no call is {words}")

    async def step(self, words):
        match words:
            case [name, "=", *call]:
                self.waiting[name] = self.call(call)
            case ["drop", *call]:
                self.call(call).close()
            case ["give_up", *call]:
                await self.give_up(call)
            case ["until", *call, "->", result]:
                while await self.call(call) != result:
                    await asyncio.sleep(0.02)
            case ["busy_until", *call, "->", result]:
                while await self.call(call) != result:
                    await self.call(["size"])
            case ["past", usual, *call, "->", result]:
                while (given := await self.call(call)) == usual:
                    pass
                assert given == result, words
            case ["within", ms, *call, "->", result]:
                assert await asyncio.wait_for(self.call(call), int(ms) / 1000) == result, words
            case ["during", ms, *call, "->", result]:
                for _ in range(int(ms) // 100):
                    assert await self.call(call) == result, words
                    await asyncio.sleep(0.1)
            case [*call, "->", result]:
                assert await (self.waiting.pop(call[0], None) or self.call(call)) == result, words
            case _:
                await self.act(words)

    async def give_up(self, call):
        home = self.client.on(HOME)
        await home.tip()
        before = await self.status_of_home("applied_entries")
        self.proxy.loses_replies = True
        task = asyncio.create_task(self.on_client(home, call))
        while await self.status_of_home("applied_entries") == before:
            await asyncio.sleep(0.02)
        task.cancel()
        await asyncio.wait([task])
        await self.act(["unmute"])

    async def act(self, words):
        cluster, proxy = self.cluster, self.proxy
        match words:
            case ["with" | "needs", *_]:
                pass
            case ["blocks", count]:
                for _ in range(int(count)):
                    await (await self.other.fork()).commit()
            case ["prune"]:
                await to_thread(cluster.operate, "admin", "history", 1, "--yes")
                for server in self.other.servers:
                    base = self.other.on(server).at(self.base.number)
                    while await shown(base.sizes()) != "block_pruned":
                        await self.act(["blocks", 1])
            case ["use", name]:
                self.subject = self.views[name]
            case ["note_roots"]:
                self.roots = await self.subject.roots()
            case ["save_attempt"]:
                self.attempt = self.subject.attempt
            case ["open_false"]:
                self.subject = await self.client.view(self.base._replace(metadata=b"7"))
            case ["close"]:
                self.subject.close().close()
            case ["sleep", ms]:
                await asyncio.sleep(int(ms) / 1000)
            case ["reset"]:
                proxy.cuts_at_next_request = True
            case ["mute"]:
                proxy.loses_replies = True
                assert await shown(self.client.on(HOME).tip()) == "unavailable"
            case ["unmute"]:
                proxy.loses_replies = False
                proxy.cut()
            case ["isolate"]:
                proxy.loses_requests = True
            case ["uplink", rate]:
                proxy.uplink_bytes_per_s = int(rate)
            case ["drain"]:
                await to_thread(cluster.operate, "admin", "drain", HOME, "--no-wait")
            case ["kill"]:
                await to_thread(cluster.kill, HOME)
            case ["kill_others"]:
                await asyncio.gather(to_thread(cluster.kill, 1), to_thread(cluster.kill, 2))
            case _:
                pytest.fail(f"no step is {words}")


async def run_case(cluster, kind, steps, settings):
    other = await forkwood.connect_async(cluster.config, **PATIENT)
    home, retry_timeout_ms = other.servers[HOME], settings.pop("retry_timeout_ms", 0)
    async with Proxy(home) as proxy:
        settings = PATIENT | settings | {"prefer": home, "via": {home: proxy.address}}
        client = await forkwood.connect_async(cluster.config, **settings)
        # A home that was behind would send the fork on.
        await client.on(HOME).tip()
        if kind == "view":
            subject = await client.view(retry_timeout_ms=retry_timeout_ms)
        elif kind == "plain":
            subject = await client.on(HOME).fork()
        else:
            subject = await client.replayable_fork(rebuild_when_lost=kind == "rebuilding")
        run = Run(cluster, proxy, client, other, subject)
        for words in steps:
            await run.step(words)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("kind, steps", list(cases()))
def test_case(kind, steps):
    settings = {words[1]: int(words[2]) for words in steps if words[0] == "with"}
    with running() as cluster:
        for name in settings.keys() & {"lease_ms", "pin_deadline_ms"}:
            limits = f"[limits]\n{name} = {settings.pop(name)}"
            cluster.down()
            for path in cluster.directory.glob("node-*/server.toml"):
                path.write_text(path.read_text().replace("[limits]", limits))
            cluster.up()
        asyncio.run(run_case(cluster, kind, steps, settings))
