"""The model: plain lists and dicts, with an undo log."""

import bisect
from collections import defaultdict

from common import HEIGHTS, INDEXED, hx
from hashing import EMPTY, H, Z, leaf_hash


class Refused(Exception):
    pass


class SortedKeys:
    """In short lists, since a large block makes one long list slow. The first key is 0."""

    def __init__(self, keys):
        self.lists = [keys[at : at + 1000] for at in range(0, len(keys), 1000)]
        self.bounds = [keys[0] for keys in self.lists]

    def add(self, key):
        bisect.insort(keys := self.lists[at := bisect.bisect(self.bounds, key) - 1], key)
        if len(keys) > 2000:
            self.lists[at : at + 1] = keys[:1000], keys[1000:]
            self.bounds.insert(at + 1, keys[1000])

    def remove(self, key):
        keys = self.lists[at := bisect.bisect(self.bounds, key) - 1]
        del keys[bisect.bisect_left(keys, key)]
        if not keys:
            del self.lists[at], self.bounds[at]

    def at_most(self, key):
        at = bisect.bisect(self.bounds, key) - 1
        within = bisect.bisect(self.lists[at], key)
        return self.lists[at][within - 1] if within else self.lists[at - 1][-1]


class Trees:
    def __init__(self, genesis):
        self.unhashed = {tree: set() for tree in HEIGHTS}
        self.nodes = {tree: [{} for _ in range(height + 1)] for tree, height in HEIGHTS.items()}
        self.leaves, self.keys, self.places, self.log = (
            {t: [] for t in HEIGHTS},
            {},
            {t: defaultdict(list) for t in HEIGHTS},
            [],
        )
        self.print = dict.fromkeys(HEIGHTS, 0)  # A fingerprint of all that the root depends on.
        for tree, rows in genesis.items():
            if tree in INDEXED:
                listed = sorted((row[0], i) for i, row in enumerate(rows) if row[0] or not i)
                after = {
                    i: following
                    for (_, i), following in zip(listed, listed[1:] + [(0, 0)], strict=False)
                }
                self.keys[tree], self.places[tree] = (
                    SortedKeys([key for key, _ in listed]),
                    dict(listed),
                )
                rows = [
                    ((row[0], row[1] if len(row) > 1 else 0, *after[i]) if i in after else EMPTY,)
                    for i, row in enumerate(rows)
                ]
            for i, (leaf,) in enumerate(rows):
                self.put(tree, i, leaf)
        self.log = []

    def set(self, tree, index, leaf):
        """None is no leaf."""
        leaves = self.leaves[tree]
        old = leaves[index] if index < len(leaves) else None
        for x in (old, leaf):
            if x and x != EMPTY:
                self.print[tree] ^= hash(f"{index}{x}")
        if tree not in INDEXED:
            self.places[tree][old].pop() if leaf is None else self.places[tree][leaf].append(index)
        leaves[index : index + 1] = [] if leaf is None else [leaf]
        self.unhashed[tree].add(index)
        return old

    def hashed(self, tree):
        """Every node, by level. Only a byte hash is quick enough for this."""
        levels, stale, self.unhashed[tree] = self.nodes[tree], self.unhashed[tree], set()
        levels[0].update((i, leaf_hash(tree, self.at(tree, i))) for i in stale)
        for below, above, zero in zip(levels, levels[1:], Z, strict=False) if stale else ():
            stale = {i >> 1 for i in stale}
            above.update((i, H(below.get(2 * i, zero), below.get(2 * i + 1, zero))) for i in stale)
        return levels

    def put(self, tree, index, leaf):
        self.log.append((tree, index, self.set(tree, index, leaf)))

    def undo(self, mark):
        while len(self.log) > mark:
            tree, index, old = self.log.pop()
            if index is None:
                self.keys[tree].remove(old)
                del self.places[tree][old]
            else:
                self.set(tree, index, old)

    def low(self, tree, key):
        found = self.keys[tree].at_most(key)
        return self.places[tree][found], found == key

    def link(self, tree, key, value, index):
        at, present = self.low(tree, key)
        low = self.leaves[tree][at]
        if present:
            if tree == "nullifiers":
                raise Refused("duplicate_key")
            self.put(tree, at, (key, value, *low[2:]))
            return EMPTY
        self.put(tree, at, (*low[:2], key, index))
        self.keys[tree].add(key)
        self.places[tree][key] = index
        self.log.append((tree, None, key))
        return (key, value, *low[2:])

    def at(self, tree, index):
        return (
            self.leaves[tree][index]
            if index < len(self.leaves[tree])
            else EMPTY
            if tree in INDEXED
            else 0
        )

    def show(self, tree, leaf):
        if tree not in INDEXED:
            return {"value": hx(leaf)}
        return {
            "key": hx(leaf[0]),
            **({"value": hx(leaf[1])} if tree == "public_data" else {}),
            "next_key": hx(leaf[2]),
            "next_index": leaf[3],
        }

    def rows(self):
        return {
            t: [
                leaf[:2] if t == "public_data" else leaf[:1] if t == "nullifiers" else (leaf,)
                for leaf in leaves
            ]
            for t, leaves in self.leaves.items()
        }


def pairs(tree, items):
    return [
        (int(x[0], 16), int(x[1], 16)) if tree == "public_data" else (int(x, 16), 0) for x in items
    ]


def by_proposer(e):
    return e["client"].startswith("proposer")


def names_all(q):
    """Whether a commit names the root and the size of every tree."""
    return all(isinstance(q.get("roots", {}).get(tree), dict) for tree in HEIGHTS)
