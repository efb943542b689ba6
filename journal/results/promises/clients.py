"""The clients, and the record of what they send and get."""

import hashlib
import json
import os
import random
import select
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import python_client
from common import ANSWER_S, HEIGHTS, INDEXED, back, die_with_parent, hx, now, saw, serial
from hashing import WORD, P
from slots import Slots
from wire import Wire, fields, header_of, last, message, trees_of


class Session:
    """One `forkwood run`. Every line and answer goes to the record, with the times of sending and
    getting."""

    def __init__(self, config, name, record):
        self.name, self.record, self.unread, self.batch = name, open(record, "a"), b"", 0
        self.process = subprocess.Popen(
            [os.environ["FORKWOOD"], "run", "--cluster", config],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(str(record) + ".stderr", "a"),
            bufsize=0,
            preexec_fn=die_with_parent,
        )
        os.set_blocking(self.process.stdin.fileno(), False)

    def ask(self, *requests):
        lines = [json.dumps(r, separators=(",", ":")) for r in requests]
        unsent, answers, sent, last = (
            memoryview(("\n".join(lines) + "\n").encode()),
            [],
            now(),
            now(),
        )
        stdin, stdout = self.process.stdin.fileno(), self.process.stdout.fileno()
        self.batch += 1
        while len(answers) < len(lines):
            readable, writable, _ = select.select([stdout], [stdin] if unsent else [], [], 1)
            if writable:
                with suppress(BlockingIOError, BrokenPipeError):
                    unsent = unsent[os.write(stdin, unsent[: 1 << 16]) :]
            data = os.read(stdout, 1 << 20) if readable else None
            if dead := data == b"" or now() - last > ANSWER_S:
                self.unread, data = b"", b'{"error":"no_answer"}\n' * (len(lines) - len(answers))
            if data:
                *whole, self.unread = (self.unread + data).split(b"\n")
                last = now()
                for line in whole:
                    self.record.write(
                        f'{{"client":"{self.name}","batch":{self.batch},"sent":{sent:.6f},"got":{last:.6f},"q":{lines[len(answers)]},"a":{line.decode()}}}\n'
                    )
                    answers.append(json.loads(line))
                    saw(answers[-1].get("block"))
            if dead:
                self.record.flush()
                self.process.kill()
                raise EOFError(f"{self.name} got no answer")
        self.record.flush()
        return answers

    def one(self, op, **fields):
        return self.ask({"op": op, **fields})[0]

    def settle(self, request, answer):
        while answer.get("error") == "outcome_unknown":
            time.sleep(0.05)
            answer = self.ask(request)[0]
        return answer

    def close(self):
        self.process.stdin.close()
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(5)
        self.process.kill()


class Load(Slots):
    """Keys are functions of a block number, so a reader can guess what others wrote, and forks of
    one base can share work."""

    def __init__(self, seed, name, genesis, session, stop, history, cluster=None):
        self.c, self.name, self.seen, self.board_at, self.wires, self.attempts = (
            cluster,
            name,
            [],
            0,
            {},
            [],
        )
        self.seed, self.rng, self.s, self.stop, self.history = (
            seed,
            random.Random(f"{seed}/{name}"),
            session,
            stop,
            history,
        )
        self.old = {tree: [row[0] for row in rows[::7]] for tree, rows in genesis.items()}
        self.sizes, self.forks, self.voted = (
            {tree: len(rows) for tree, rows in genesis.items()},
            0,
            {},
        )

    def key(self, base, j):
        key = (
            int.from_bytes(hashlib.sha256(f"{self.seed}/{base}/{j}".encode()).digest())
            >> 256 - WORD.bits
        )
        return (
            key | (1 << 64) - 1 << 192 if WORD.digest and key % 8 == 0 else key
        )  # Some crowd below the largest.

    def guess(self, rng, base, tree):
        pick = rng.random()
        if pick < 0.15 and self.old[tree]:
            return rng.choice(self.old[tree])
        if pick < 0.2:
            return rng.choice(
                [0, 1, 127, 128, P - 1, P % WORD.limit, WORD.limit - 1, rng.randrange(WORD.limit)]
            )
        if pick < 0.35 and tree == "public_data":
            return self.key(-1, rng.randrange(50))
        at = (
            base
            if pick < 0.55
            else back(
                base,
                rng.randrange(2 * self.history) if pick < 0.85 else rng.randint(0, serial(base)),
            )
        )
        return self.key(at, rng.randrange(24)) + rng.choice([0, 0, 0, 0, 1, 17])

    def changes(self, rng, base, count, first):
        """`first` is the first of the base's keys to use."""
        ops, j, depth = [], first, 0

        def fresh(n):
            nonlocal j
            j += n
            if (
                n >= 16 and rng.random() < 0.4
            ):  # A run, which makes a spread base cut its key ranges.
                return [self.key(base, j - n) + k for k in range(n)]
            return [self.key(base, k) for k in range(j - n, j)]

        def items(tree, n):
            keys = [0 if rng.random() < 0.03 else k for k in fresh(n)]
            if tree == "public_data":
                keys = [self.guess(rng, base, tree) if rng.random() < 0.5 else k for k in keys]
                return [
                    [
                        hx(k),
                        hx(rng.choice([0, rng.getrandbits(WORD.bits), rng.getrandbits(WORD.bits)])),
                    ]
                    for k in keys
                ]
            if keys and rng.random() < 0.08:
                keys[rng.randrange(n)] = self.guess(rng, base, tree)
            return list(map(hx, keys))

        for _ in range(count):
            pick = rng.random()
            if pick < 0.55:
                trees = [
                    t for t in HEIGHTS if rng.random() < (0.7 if t in ("notes", *INDEXED) else 0.15)
                ]
                rng.shuffle(trees)
                large = rng.random() < 0.004
                ops.append(
                    {
                        "op": "write",
                        "leaves": {
                            t: items(t, 700 if large else rng.choice([0, 1, 2, 4, 8, 20]))
                            for t in trees
                        },
                    }
                )
            elif pick < 0.65:
                tree = rng.choice(INDEXED)
                ops.append(
                    {
                        "op": "insert",
                        "tree": tree,
                        "leaves": items(tree, rng.randint(1, 3)),
                        **rng.choice(
                            [{"witness": "sequential"}, {"witness": "batch", "subtree_height": 2}]
                        ),
                    }
                )
            elif pick < 0.8 or not depth and pick < 0.97:
                ops.append({"op": "checkpoint"})
                depth += 1
            else:
                ops.append({"op": rng.choice(["revert", "revert", "keep"])})
                depth = max(0, depth - 1)
        return ops

    def read(self, base, at_block=False):
        rng, tree = self.rng, self.rng.choice([*HEIGHTS, "notes", *INDEXED, *INDEXED])
        size = self.sizes[tree]

        def index():
            return (
                rng.randrange(size + 2)
                if rng.random() < 0.4
                else max(0, size + 30 - int(rng.expovariate(1 / 100)))
            )

        pick = rng.random()
        if pick < 0.1:
            return {"op": "roots"}
        if pick < 0.17:
            return {"op": "path", "tree": tree, "index": index()}
        if pick < 0.25 and at_block:
            return {"op": "leaf_block", "tree": tree, "indices": [index() for _ in range(3)]}
        if pick < 0.32:
            return {
                "op": rng.choice(["multiproof", "get"]),
                "tree": tree,
                "keys": [hx(self.guess(rng, base, tree)) for _ in range(rng.choice([1, 2, 6]))],
            }
        if pick < 0.55:
            return {"op": "leaf", "tree": tree, "index": index()}
        if pick < 0.67 and tree in INDEXED:
            return {
                "op": "get",
                "tree": tree,
                "keys": [hx(self.guess(rng, base, tree)) for _ in range(rng.choice([0, 1, 2, 6]))],
                **({"paths": True} if rng.random() < 0.15 else {}),
            }
        if pick < 0.8 and tree in INDEXED:
            return {"op": "low_leaf", "tree": tree, "key": hx(self.guess(rng, base, tree))}
        return {
            "op": "find",
            "tree": tree,
            "values": [hx(self.guess(rng, base, tree)) for _ in range(4)],
            "from": index() if rng.random() < 0.2 else 0,
        }

    def send(self, view, ops):
        answers = self.s.ask(*({**op, **view} for op in ops))
        for answer in answers:
            self.sizes.update(
                {tree: t["size"] for tree, t in answer.get("trees", {}).items() if "size" in t}
            )
        return answers

    def open(self, **block):
        self.forks += 1
        base = self.s.one("fork", name=f"f{self.forks}", **block).get("base")
        if base is None:
            time.sleep(0.05)
        return {"fork": f"f{self.forks}"}, base

    def work(self, view, base, changes, commit=False):
        """Pipelines the changes, with reads between them, in a few batches. The commit rides in the
        last."""
        ops = []
        for change in changes:
            ops += [change] + [self.read(base) for _ in range(self.rng.choice([0, 0, 1, 3]))]
            if (
                self.rng.random() < 0.3
                and (keys := change.get("leaves"))
                and isinstance(keys, dict)
                and keys.get("nullifiers")
            ):
                ops.append({"op": "find", "tree": "nullifiers", "values": keys["nullifiers"][:4]})
            ops += [{"op": "publish"}] * (self.rng.random() < 0.05)
        ops += [{"op": "publish"}] * (self.rng.random() < 0.4) + [
            {"op": "commit", "roots": {"notes": hx(5)}}
        ] * (commit and self.rng.random() < 0.03)
        ops += [{"op": "roots"}] * (not commit or self.rng.random() < 0.7) + [
            {"op": "commit"}
        ] * commit
        while ops:
            cut = self.rng.choice([1, 5, 100, 100])
            answers, ops = self.send(view, ops[:cut]), ops[cut:]
        return self.s.settle({"op": "commit", **view}, answers[-1]) if commit else answers[-1]

    def block_of(self, base):
        """One of two blocks that all clients propose on this base, whole, or cut short and
        continued in private."""
        shared = random.Random(f"{self.seed}/{base}/{self.rng.random() < 0.8}")
        changes = self.changes(shared, base, shared.choice([0, 2, 5, 8]), 0)
        if self.rng.random() < 0.4:
            changes = changes[: self.rng.randint(0, len(changes))] + self.changes(
                self.rng, base, self.rng.randint(1, 4), self.rng.choice([10, 3000, 3020])
            )
        return changes

    def builder(self, commit=True):
        time.sleep(0.1 - now() % 0.1)  # All wake together, to race.
        if (
            commit and now() % 2 < 1 and self.rng.random() < 0.95
        ):  # Every other second mostly belongs to the proposals.
            return
        view, base = self.open()
        if base is not None and "block" not in self.work(view, base, self.block_of(base), commit):
            if self.rng.random() < 0.3:  # The loser goes on, and may yet win after a rewind.
                self.work(view, base, self.changes(self.rng, base, 2, 6000), commit)
            self.s.one("close", **view)

    def validator(self):
        self.builder(commit=False)

    def post(self, proposal, base, published, roots=None):
        with open(self.c.folder / "board", "a") as board:
            board.write(json.dumps([proposal, base, published, roots]) + "\n")

    def pick(self, published=False):
        """A proposal that some client has told of: mostly a new one."""
        with suppress(OSError), open(self.c.folder / "board") as board:
            board.seek(self.board_at)
            text = board.read().rpartition("\n")[0]
            self.board_at += len(text) + bool(text)
            self.seen += (news := list(map(json.loads, text.splitlines())))
            self.voted.update({x[0]: x[3] for x in news if x[3]})
        fit = [
            x
            for x in self.seen[-self.rng.choice([1, 2, 4, 4, 8, 40, 100000]) :]
            if x[2] or not published
        ]
        return self.rng.choice(fit)[:2] if fit else (None, None)

    def seal(self, view, base, may_publish=True):
        for _ in range(10):
            if (answer := self.s.one("seal", **view)).get("error") != "invalid_argument":
                break
            self.s.one(self.rng.choice(["keep", "revert"]), **view)
        if proposal := answer.get("proposal"):
            is_proposer = self.name.startswith("proposer")
            if (is_proposer or self.rng.random() < 0.3) and (
                roots := self.s.one("roots", **view).get("trees")
            ):
                self.voted[proposal] = roots
            if proposal in self.voted or not is_proposer:
                self.post(
                    proposal,
                    base,
                    may_publish
                    and self.rng.random() < (0.9 if is_proposer else 0.6)
                    and "error" not in self.s.one("publish", proposal=proposal),
                    self.voted.get(proposal),
                )
        return proposal

    def commit_proposal(self, proposal, squash=0.3):
        request = {
            "op": "commit",
            "proposal": proposal,
            **({"squash": True} if self.rng.random() < squash else {}),
        }
        if (roots := self.voted.get(proposal)) and (pick := self.rng.random()) < 0.85:
            tree, is_script = self.rng.choice(list(roots)), "py-" not in self.name
            request["roots"] = (
                {**roots, tree: {**roots[tree], "size": roots[tree]["size"] + 1}}
                if pick < 0.05
                else {**roots, tree: {**roots[tree], "root": hx(5)}}
                if pick < 0.1
                else {**roots, tree: roots[tree]["root"]}
                if pick < 0.15 and is_script
                else {tree: roots[tree]}
                if pick < 0.2 and is_script
                else roots
            )
        return self.s.settle(request, self.s.ask(request)[0])

    def proposer(self):
        """May build and publish, and not commit. Others commit its proposals, with the roots that
        it posts or without."""
        time.sleep(0.1 - now() % 0.1 + self.rng.choice([0, 0.03, 0.1 * (now() % 2 > 1)]))
        view, base = self.open()
        for depth in range(self.rng.choice([1, 1, 2, 3]) * (base is not None)):
            self.work(
                view,
                base,
                self.changes(self.rng, base, self.rng.choice([0, 1, 2]), 70000 + 200 * depth),
            )
            if not (proposal := self.seal(view, base)):
                break
            if self.rng.random() < 0.1:
                self.s.one(
                    "commit",
                    proposal=proposal,
                    **({"roots": self.voted[proposal]} if proposal in self.voted else {}),
                )
        if base is not None:
            self.s.one("close", **view)

    def teller(self):
        """Commits the newest proposal whose roots were posted, as soon as it hears of it."""
        time.sleep(0.005)
        count = len(self.seen)
        self.pick()
        for proposal, *_ in [x for x in self.seen[count:] if x[2] and x[3]][-2:]:
            self.commit_proposal(proposal)

    def sequencer(self):
        """Builds a few blocks ahead, and commits them later: mostly in order, and sometimes not at
        all."""
        time.sleep(0.1 - now() % 0.1 + self.rng.choice([0, 0.03, 0.1 * (now() % 2 > 1)]))
        (view, base), rng, waiting = self.open(), self.rng, []
        if base is None:
            return
        for depth in range(rng.choice([1, 2, 3, 4, 10])):
            shared = random.Random(
                f"{self.seed}/{base}/{depth}/ahead"
            )  # Twins of other clients' proposals.
            self.work(
                view,
                base,
                self.block_of(base)
                if not depth
                else self.changes(
                    rng.choice([rng, shared]), base, rng.choice([0, 1, 1, 3]), 30000 + 200 * depth
                ),
            )
            if not (proposal := self.seal(view, base)):
                break
            waiting.append(proposal)
            if rng.random() < 0.4:
                self.commit_proposal(waiting.pop(0))
        if waiting and rng.random() < 0.6:
            self.commit_proposal(rng.choice(waiting[-2:]), 0.8)
        for proposal in waiting if rng.random() < 0.8 else ():
            self.commit_proposal(proposal)
            self.send(view, [self.read(base) for _ in range(2)])
        if "block" not in self.work(
            view, base, self.changes(rng, base, rng.choice([0, 2]), 40000), rng.random() < 0.5
        ):
            self.s.one("close", **view)

    def open_proposal(self):
        proposal, base = self.pick(self.rng.random() < 0.8)
        self.forks += 1
        if proposal and "error" not in self.s.one("fork", name=f"f{self.forks}", proposal=proposal):
            return {"fork": f"f{self.forks}"}, base, proposal
        return None, base, proposal

    def heir(self, commit=True):
        """Builds on, publishes and commits what others have proposed."""
        time.sleep(0.04)
        (view, base, proposal), rng = self.open_proposal(), self.rng
        if proposal and commit and rng.random() < 0.4:
            self.commit_proposal(proposal) if rng.random() < 0.8 else self.s.one(
                "publish", proposal=proposal
            )
        if not view:
            return
        self.work(
            view,
            base,
            self.changes(
                rng.choice([rng, random.Random(proposal)]), base, rng.choice([0, 1, 3]), 50000
            ),
        )
        if (
            rng.random() < 0.4
            and (child := self.seal(view, base, commit))
            and commit
            and rng.random() < 0.7
        ):
            self.commit_proposal(child)
        if "block" not in self.work(
            view,
            base,
            self.changes(rng, base, rng.choice([0, 1]), 60000),
            commit and rng.random() < 0.5,
        ):
            self.s.one("close", **view)

    def reviewer(self):
        self.heir(commit=False)

    def historian(self):
        """Reads and forks any block that there has been, and asks what blocks changed."""
        time.sleep(0.04)
        rng, self.tip = self.rng, self.s.one("tip").get("block", getattr(self, "tip", 0))
        block = back(
            self.tip,
            rng.randrange(
                self.history + 3
                if rng.random() < 0.5 or not self.c.archives
                else rng.choice([30, serial(self.tip) + 2])
            )
            - 1,
        )
        if rng.random() < 0.5 and block:
            return self.s.one("changes", block=block)
        if rng.random() < 0.7:
            return self.send({"block": block}, [self.read(block, True) for _ in range(6)])
        view, base = self.open(block=block)
        if base is not None:
            self.work(view, base, self.block_of(base))
            self.s.one("close", **view)

    def note(self, q, a, sent, got=None):
        self.s.record.write(
            json.dumps(
                {"client": self.name, "batch": 0, "sent": sent, "got": got or now(), "q": q, "a": a}
            )
            + "\n"
        )
        self.s.record.flush()

    def call(self, i, method, body, show, timeout=12):
        """One call on one server, past the proxies and with no client library. None if the
        connection fails."""
        wire = self.wires.pop(i, None)
        try:
            wire = wire or Wire(self.c, i, 1)
            wire.sock.settimeout(timeout)
            answer = wire.ask(method, [body])[0]
            self.wires[i] = wire
            return (
                show(answer) if answer is not None else {"error": wire.code} if wire.code else None
            )
        except (OSError, ValueError):
            with suppress(Exception):
                wire.close()

    def present(self):
        return [
            i
            for i in self.c.everyone
            if self.c.data(i).exists() and 'role = "holder"' not in self.c.config(i).read_text()
        ] or [1]

    def prober(self):
        """Asks single servers, also those that are cut off, what must be linearizable."""
        time.sleep(0.01)
        rng, i, pick, sent = self.rng, self.rng.choice(self.present()), self.rng.random(), now()
        height, cursor, block = (
            self.__dict__.setdefault(name, 0) for name in ("height", "cursor", "tip")
        )

        def page(p):
            return {
                "events": [
                    {
                        "cursor": last(x[3]),
                        "event": [None, "committed", "rewound", "finalized"][last(x[1])],
                        **header_of(fields(last(x[2], b""))),
                    }
                    for x in map(fields, p[1])
                ],
                "next": last(p[2]),
            }

        if pick < 0.2:
            q, a = {"op": "tip"}, self.call(i, "Tip", b"", header_of, 2)
            self.height, self.tip = (a or {}).get("height", height), (a or {}).get("block", block)
        elif pick < 0.45:
            q = {
                "op": "canonical_at",
                "height": max(0, height + rng.choice([-30, -3, -1, 0, 0, 1, 1, 2])),
            }
            a = self.call(i, "CanonicalAt", message((1, q["height"])), header_of, 2)
        elif pick < 0.55:
            q = {
                "op": "header",
                "number": back(
                    block, rng.choice([rng.randrange(serial(block) + 1), 0, -1, -1, -2])
                ),
            }
            if rng.random() < 0.15:  # After a leap, a number that was skipped.
                q["number"] = rng.choice(
                    [serial(block), block >> 32 << 32 | rng.randint(0, serial(block))]
                )
            a = self.call(i, "GetHeader", message((1, q["number"])), header_of, 2)
        elif pick < 0.65:
            q, a = {"op": "events"}, self.call(i, "Events", b"", page, 2)
            self.cursor = (a or {}).get("next", cursor)
        elif pick < 0.78:
            if not (cursors := self.__dict__.get("cursors")):
                return
            q = {
                "op": "events",
                "cursor": rng.choice(cursors[-rng.choice([1, 3, 10, 100, 100000]) :]),
            }
            a = self.call(i, "Events", message((1, q["cursor"])), page, 3)
        elif pick < 0.82:
            q = {"op": "events", "after_block": back(block, rng.choice([0, 1, 2, 5, 20, 100]))}
            a = self.call(i, "Events", message((2, q["after_block"])), page, 3)
        elif proposal := self.pick()[0]:

            def described(p):
                return {
                    "parent": p[3][0].hex() if p[3] else last(p[2]),
                    "height": last(p[4]),
                    "trees": trees_of(p[5]),
                    "became": last(p[6], None),
                }

            q, a = (
                {"op": "describe", "proposal": proposal},
                self.call(i, "GetProposal", message((1, bytes.fromhex(proposal))), described, 2),
            )
        else:
            return
        if a and "next" in a:
            self.__dict__.setdefault("cursors", []).append(
                rng.choice([a["next"], *(x["cursor"] for x in a["events"][:1])])
            )
        if a:
            self.note({**q, "server": i}, a, sent)

    def repeater(self):
        """Sends one attempt to several servers at once, perhaps with a question about its outcome,
        and asks all about it later."""
        time.sleep(0.08)
        rng, attempt, sent, verdicts = self.rng, os.urandom(16), now(), []
        if rng.random() < 0.08:
            if (
                not (tip := self.call(rng.choice(self.present()), "Tip", b"", header_of, 2))
                or "error" in tip
            ):
                return
            q, sent = {"op": "rewind", "from": tip["block"], "to": tip["parent"]}, now()
            call = "Rewind", message((1, attempt), (2, q["from"]), (3, q["to"]))
        elif proposal := self.pick(True)[0]:
            roots = self.voted.get(proposal, {})
            named = [
                (
                    3,
                    message(
                        (1, list(HEIGHTS).index(tree)),
                        (2, int(t["root"], 16).to_bytes(32, "big")),
                        (3, t["size"]),
                    ),
                )
                for tree, t in roots.items()
            ]
            q = {"op": "commit", "proposal": proposal, **({"roots": roots} if roots else {})}
            call = (
                "CommitProposal",
                message((1, bytes.fromhex(proposal)), (2, message((1, attempt), *named))),
            )
        else:
            return

        def ask(i, attempt, method, body, delay=0):
            time.sleep(delay)
            began, a = (
                now(),
                self.call(i, method, body, lambda h: {"block": last(h[1]), "height": last(h[3])}),
            )
            if a and a.get("error") in (
                None,
                "stale_base",
                "not_committed",
                "finalized",
                "invalid_argument",
            ):
                verdicts.append(
                    (
                        {"op": "verdict", "attempt": attempt.hex(), "method": method, "server": i},
                        a,
                        began,
                        now(),
                    )
                )

        outcome = "Outcome", message((1, attempt))
        servers = rng.sample(self.present(), min(3, len(self.present())))
        calls = [call, call, *[outcome] * (rng.random() < 0.3)]
        threads = [
            threading.Thread(target=ask, args=(i, attempt, *what, rng.choice([0, 0, 0.002, 0.01])))
            for i, what in zip(servers, calls, strict=False)
        ]
        [t.start() for t in threads], [t.join() for t in threads]
        while (
            not any(v[0]["method"] == "Outcome" for v in verdicts) and now() < sent + 3 * ANSWER_S
        ):
            ask(rng.choice(self.present()), attempt, *outcome, 0.01)
        _, a, _, got = min(verdicts, key=lambda v: v[3])
        if a.get("error") != "not_committed":
            self.note({**q, "attempt": attempt.hex()}, a, sent, got)
        self.attempts.append((attempt, call))
        attempt, call = rng.choice(self.attempts)
        ask(
            rng.choice(self.present()),
            attempt,
            *rng.choice([call, ("Outcome", message((1, attempt)))]),
        )
        for verdict in verdicts:
            self.note(*verdict)

    def stream(self, words, take):
        """Runs a command that prints a line for each piece of news, until it ends or the run
        does."""
        process = subprocess.Popen(
            [self.c.program, *map(str, words), "--cluster", self.config],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            bufsize=0,
            preexec_fn=die_with_parent,
        )
        unread, since, lines = b"", now(), 0
        while not self.stop.is_set():
            if select.select([process.stdout], [], [], 0.3)[0]:
                if not (data := os.read(process.stdout.fileno(), 1 << 20)):
                    text = process.stderr.read().decode()
                    self.note(
                        {"op": words[0] + "_ended", "after_lines": lines},
                        {
                            "error": "block_pruned" if "no longer kept" in text else "unavailable",
                            "message": text,
                        },
                        since,
                    )
                    time.sleep(0.2)
                    break
                *whole, unread = (unread + data).split(b"\n")
                for line in whole:
                    take(json.loads(line))
                since, lines = now(), lines + len(whole)
        process.kill(), process.wait()
        return locals().get("text", "")

    def follower(self):
        def take(event):
            self.note(
                {
                    "op": "events",
                    **(
                        {}
                        if self.at is None
                        else {"cursor": self.at}
                        if self.at
                        else {"after_block": 0}
                    ),
                    "streamed": True,
                },
                {"events": [event], "next": event["cursor"]},
                0,
            )
            self.at = event["cursor"]

        if "no longer kept" in self.stream(
            [
                "events",
                *(
                    ["--cursor", self.at]
                    if self.__dict__.setdefault("at", 0)
                    else []
                    if self.at is None
                    else ["--after-block", 0]
                ),
            ],
            take,
        ):
            self.at = None

    def watcher(self):
        self.stream(
            ["tip", "--watch", "--json"], lambda header: self.note({"op": "watch"}, header, 0)
        )

    def rewinder(self):
        time.sleep(0.7 - now() % 0.7 + 0.05)
        view, base = self.open()
        if base is None:
            return
        if self.rng.random() < 0.2:
            request = {"op": "finalize", "block": back(base, self.rng.randint(0, 5))}
        else:
            request = {
                "op": "rewind",
                "from": base,
                "to": back(
                    base, self.rng.choice([0, 1, 1, 1, 2, 3, 5, self.history, self.history + 2])
                ),
            }
        self.s.settle(request, self.s.ask(request)[0])
        if "block" not in self.work(
            view, base, self.changes(self.rng, base, 1, 9000), True
        ):  # Its base may just have been dropped.
            self.s.one("close", **view)

    def reader(self):
        time.sleep(0.04)
        if (tip := self.s.one("tip").get("block")) is not None:
            self.tip = tip
        tip = getattr(self, "tip", 0)
        block = back(tip, self.rng.randrange(self.history + 5) - 1)
        self.send(
            {"block": block}, [self.read(block, True) for _ in range(self.rng.choice([1, 8]))]
        )

    def pinner(self):
        time.sleep(0.1)
        pins = self.__dict__.setdefault("pins", [])
        if len(pins) < 5 and (tip := self.s.one("tip").get("block")) is not None:
            view, base = (
                self.open_proposal()[:2]
                if self.rng.random() < 0.5
                else self.open(block=back(tip, self.rng.randrange(self.history + 1)))
            )
            if view and base is not None:
                pins.append((view, base, now() + self.rng.choice([1, 3, 6, 15])))
                self.work(view, base, self.block_of(base) if self.rng.random() < 0.5 else [])
        for pin in list(pins):
            view, base, until = pin
            changes = (
                self.changes(self.rng, base, 1, self.rng.randrange(20000))
                if self.rng.random() < 0.1
                else []
            )
            answers = self.send(view, changes + [self.read(base) for _ in range(4)])
            if now() > until or answers[0].get("error") == "fork_not_found":
                self.s.one("close", **view)
                pins.remove(pin)


class AcrossLeaps:
    """A Python client for the wallet, which finds old blocks by subtracting from the tip's
    number."""

    def __init__(self, client):
        self.client, self.newest = client, 0

    def __getattr__(self, name):
        return getattr(self.client, name)

    def tip(self):
        self.newest = (tip := self.client.tip()).number
        return tip

    def header(self, number):
        return self.client.header(
            back(self.newest, (serial(self.newest) - serial(number)) % (serial(self.newest) + 1))
        )


class PythonSession(python_client.Session, Session):
    def __init__(self, *args):
        super().__init__(*args)
        self.client = AcrossLeaps(self.client)

    def run(self, q, fork):
        if q["op"] != "commit" or "proposal" not in q or "roots" not in q:
            return super().run(q, fork)
        roots = {
            tree: python_client.forkwood.TreeState(int(t["root"], 16), t["size"])
            for tree, t in q["roots"].items()
        }
        block = self.client.commit_proposal(
            q["proposal"],
            self.rng.choice(python_client.METADATA),
            roots=roots,
            squash=q.get("squash", False),
        )
        return {"block": block.number, "height": block.height}


class PythonLoad(python_client.Load, Load):
    def logged(self, i):
        """The limits that a server goes by."""
        return self.call(
            i,
            "Status",
            b"",
            lambda s: {
                last(x[1]).decode(): last(x[2]).decode()
                for x in map(fields, fields(last(s[60], b""))[1])
            },
            2,
        )


def give_way(most_load):
    """Waits for up to a second while more threads than that want the machine's cores."""
    for _ in range(20 if most_load else 0):
        if int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0]) <= most_load:
            return
        time.sleep(0.05)


def run_client(folder, config, name, kind, seed, genesis, stop, history, cluster):
    in_python = "py-" in name
    session = (PythonSession if in_python else Session)(
        config, name, folder / f"client-{name}.jsonl"
    )
    load = (PythonLoad if in_python else Load)(seed, name, genesis, session, stop, history, cluster)
    load.config, load.home = config, cluster.homes.get(name)
    with suppress(EOFError):
        while not stop.is_set():
            give_way(cluster.most_load)
            getattr(load, kind)()
    session.close()


def read_export(folder):
    return {
        tree: [
            tuple(int(x, 16) for x in line.split(","))
            for line in (folder / f"{tree}.csv").read_text().split()[1:]
        ]
        for tree in HEIGHTS
    }
