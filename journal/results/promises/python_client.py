"""The Python client in the record: its forks, replayable forks, views and branches answer the lines
of `forkwood run`."""

import json
import random
import subprocess
import threading
import time
from contextlib import suppress
from functools import partial

import forkwood

now = time.monotonic
INDEXED = ("nullifiers", "public_data")
NEED_THE_FORK = (
    "roots",
    "path",
    "find",
    "get",
    "multiproof",
    "leaf_block",
    "insert",
    "publish",
    "seal",
)
METADATA = [
    b"",
    b"a",
    b"b" * 32,
    b"b" * 32 + b"tail",
    b"c" * 40,
    b"c" * 33,
]  # Few, so that many blocks share each.
SET = {
    "scrub_bytes_per_s": 8 << 20,
    "pin_budget_bytes": 4 << 30,
}  # Each `admin set` adds one count to both.


def hx(x):
    return f"0x{x:064x}"


def ints(x):
    return int(x, 16) if isinstance(x, str) else tuple(map(ints, x))


def leaf(tree, x):
    if x is None or tree not in INDEXED:
        return x and {"value": hx(x.key)}
    return {
        "key": hx(x.key),
        **({"value": hx(x.value)} if tree == "public_data" else {}),
        "next_key": hx(x.next_key),
        "next_index": x.next_index,
    }


def trees(roots):
    return {tree: {"root": hx(t.root), "size": t.size} for tree, t in roots.items()}


def header(h):
    return {"block": h.number, "parent": h.parent, "height": h.height, "trees": trees(h.trees)}


def answer(call):
    try:
        return call()
    except forkwood.ForkwoodError as error:
        return {"error": error.code, "message": f"python: {error}"}


class Session:
    def __init__(self, config, name, record):
        self.name, self.record, self.batch, self.forks, self.rng = (
            name,
            open(record, "a"),
            0,
            {},
            random.Random(name),
        )
        self.client, self.dormant = (
            forkwood.connect(config),
            set(),
        )  # The branches that no call has yet needed on a server.

    def ask(self, *requests):
        answers = []
        for q in requests:
            self.batch += 1
            fork = self.forks.get(q.get("fork"))
            if q["op"] in ("get", "find") and q["tree"] in INDEXED and self.rng.random() < 0.7:
                q = {
                    "op": "values",
                    "keys": q.get("keys", q.get("values")),
                    **{k: q[k] for k in ("tree", "fork", "block", "proposal") if k in q},
                }
            sent, a = now(), answer(partial(self.run, q, fork))
            self.record.write(
                json.dumps(
                    {
                        "client": self.name,
                        "batch": self.batch,
                        "sent": sent,
                        "got": now(),
                        "q": q,
                        "a": a,
                        "through": type(fork).__name__,
                        "one_by_one": self.__dict__.pop("one_by_one", False),
                        "dormant": q.get("fork") in self.dormant,
                    }
                )
                + "\n"
            )
            if q["op"] in NEED_THE_FORK and "error" not in a:
                self.dormant.discard(q.get("fork"))
            answers.append(a)
        self.record.flush()
        return answers

    def run(self, q, fork):
        c, op, tree, rng, view = (
            self.client,
            q["op"],
            q.get("tree"),
            self.rng,
            isinstance(fork, forkwood.View),
        )
        place = q.get("proposal", q.get("block"))

        def short(h):
            return {"block": h.number, "height": h.height}

        def proofs(ws):
            return [
                {"index": w.index, "leaf": leaf(tree, w.leaf), "path": list(map(hx, w.path))}
                for w in ws
            ]

        if op == "fork":
            self.forks[q["name"]] = fork = rng.choice([c.fork, c.replayable_fork, c.view, c.view])(
                place
            )
            return {} if "proposal" in q else {"base": fork.base.number}
        if op == "tip":
            return short(c.tip())
        if "fork" in q and fork is None:
            return {"error": "fork_not_found", "message": "closed"}
        if op == "close":
            return self.forks.pop(q["fork"]).close() or {}
        if op == "commit":
            if not fork:
                # Only the same call again is owed the verdict of one that was left unknown.
                metadata = METADATA[int(place, 16) % len(METADATA)]
                return short(c.commit_proposal(place, metadata, squash=q.get("squash", False)))
            wrong = (
                {name: forkwood.TreeState(5, 0) for name in c.genesis.trees}
                if "roots" in q
                else None
            )
            block = fork.commit(rng.choice(METADATA), roots=wrong)
            del self.forks[q["fork"]]
            return short(block)
        if op == "publish":
            fork.publish() if fork else c.publish_proposal(place)
            return {}
        if op == "seal":
            return {"proposal": fork.seal().id}
        if op in ("checkpoint", "revert", "keep"):
            if view:  # These do not wait, so they cannot know that the view is lost.
                rng.random() < 0.3 and fork.sizes()
            return {"depth": getattr(fork, op)()}
        if op == "write":
            items = {tree: ints(x) for tree, x in q["leaves"].items()}
            if (
                view and rng.random() < 0.4
            ):  # One of the two goes on, and must see nothing of what the other does.
                fork, other = rng.sample([fork, branch := fork.branch()], 2)
                if fork is branch:
                    self.dormant.add(q["fork"])
                self.forks[q["fork"]] = fork
                with suppress(forkwood.ForkwoodError):
                    other.revert_to(0), other.append("notes", 77)
                    for key, _ in items.get("public_data", ()):
                        other.put("public_data", key or 9, 77)
                    rng.random() < 0.3 and other.roots()
            keys = items.get("nullifiers", ())
            if (
                view
                and rng.random() < 0.7
                and len(set(keys)) == len(keys)
                and all(x is None for x in fork.get_many("nullifiers", keys))
            ):
                zeros = []  # Each must be refused, and the view must go on.
                for tree, x in ((tree, x) for tree, xs in items.items() for x in xs):
                    if x == (0, 0):
                        zeros.append(answer(partial(fork.put, tree, *x)) or {})
                    else:
                        fork.put(tree, *x) if tree == "public_data" else fork.insert(
                            tree, x
                        ) if tree == "nullifiers" else fork.append(tree, x)
                self.one_by_one = True
                return {"puts_of_zero": [x.get("error") for x in zeros]}
            return fork.write(items) or {}
        if op == "insert" and q["witness"] == "sequential":
            w = fork.insert_sequential(tree, ints(q["leaves"]))
            return {"low_leaves": proofs(w.low_leaves), "insertions": proofs(w.insertions)}
        if op == "insert":
            w = fork.insert_batch(tree, ints(q["leaves"]), q["subtree_height"])
            return {
                "low_leaves": proofs(w.low_leaves),
                "sorted_leaves": [
                    [hx(k), hx(v)] if tree == "public_data" else hx(k) for k, v in w.sorted_leaves
                ],
                "sorted_indices": w.sorted_indices,
                "subtree_path": list(map(hx, w.subtree_path)),
            }
        at = fork or c.at(place)
        if op == "roots":
            return {"trees": trees(at.roots())}
        if op == "leaf":
            return {"leaf": leaf(tree, at.leaf(tree, q["index"]))}
        if op == "path":
            return {"path": list(map(hx, at.path(tree, q["index"])))}
        if op == "low_leaf":
            return at.low_leaf(tree, ints(q["key"]))._asdict()
        if op == "find":
            return {"indices": at.find(tree, ints(q["values"]), q.get("from", 0))}
        if op == "leaf_block":
            return {"blocks": at.leaf_blocks(tree, q["indices"])}
        if op == "values":
            return {"values": (at.get_many if view else at.values)(tree, ints(q["keys"]))}
        if op == "multiproof":
            m = at.multiproof(tree, ints(q["keys"]))
            return {
                "size": m.size,
                "leaves": [{"index": i, "leaf": leaf(tree, x)} for i, x in m.leaves],
                "siblings": list(map(hx, m.siblings)),
            }
        return {
            "entries": [
                {
                    "index": x.index,
                    "present": x.present,
                    "leaf": leaf(tree, x.leaf),
                    **({"path": list(map(hx, x.path))} if q.get("paths") else {}),
                }
                for x in at.entries(tree, ints(q["keys"]), paths=q.get("paths", False))
            ]
        }

    def close(self):
        self.forks.clear()


class Load:
    """Kinds of client that `forkwood run` cannot play."""

    def wallet(self):
        """Finds headers, reads proposals without a fork, and checks witnesses."""
        time.sleep(0.03)
        c, rng = self.s.client, self.rng
        with suppress(forkwood.ForkwoodError):
            tip = c.tip().number
            h = c.header(
                max(0, tip - rng.choice([0, 0, 1, 2, 3, self.history - 1, rng.randrange(tip + 1)]))
            )
            parent, tree, metadata, sent = (
                c.header(h.parent),
                rng.choice(list(h.trees)),
                rng.choice([h.metadata or b"a", rng.choice(METADATA[1:])[:32]]),
                now(),
            )
            self.note(
                {"op": "find_header", "tree": tree, "root": hx(h.trees[tree].root)},
                answer(lambda: header(c.find_header(tree=tree, root=h.trees[tree].root))),
                sent,
            )
            sent = now()
            self.note(
                {"op": "find_header", "metadata": metadata.hex()},
                answer(lambda: header(c.find_header(metadata=metadata))),
                sent,
            )
            if (picked := self.pick(rng.random() < 0.8))[0]:
                self.send({"proposal": picked[0]}, [self.read(picked[1])])
            keys, sent = (
                {
                    tree: [self.guess(rng, parent.number, tree) for _ in range(5)]
                    for tree in INDEXED
                },
                now(),
            )
            if not h.number:
                return
            if isinstance(data := answer(lambda: c.witness(h.number, keys=keys)), dict):
                return self.note({"op": "changes", "block": h.number, "witness": True}, data, sent)
            self.note(
                {"op": "roots", "block": h.number, "witness": True},
                answer(
                    lambda: {
                        "trees": trees(forkwood.Replay(data, c.genesis, parent.trees).finish())
                    }
                ),
                sent,
            )
            for tree in INDEXED:
                self.note(
                    {
                        "op": "values",
                        "block": parent.number,
                        "tree": tree,
                        "keys": list(map(hx, keys[tree])),
                        "witness": True,
                    },
                    answer(
                        lambda tree=tree: {
                            "values": forkwood.verify(data, c.genesis, parent).get_many(
                                tree, keys[tree]
                            )
                        }
                    ),
                    sent,
                )

    def admin(self, *words):
        with suppress(subprocess.TimeoutExpired):
            return not self.c.tool(
                "admin", *words, "--cluster", self.config, must=False, timeout=30
            ).returncode

    def doomed(self):
        """A committer that is revoked as it works, whatever fault is on."""
        self.forks += 1
        who = f"doomed-{self.forks}"
        self.c.via[who] = self.c.via[self.name]
        if isinstance(
            client := answer(lambda: forkwood.connect(self.c.client_config(who, "committer"))), dict
        ):
            return

        def revoke():
            time.sleep(self.rng.uniform(0.5, 3))
            sent = now()
            while not self.admin("revoke", who):
                time.sleep(0.2)
            acknowledged.append((sent, now()))

        acknowledged = []
        threading.Thread(target=revoke, daemon=True).start()
        while not self.stop.is_set() and not (acknowledged and now() > acknowledged[0][1] + 0.5):
            self.forks += 1
            name, sent = f"f{self.forks}", now()
            self.note(
                {"op": "tip", "who": who, "server": (i := self.rng.choice(list(client.servers)))},
                answer(lambda: header(client.on(i).tip())),
                sent,
            )
            sent, fork = now(), answer(client.fork)
            if isinstance(fork, dict):
                time.sleep(0.03)
                continue
            self.note({"op": "fork", "name": name, "who": who}, {"base": fork.base.number}, sent)
            until = now() + self.rng.choice([0, 0.3, 0.3])
            while now() < until and not acknowledged:
                time.sleep(0.001)
            attempt, sent = fork.attempt, now()
            a = answer(lambda fork=fork: header(fork.commit()))
            if a.get("error") == "outcome_unknown":  # Another identity learns the verdict.
                while (a := answer(lambda at=attempt: header(self.s.client.outcome(at)))).get(
                    "error"
                ) in ("outcome_unknown", "unavailable"):
                    time.sleep(0.1)
            self.note({"op": "commit", "fork": name, "who": who}, a, sent)
        for sent, got in acknowledged:
            self.note({"op": "revoke", "who": who}, {}, sent, got)

    def setter(self):
        """Changes two limits at once, and now and then the window. Asks servers for their limits
        once they have given the tip."""
        self.forks += 1
        sent, count = now(), self.forks
        self.note(
            {"op": "set", "count": count},
            {
                "ok": bool(
                    self.admin(
                        "set", *(f"{key}={first + count}" for key, first in SET.items()), "--yes"
                    )
                )
            },
            sent,
        )
        if self.seed % 4 >= 2 and "change" not in self.c.folder.name and self.rng.random() < 0.2:
            sent, blocks = now(), self.rng.choice([2, 3, 5, 8, 20])
            self.note(
                {"op": "history", "blocks": blocks},
                {"ok": bool(self.admin("history", blocks, "--yes"))},
                sent,
            )
        for _ in range(10):
            i, sent = self.rng.choice(self.present()), now()
            if self.call(i, "Tip", b"", bool, 1) is True and "error" not in (
                limits := self.logged(i) or {"error": 0}
            ):
                self.note(
                    {"op": "limits", "server": i},
                    {"counts": [int(limits.get(key, first)) - first for key, first in SET.items()]},
                    sent,
                )
            time.sleep(0.1)
