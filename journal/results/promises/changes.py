"""Changes of the members, each cut short by a fault."""

import json
import random
import re
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import closing, suppress
from itertools import product

from common import FOREVER, RECOVERY_S, VOTER_RANGE, die_with_parent, now
from faults import Faults
from wire import Wire, last


class Changes(Faults):
    """An episode is an operator's command, and a cut that falls in the middle of it. Then the
    faults end, the servers that stay must recover by themselves, and the operator repeats the
    command until it works. The disks lost in an episode are a minority both of the voters before
    the change and of those after it, and with a spread base all belong to one copy. Ids are not
    used again."""

    CHANGES = {
        "add_voter": 3,
        "remove_voter": 3,
        "replace_voter": 2,
        "hand_over": 1,
        "join_follower": 1,
        "remove_follower": 1,
        "set_history": 1,
    }
    CUTS = {
        "calm": 1,
        "kill": 1,
        "empty": 1,
        "old": 1,
        "partition": 1,
        "partition_empty": 3,
        "partition_old": 2,
        "storm": 2,
    }  # The weights in the deck.
    DECK = [
        f"{change}+{cut}"
        for (change, m), (cut, n) in product(CHANGES.items(), CUTS.items())
        for _ in range(m * n)
    ]

    def __init__(self, cluster, rng, homes, run, chains):
        super().__init__(cluster, rng, homes)
        self.run, self.chains, self.episodes, self.founders, self.issued = (
            run,
            chains,
            0,
            list(cluster.ids),
            len(cluster.ids),
        )
        self.fewest, self.most = VOTER_RANGE[run["layout"]]
        self.operator, self.remote = (
            cluster.client_config("operator"),
            cluster.client_config("remote"),
        )  # Only the second can be cut off.

    def play(self, kind):
        change, cut = kind.split("+")
        self.episodes, self.began, self.story = self.episodes + 1, now(), []
        self.rng = random.Random(
            f"{self.run['seed']}/{self.run['layout']}/{self.episodes}"
        )  # So that timing cannot shift later draws.
        c = self.c
        if change == "double":
            self.double(cut)
            return {
                "kind": kind,
                "leader": self.lead,
                "story": self.story,
                "began": self.began,
                "ended": now(),
            }
        if self.issued + 2 > len(c.everyone):
            change = "hand_over"
        room = {
            "add_voter": len(c.voters) >= self.most and "remove_voter",
            "remove_voter": len(c.voters) <= self.fewest and "add_voter",
            "remove_follower": not self.removable(False) and "join_follower",
        }.get(change)
        if room:
            self.making_room = True
            self.episode(room, "calm")
        self.making_room = False
        if not self.run["problems"]:
            self.episode(change, cut)
        return {
            "kind": f"{change}+{cut}",
            "after": room or None,
            "leader": self.lead,
            "story": self.story,
            "began": self.began,
            "ended": now(),
        }

    def tell(self, text):
        self.story.append(
            f"{time.strftime('%T', time.gmtime())} {now() - self.began:5.2f} s  {text}"
        )

    def spread(self, i):
        return tomllib.loads(self.c.config(i).read_text()).get("holder", {})

    def copies(self, ids):
        return {spread["zone"] for spread in map(self.spread, ids) if spread}

    def removable(self, voters):
        """Only those that hold no part, since nothing moves parts by itself. The first followers
        stay, for clients to find the rest by."""
        c = self.c
        return [
            i
            for i in c.ids
            if (i in c.voters) == voters
            and (voters or i not in self.founders)
            and not self.copies([i])
        ]

    def issue(self, voter, like=None):
        c, spread = self.c, self.spread(like) if like else {}
        self.issued += 1
        holding = ["--offline", *(["--zone", spread["zone"]] if spread else [])]
        c.tool(
            "issue", "server", c.name(self.issued), "--dir", c.dir, *["--voter"] * voter, *holding
        )
        c.reconfigure(self.issued)
        c.ids.append(self.issued)
        return self.issued

    def choose(self, change):
        """Sets who comes and who goes, and gives the command's words."""
        c, rng = self.c, self.rng
        self.comes = self.goes = self.gives = None

        def pick(ids):
            return (
                self.lead
                if rng.random() < 0.2 and self.lead in ids
                else rng.choice([i for i in ids if i != self.lead] or ids)
            )

        if change == "add_voter":
            self.comes = self.issue(True)
            return ["add-voter", self.comes, c.name(self.comes)]
        if change == "replace_voter":
            self.goes = pick(c.voters)
            self.comes = self.issue(True, self.goes)
            return ["replace-voter", self.goes, self.comes, c.name(self.comes)]
        if change in ("remove_voter", "remove_follower"):
            self.goes = pick(self.removable(change == "remove_voter"))
            return ["remove", self.goes]
        if change == "join_follower":
            self.comes = self.issue(False)
            return None
        if change == "hand_over":
            return ["hand-over", *rng.choice([[], [rng.choice(c.voters)]])]
        return [
            "history",
            rng.choice([n for n in (2, 3, 5, 8, 12, 20) if n != self.window()]),
            "--yes",
        ]

    def window(self):
        return next(
            (x["blocks"] for x in self.run.get("settings", ())[::-1] if x["ok"]),
            self.run["history"],
        )

    def send(self, words, to=None, remote=False):
        """Starts a command, and gives a function that waits for it, that long at most."""
        issued = self.remote if remote else self.operator
        text = re.sub(
            r"(?m)^servers = (.|\n)*?\]",
            "servers = " + json.dumps([self.c.name(i) for i in self.c.forkers()]),
            issued.read_text(),
            count=1,
        )
        (config := issued.with_name(f"now-{len(self.story) % 50}.toml")).write_text(
            f'prefer = "{self.c.name(to)}"\n{text}' if to else text
        )
        sent = now()
        process = subprocess.Popen(
            [self.c.program, "admin", *map(str, words), "--cluster", config],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            preexec_fn=die_with_parent,
        )
        self.tell(f"admin {' '.join(map(str, words))}" + f", sent to {to}" * bool(to))
        setting = (
            {"blocks": words[-2], "sent": sent, "got": FOREVER, "ok": False}
            if words[0] == "history"
            else {}
        )
        if setting:
            self.run.setdefault("settings", []).append(setting)

        def finish(seconds):
            with suppress(subprocess.TimeoutExpired):
                process.wait(seconds)
            process.kill()
            self.tell(
                "admin said: "
                f"{' '.join(process.communicate()[0].split()) or 'nothing, and is given up'}"
            )
            setting.update(got=now(), ok=process.returncode == 0)
            return process.returncode == 0

        finish.has_worked = lambda: process.poll() == 0
        return finish

    def links(self, ones, others):
        return {(a, b) for a in ones for b in others if a != b}

    def split(self):
        """The leader's side. Mostly the evenest split, in which it has the largest minority of the
        old voters and the most of the new."""
        rng, stay = (
            self.rng,
            [
                v
                for v in self.rng.sample(self.before, len(self.before))
                if v not in (self.lead, self.goes)
            ],
        )
        if rng.random() < 0.85:
            side = {
                self.lead,
                *stay[: (len(self.before) - 1) // 2 - 1],
                *({self.comes} & {*self.after}),
            }
        else:
            side = {
                self.lead,
                *(v for v in sorted({*self.before, *self.after}) if rng.random() < 0.4),
            }
        return side | {
            i for i in self.c.ids if i not in (*self.before, *self.after) and rng.random() < 0.4
        }

    def partition(self):
        """Some clients are on each side, and some reach both."""
        one = {*self.side, *(name for name, at in self.places.items() if at == 0)}
        other = {
            *(i for i in self.c.ids if i not in self.side),
            *(name for name, at in self.places.items() if at == 1),
        }
        self.cut = self.links(one, other) | self.links(other, one)
        self.c.network("block", self.cut)
        self.tell(
            f"partition: {sorted(self.side)} | {[i for i in self.c.ids if i not in self.side]}"
        )

    def may_lose(self, ids):
        return (
            all(len({*ids} & {*voters}) * 2 < len(voters) for voters in (self.before, self.after))
            and len(self.copies({*ids, self.comes, self.goes, self.gives} - {None})) <= 1
        )

    def victim(self, loses_disk):
        """Across a partition mostly a voter of both sets that is away from the leader. Otherwise
        mostly one that the command concerns."""
        c, rng = self.c, self.rng
        far = [v for v in self.before if v in self.after and v not in self.side]
        likely = (
            far
            if self.cut
            else [i for i in (self.lead, self.lead, self.comes, self.goes, self.gives) if i]
        )
        order = rng.sample(likely, len(likely)) * (rng.random() < 0.9) + rng.sample(
            c.ids, len(c.ids)
        )
        return next(
            (
                i
                for i in order
                if i in c.running and (not loses_disk or self.may_lose({*self.lost, i}))
            ),
            None,
        )

    def strike(self, step):
        c, rng = self.c, self.rng
        if step == "partition":
            self.side = self.split() if self.cut else self.side
            return self.partition()
        if (i := self.victim(step != "kill")) is None:
            return
        if step != "kill":
            self.lost.add(i)
        c.kill(i)
        if step != "kill":
            self.swap_disk(i, old := step == "old" and (c.folder / f"old-{i}").exists())
        self.tell(
            f"server {i} is killed"
            + (
                ""
                if step == "kill"
                else ", and gets an old disk"
                if old
                else ", and gets an empty disk"
            )
        )
        if self.cut and rng.random() < 0.9:  # A machine that comes back may come back anywhere.
            self.side ^= {i}
            self.partition()
        if step != "kill" or rng.random() < 0.6:  # Otherwise it stays down until the faults end.
            time.sleep(rng.choice([0, 0, 0.5]))
            c.start(i)

    def begin(self, words, cut):
        """Starts the change on a network that draws it out, so that the cut finds it in every one
        of its states."""
        c, rng = self.c, self.rng
        way = (
            "plain" if cut == "calm" else rng.choices(["narrow", "lockstep", "plain"], [7, 2, 1])[0]
        )
        to = rng.choice(
            [
                self.lead,
                self.lead,
                self.lead,
                rng.choice([i for i in self.before if i in c.running]),
            ]
        )
        peers = [i for i in c.ids if i != self.lead]

        def command():
            return self.send(words, to, remote=words[0] == "history") if words else None

        self.tell(f"the network is {way}")
        if (
            way == "narrow"
            # Heartbeats pass and blocks do not. First a newcomer cannot copy, then the leader
            # cannot replicate.
        ):
            unreached = (
                [i for i in peers if i not in self.side]
                if rng.random() < 0.9
                else [i for i in peers if rng.random() < 0.7]
            )
            if self.comes:
                c.network("narrow", self.links(c.ids, [self.comes]))
                c.start(self.comes)
                time.sleep(0.3)
                finish = command()
                time.sleep(rng.uniform(0.3, 0.8))
            c.network(
                "narrow",
                self.links([self.lead], unreached)
                | self.links(c.ids, [self.comes] * bool(self.comes)),
            )
            self.tell(f"large messages from {self.lead} do not reach {unreached}")
            time.sleep(rng.uniform(0.2, 0.5))
            if self.comes:
                c.network("narrow", self.links([self.lead], unreached))
            else:
                finish = command()
            deadline = now() + rng.choice(
                [0.5, 6, 6, 6, 6]
            )  # Mostly the cut waits until the newcomer has a state.
            while self.comes and now() < deadline and not c.metric(self.comes, "applied_entries"):
                time.sleep(0.1)
            time.sleep(rng.uniform(0.4, 0.9))
            return finish
        if self.comes:
            c.start(self.comes)
            time.sleep(rng.choice([0.1, 2.5]) * bool(words))
        if way == "plain":
            finish = command()
            time.sleep(rng.uniform(0.02, 0.15))
            return finish
        out, back = self.links([self.lead], peers), self.links(peers, [self.lead])
        c.network(
            "block", out
        )  # The leader's messages and the replies take turns, for a drawn number of half rounds.
        finish = command()
        time.sleep(0.08)
        for turn in range(turns := rng.randint(1, 24 if self.comes else 14)):
            c.network("block", out | back)
            c.network("block", out if turn % 2 else back)
            time.sleep(0.025)
        self.tell(f"after {turns} half rounds")
        return finish

    def episode(self, change, cut):
        c, rng = self.c, self.rng
        self.lead, self.before, self.lost, self.cut = c.leader(), list(c.voters), set(), set()
        steps = (
            rng.choices(["partition", "kill", "empty", "old"], [2, 2, 1, 1], k=rng.randint(3, 5))
            if cut == "storm"
            else []
            if cut == "calm"
            else cut.split("_")
        )
        for i in (
            c.ids if "old" in steps else ()
        ):  # From a moment ago, or from before earlier changes.
            if rng.random() < 0.5 or not (c.folder / f"old-{i}").exists():
                self.snapshot(i)
        words = self.choose(change)
        self.after = [v for v in self.before if v != self.goes] + [self.comes] * (
            change in ("add_voter", "replace_voter")
        )
        self.side, self.places = (
            self.split(),
            {
                name: rng.choice([0, 1, 1, 1, 2]) if name == "remote" else rng.randrange(3)
                for name in c.clients
            },
        )
        self.tell(
            f"{change}+{cut}: voters {self.before} to {self.after}, leader {self.lead}, "
            f"members {c.ids}"
        )
        if (
            self.goes
            and self.goes != self.lead
            and (rng.random() < 0.15 or self.goes not in self.before)
        ):
            self.chains.read([self.goes], f"before {change}")
            c.kill(self.goes, number=rng.choice([signal.SIGKILL, signal.SIGTERM]))
            self.tell(f"server {self.goes} is stopped first")
        finish = self.begin(words, cut)
        for n, step in enumerate(steps):
            self.strike(step)
            if not n:
                c.network("narrow", ())
                c.network("block", self.cut)
            time.sleep(rng.uniform(0.3, 3) if cut == "storm" else rng.uniform(2.5, 4.5))
            if (
                change == "set_history" and finish.has_worked() and finish(0)
            ):  # The next setting must not be undone by this one.
                finish = self.send(
                    words := self.choose(change),
                    rng.choice([i for i in c.running if i not in self.side] or [None]),
                )
                time.sleep(1)
        if self.cut:
            self.chains.read(list(c.running), f"during {change}+{cut}")
            if rng.random() < 0.3:
                c.network("reset", self.cut)
        c.network(
            "block", {link for link in self.cut if "remote" in link}
        )  # The servers find each other first.
        c.start(
            *(
                i
                for i in c.ids
                if i not in c.running and (i != self.goes or i in self.before and steps)
            )
        )  # A follower that starts would join again.
        self.tell("the faults end")
        self.settle(change, cut, words, finish)

    def double(self, cut):
        """Two or three commands about different voters at once. Whatever their order, three voters
        remain, so one disk may be lost."""
        c, rng = self.c, self.rng
        self.lead, self.before, self.lost, self.cut, commands, comes, goes = (
            c.leader(),
            list(c.voters),
            set(),
            set(),
            [],
            [],
            [],
        )
        steps = (
            rng.choices(["partition", "kill", "empty", "old"], [2, 2, 1, 1], k=rng.randint(3, 5))
            if cut == "storm"
            else []
            if cut == "calm"
            else cut.split("_")
        )
        for i in c.ids if "old" in steps else ():
            if rng.random() < 0.5 or not (c.folder / f"old-{i}").exists():
                self.snapshot(i)
        for _ in range(rng.choice([2, 2, 3])):
            count, room = (
                lambda word: sum(words[0] == word for words in commands),
                self.issued < len(c.everyone),
            )
            word = rng.choice(
                ["hand-over"]
                + ["add-voter"] * 2 * (room and len(c.voters) + count("add-voter") < self.most)
                + ["remove"] * 4 * (len(c.voters) - count("remove") > 3)
                + ["replace-voter"] * 3 * room
            )
            words = [word]
            if word in ("remove", "replace-voter"):
                goes.append(
                    self.lead
                    if self.lead not in goes and rng.random() < 0.4
                    else rng.choice([v for v in c.voters if v not in goes])
                )
                words.append(goes[-1])
            if word in ("add-voter", "replace-voter"):
                comes.append(self.issue(True))
                words += [comes[-1], c.name(comes[-1])]
            commands.append(words)
        self.after, self.comes, self.goes, self.gives = (
            [v for v in c.voters if v not in goes] + comes,
            last(comes, None),
            last(goes, None),
            None,
        )
        self.side, self.places = self.split(), {name: rng.randrange(3) for name in c.clients}
        self.tell(f"double+{cut}: voters {self.before} to {self.after}, leader {self.lead}")
        c.start(*comes)
        time.sleep(rng.choice([0.1, 2.5, 2.5]))
        running = []
        for words in commands:
            running.append(self.send(words, rng.choice([None, self.lead, rng.choice(self.before)])))
            time.sleep(rng.choice([0, 0, 0, 0.01, 0.1]))
        time.sleep(rng.choice([0.02, 0.05, 0.1, 0.3, 1]) * rng.uniform(0.5, 1.5))
        self.may_lose = lambda ids: len(ids) <= 1
        for step in steps:
            self.strike(step)
            time.sleep(rng.uniform(0.3, 3) if cut == "storm" else rng.uniform(2.5, 4.5))
        del self.may_lose
        if self.cut:
            self.chains.read(list(c.running), f"during double+{cut}")
        c.network("block", ())
        c.start(*(i for i in c.ids if i not in c.running))
        self.tell("the faults end")
        problems, stay = self.run["problems"], [i for i in c.ids if i not in goes]
        goal, deadline = {i: i in self.after for i in stay}, now() + RECOVERY_S
        c.voters = sorted({*self.before, *self.after})
        for words, finish in zip(commands, running, strict=False):
            done = finish(max(1, deadline - now()))
            if not done and not steps and words != ["hand-over"]:
                problems.append(
                    [
                        "needless",
                        f"with no fault, admin {words} failed beside {commands}: {self.story[-1]}",
                    ]
                )
            while not done and now() < deadline:
                done = (
                    self.send(words)(deadline - now())
                    or words[0] in ("remove", "replace-voter")
                    and words[1] not in (self.members(c.leader()) or words)
                )
                time.sleep(0.5 * (not done))
            if not done:
                problems.append(
                    [
                        "recovery",
                        f"admin {words} has not worked for {RECOVERY_S} s\n"
                        + c.tool("status", "--cluster", self.operator, must=False).stdout,
                    ]
                )
        if not problems and (left := c.await_ready(ids=stay)):
            problems.append(
                [
                    "recovery",
                    f"servers {left} are not ready after double+{cut}\n"
                    + c.tool("status", "--cluster", self.operator, must=False).stdout,
                ]
            )
        deadline = now() + 5
        while (
            wrong := {i: has for i in stay if (has := self.members(i)) != goal}
        ) and now() < deadline:
            time.sleep(0.2)
        if wrong and not problems:
            problems.append(
                ["members", f"after {commands} the members should be {goal}; servers have {wrong}"]
            )
        c.notice_crashes()
        self.chains.read(list(c.running), f"after double+{cut}")
        if problems:
            return
        c.ids, c.voters = stay, self.after
        for i in goes:
            self.removed(i)
            c.kill(i)
            (
                shutil.rmtree(c.data(i), ignore_errors=True),
                shutil.rmtree(c.folder / f"old-{i}", ignore_errors=True),
            )
        for i in c.ids:
            c.reconfigure(i)

    def members(self, i):
        with suppress(OSError), closing(Wire(self.c, i)) as wire:
            return wire.describe()[1]

    def settle(self, change, cut, words, finish):
        c, problems, stay = self.c, self.run["problems"], [i for i in self.c.ids if i != self.goes]
        goal = {i: i in self.after for i in stay if i not in c.holders}

        def fail(text):
            status = c.tool("status", "--cluster", self.operator, must=False).stdout
            problems.append(["recovery", f"{text} after {change}+{cut}\n{status}"])

        waited_for = [i for i in stay if i != self.comes or not words]
        if not problems and (left := c.await_ready(ids=waited_for)):
            fail(f"servers {left} are not ready {RECOVERY_S} s")
        c.network("block", ())
        done, deadline = (
            not finish
            or finish(RECOVERY_S if cut == "calm" else self.rng.choice([0, 2]) * (not problems)),
            now() + RECOVERY_S,
        )
        c.voters = sorted({*self.before, *self.after})
        while (
            not problems and not done and now() < deadline
        ):  # A removal that did happen is refused when it is repeated.
            done = (
                self.send(words)(deadline - now())
                or bool(self.goes)
                and self.members(c.leader()) == goal
            )
            time.sleep(0.5 * (not done))
        if not problems and not done:
            fail(f"the command has not worked for {RECOVERY_S} s")
        if not problems and (left := c.await_ready(ids=stay)):
            fail(f"servers {left} are not ready {RECOVERY_S} s after the command worked,")
        if problems:
            return self.chains.read(list(c.running), f"after {change}+{cut}")
        for promise, what, expected, ask in (
            ("members", "the members, true for voters,", goal, self.members),
            ("window", "the history", self.window(), lambda i: c.metric(i, "history_blocks")),
        ):
            deadline = (
                now() + 5
                # A server that is ready has applied what was acknowledged, but may show it a little
                # later.
            )
            while (
                wrong := {i: has for i in goal if (has := ask(i)) != expected}
            ) and now() < deadline:
                time.sleep(0.2)
            if wrong:
                problems.append(
                    [
                        promise,
                        f"after {change}+{cut} was acknowledged, {what} should be "
                        f"{expected}; servers have {wrong}",
                    ]
                )
        if self.goes in c.running:  # It is out, and clients may still come to it.
            time.sleep(self.rng.choice([0, 1.5]))
        self.chains.read(list(c.running), f"after {change}+{cut}")
        if problems:
            return
        c.ids, c.voters = stay, self.after
        c.notice_crashes()
        if process := c.running.pop(self.goes, None):
            process.kill(), process.wait()
        if self.goes:
            self.removed(self.goes)
            (
                shutil.rmtree(c.data(self.goes), ignore_errors=True),
                shutil.rmtree(c.folder / f"old-{self.goes}", ignore_errors=True),
            )
        if self.gives:
            c.config(self.gives).write_text(
                re.sub(r"holds = \[[^\]]*\]", "holds = []", c.config(self.gives).read_text())
            )
        for i in c.ids:
            c.reconfigure(i)


DOUBLES = [
    f"double+{cut}" for cut, n in {**Changes.CUTS, "calm": 3, "kill": 2}.items() for _ in range(n)
]
