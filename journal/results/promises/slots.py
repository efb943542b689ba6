"""Slots as a rollup has them: a builder publishes a block, and validators on every server repeat
it."""

import json
import random
import time
from contextlib import nullcontext

from common import INDEXED, MP, hx, now
from hashing import WORD

FLOOR = MP.Lock()  # Mostly one builder at a time, or no block of any size would ever win.
PUBLISHING = MP.RawArray("Q", 2)  # How many publishes have begun, and on which server the last.
LARGE = 45_000  # Transactions. They make over 262,144 changes.


class Slots:
    """Kinds of client for the layouts with slots."""

    def slot_block(self, base, nonce, txs):
        """The changes of a block, which every client can work out from these three."""
        rng, ops, known, depth = random.Random(nonce), [], iter(range(24)), 0
        step = txs // 5 if txs >= LARGE else rng.choice([12, 30, 30, 100, 250, txs])
        step, bits = max(step, txs // 30), WORD.bits

        def fresh():
            j = next(known, None)
            return rng.getrandbits(bits) if j is None else self.key(base, j)

        def slot():
            pick = rng.random()
            if pick < 0.15:  # A few busy slots, which are often written back as they were.
                return [hx(self.key(-1, int(rng.expovariate(0.2)))), hx(rng.randrange(2))]
            old = pick < 0.5 and txs < LARGE
            return [hx(rng.choice(self.old["public_data"]) if old else fresh()), hx(fresh())]

        for _ in range(0, txs, step):
            run, padded = rng.random() < 0.1 and rng.getrandbits(250), rng.random() < 0.15
            spent = [run + k if run else fresh() for k in range(step)]
            spent = [0 if padded and rng.random() < 0.2 else key for key in spent]
            if txs < LARGE and rng.random() < 0.03:  # This write is refused.
                spent[rng.randrange(step)] = rng.choice(self.old["nullifiers"])
            leaves = {
                "notes": [hx(rng.getrandbits(bits)) for _ in range(2 * step + step // 4)],
                "nullifiers": list(map(hx, spent)),
                "public_data": [slot() for _ in range(step)],
            }
            if txs < LARGE and rng.random() < 0.15:
                ops.append({"op": "checkpoint"})
                depth += 1
            ops.append({"op": "write", "leaves": leaves})
            if depth and rng.random() < 0.5:
                ops.append({"op": rng.choice(["revert", "keep"])})
                depth -= 1
        return ops + [{"op": "keep"}] * depth

    def after(self, change, base, tree):
        """Reads that need the hashes of that change at once, later or never."""
        rng, items = self.rng, change["op"] == "write" and change["leaves"].get(tree)
        if not items or (pick := rng.random()) < 0.45:
            return [self.read(base)] * (rng.random() < 0.2)
        keys = [x[0] if tree == "public_data" else x for x in rng.choices(items, k=2)]
        if pick < 0.65:
            return [{"op": "path", "tree": tree, "index": rng.randrange(self.sizes[tree])}]
        if pick < 0.85:
            return [{"op": "get", "tree": tree, "keys": keys, "paths": True}]
        return [
            {"op": rng.choice(["multiproof", "get"]), "tree": tree, "keys": keys},
            {"op": "roots"},
        ][: rng.choice([1, 2])]

    def execute(self, view, base, changes):
        """One write a request, so that the server hashes behind its answers, or all in a
        pipeline."""
        way, ops = self.rng.choice(["steps", "steps", "steps", "pipeline", "roots"]), []
        for change in changes:
            ops += [change, *self.after(change, base, self.rng.choice(INDEXED)) * (way != "roots")]
            if way == "steps":
                if self.send(view, ops)[0].get("error") == "fork_not_found":
                    return None
                ops = []
        return self.send(view, [*ops, {"op": "roots"}])[-1].get("trees")

    def slotter(self):
        rng, large = self.rng, self.c.large_blocks.value > 0 and self.forks > 1
        time.sleep(0.05)
        with FLOOR if self.c.has_large_blocks or rng.random() < 0.9 else nullcontext():
            large = large and self.c.large_blocks.value > 0 and now() > self.c.large_after.value
            if not self.stop.is_set():
                self.slot(LARGE if large else rng.choice([60, 200, 200, 450, 450, 1000]))
            for _ in range(rng.choice([0, 1, 2])):
                self.rewinder() if rng.random() < 0.15 else self.builder()

    def slot(self, txs):
        (view, base), rng = self.open(), self.rng
        if base is None:
            return
        changes = self.slot_block(base, nonce := rng.getrandbits(40), txs)
        cut = rng.randrange(len(changes)) if txs < LARGE and rng.random() < 0.15 else 0
        if cut:  # A publication that is extended later.
            self.execute(view, base, changes[:cut]), self.s.one("publish", **view)
        won = False
        if self.execute(view, base, changes[cut:]):
            proposal = rng.random() < 0.25 and self.s.one("seal", **view).get("proposal")
            PUBLISHING[:] = PUBLISHING[0] + 1, self.home or 0
            published = self.s.one("publish", **({"proposal": proposal} if proposal else view))
            with open(self.c.folder / "slots", "a") as board:
                board.write(json.dumps([base, nonce, txs]) + "\n")
            if proposal:
                self.post(proposal, base, "error" not in published)
            time.sleep(rng.choice([0, 0.02, 0.2, 0.5]) + rng.choice([0, 3]) * (txs >= LARGE))
            commit = {"op": "commit", **({"proposal": proposal} if proposal else view)}
            won = "block" in self.s.settle(commit, self.s.ask(commit)[0])
            if txs >= LARGE:
                self.c.large_blocks.value -= won
                self.c.large_after.value = now() + 10
            won &= not proposal
        if not won:
            self.s.one("close", **view)

    def repeater_of_slots(self, may_commit=False):
        """Repeats the newest block, whole or in part, and now and then leaves it."""
        time.sleep(0.004)
        board, rng = self.c.folder / "slots", self.rng
        if not board.exists() or (size := board.stat().st_size) == self.__dict__.get("slots_at"):
            return
        self.slots_at = size
        base, nonce, txs = json.loads(board.read_text().splitlines()[-1])
        if txs >= LARGE and may_commit:
            return
        changes = self.slot_block(base, nonce, txs)
        view, base = self.open(block=base)
        if base is None:
            return
        if (pick := rng.random()) < 0.25 and txs < LARGE:
            at, own = rng.randrange(len(changes)), self.changes(rng, base, 2, 80000)
            detour = [
                {"op": "checkpoint"},
                *(x for x in own if x["op"] == "write"),
                {"op": "revert"},
            ]
            changes = changes[:at] + (
                own if pick < 0.08 else own + changes[at:] if pick < 0.16 else detour + changes[at:]
            )
        commit = {"op": "commit", **view}
        if self.execute(view, base, changes) and may_commit and rng.random() < 0.5:
            if "block" in self.s.settle(commit, self.s.ask(commit)[0]):
                return
        self.send(view, [self.read(base), {"op": "close"}])

    def closer_of_slots(self):
        self.repeater_of_slots(True)
