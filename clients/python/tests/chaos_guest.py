"""The Python client as part of the load: `forkwood chaos --guest python3 chaos_guest.py`.

It builds blocks on each kind of fork, follows the events, and cancels some of its waits.
tools/chaos/src/load/guest.rs has the protocol, and history/mod.rs beside it the records.
"""

import asyncio
import json
import random
import sys
from contextlib import suppress

import forkwood

TREES = ["notes", "nullifiers", "public_data"]
KINDS = ["fork", "replayable_fork", "view"]
SLOTS = range(1000, 1012)


def field(value):
    return None if value is None else f"0x{value:064x}"


def states(roots):
    return [{"root": field(root), "size": size} for root, size in roots.values()]


def header(block):
    return {**block._asdict(), "trees": states(block.trees), "metadata": list(block.metadata)}


def patience():
    return random.choice([None, random.uniform(0, 0.02)])


class Guest:
    def __init__(self, client):
        self.client = client
        self.label = self.events = self.cursor = None
        self.is_ending = False

    async def call(self, start, encode, describe, timeout=None):
        """Records a call. One that is cancelled raises `OutcomeUnknownError`."""
        ticket = json.loads(input("\n"))
        self.label, self.is_ending = ticket["label"], ticket["is_ending"]
        error, abandoned = None, False
        try:
            answer = await asyncio.wait_for(start(), timeout)
        except TimeoutError:
            error, abandoned = forkwood.OutcomeUnknownError("the call was abandoned"), True
        except forkwood.ForkwoodError as refusal:
            error = refusal
        if error:
            got = {"Err": {"code": error.code, "message": str(error)}}
        else:
            got = {"Ok": encode(answer)}
        print(json.dumps({"call": describe(got), "abandoned": abandoned}), flush=True)
        if error:
            raise error
        return answer

    async def build(self, kind):
        """Returns only if its block has won."""
        fork = await self.call(
            getattr(self.client, kind),
            lambda fork: [f"guest {self.label}", header(fork.base)],
            lambda got: {"fork": {"fork": self.label, "block": None, "got": got}},
        )
        async with fork:
            builder = Builder(self, fork)
            for _ in range(random.randint(1, 3)):
                await builder.transaction()
            if random.random() < 0.5:
                await builder.op({"Read": "Roots"}, fork.roots, lambda it: {"Roots": states(it)})
            return await builder.commit()

    async def finalize(self, block):
        await self.call(
            lambda: self.client.finalize(block),
            lambda _: None,
            lambda got: {"finalize": {"block": block, "got": got}},
        )

    async def catch_up(self):
        """Ends with a wait that is cancelled, which must cost the stream no event."""
        await self.call(self.client.tip, header, lambda got: {"tip": {"got": got}})
        self.events = self.events or await self.client.events()
        with suppress(forkwood.BlockPrunedError):
            while True:
                event = await self.call(
                    lambda: anext(self.events),
                    lambda it: [it.cursor, it.kind, header(it.block)],
                    lambda got: {"chain_event": {"after": self.cursor, "got": got}},
                    random.uniform(0, 0.05),
                )
                self.cursor = event.cursor
        self.events = self.cursor = None


class Builder:
    def __init__(self, guest, fork):
        self.guest, self.fork, self.label, self.turn = guest, fork, guest.label, 0
        self.attempt = None

    def in_turn(self, **rest):
        self.turn += 1
        return {"fork": self.label, "turn": self.turn, **rest}

    async def op(self, op, start, encode):
        async def run():
            # A view's changes wait for nothing.
            answer = start()
            return answer if answer is None or isinstance(answer, int) else await answer

        await self.guest.call(
            run,
            lambda answer: {"answer": encode(answer)},
            lambda got: {"ops": self.in_turn(ops=[op], got=[got])},
        )

    async def write(self, tree, key, value=0):
        item = (key, value) if TREES[tree] == "public_data" else (key,)

        def start():
            if isinstance(self.fork, forkwood.View):
                return getattr(self.fork, ["append", "insert", "put"][tree])(TREES[tree], *item)
            return self.fork.write({TREES[tree]: [item if len(item) > 1 else key]})

        op = {"Write": {"trees": [[tree, [{"key": field(key), "value": field(value)}]]]}}
        await self.op(op, start, lambda _: "Written")

    async def read(self, tree, keys):
        read = getattr(self.fork, "get_many", self.fork.values)
        await self.op(
            {"Read": {"Values": {"tree": tree, "keys": [*map(field, keys)]}}},
            lambda: read(TREES[tree], keys),
            lambda values: {"Values": [*map(field, values)]},
        )

    async def nest(self, name):
        await self.op(name.title(), getattr(self.fork, name), lambda depth: {"Depth": depth})

    async def transaction(self):
        new = random.getrandbits(250)
        await self.nest("checkpoint")
        await self.write(0, new)
        await self.write(1, new)
        await self.write(2, random.choice(SLOTS), new)
        await self.nest(random.choice(["keep", "keep", "revert"]))
        await self.read(*random.choice([(1, [new]), (2, SLOTS)]))

    async def commit(self):
        """Asks until the verdict is known."""

        def start():
            self.attempt = self.attempt or self.guest.label
            return self.fork.commit(f"chaos {self.attempt}".encode())

        def describe(got):
            return {"commit": self.in_turn(attempt=self.attempt, got=got)}

        while True:
            with suppress(forkwood.OutcomeUnknownError):
                return await self.guest.call(start, header, describe, patience())
            await asyncio.sleep(random.uniform(0, 0.1))


async def main(config):
    guest, yet_to_win = Guest(await forkwood.connect_async(config, retry_ms=30_000)), set(KINDS)
    # Once the others have stopped, it wins however slow the machine is.
    while yet_to_win or not guest.is_ending:
        with suppress(forkwood.ForkwoodError):
            block = await guest.build(kind := random.choice(KINDS))
            yet_to_win.discard(kind)
            if random.random() < 0.1:
                await guest.finalize(block.parent)
        with suppress(forkwood.ForkwoodError):
            await guest.catch_up()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
