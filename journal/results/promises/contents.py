"""Every answer against the model."""

import bisect
import json
import os
import random
import re
import signal
from collections import Counter, defaultdict

from common import BUSY, CHANGES, HEIGHTS, INDEXED, MP, hx
from hashing import EMPTY, WORD, ZEROS, Z, climb, root_by_multiproof, root_by_path, subtree
from model import Refused, Trees, pairs
from recording import digest
from wire import brief


class Contents:
    def root(self, tree, fingerprint, root, e):
        """Equal leaves have equal roots, and different leaves different ones."""
        if (
            WORD.digest
            and (tree, fingerprint) not in self.root_of
            and fingerprint == self.trees.print[tree]
        ):
            self.counts["exact_roots"] += 1
            if root != (right := hx(self.trees.hashed(tree)[-1].get(0, Z[HEIGHTS[tree]]))):
                return self.bad("roots", f"{tree} should have the root {right}", e)
        first = self.root_of.setdefault((tree, fingerprint), (root, e))
        if first[0] != root:
            self.bad("roots", f"{tree}: the same leaves had another root at {first[1]['where']}", e)
        elif (first := self.print_of.setdefault((tree, root), (fingerprint, e)))[0] != fingerprint:
            self.bad("roots", f"{tree}: other leaves had the same root at {first[1]['where']}", e)

    def path(self, tree, index, path, e):
        t = self.trees
        if WORD.digest and (tree, t.print[tree], index) not in self.paths:
            self.counts["exact_paths"] += 1
            if path != [
                hx(nodes.get(index >> k ^ 1, Z[k])) for k, nodes in enumerate(t.hashed(tree)[:-1])
            ]:
                return self.bad("paths", "a wrong path", e)
        first = self.paths.setdefault((tree, t.print[tree], index), (t.at(tree, index), path, e))
        beyond = (len(t.leaves[tree]) + index).bit_length()
        if (
            first[1] != path
            or len(path) != HEIGHTS[tree]
            or path[beyond:] != ZEROS[beyond : len(path)]
            or tree not in INDEXED
            and path[0] != hx(t.at(tree, index ^ 1))
        ):
            self.bad("paths", f"a wrong path, or not that of {first[2]['where']}", e)

    def expect(self, e, saved):
        """Applies the request to the model. Gives the answer, with roots and paths taken from the
        record and checked apart."""
        q, a, t, op, tree = e["q"], e["a"], self.trees, e["q"]["op"], e["q"].get("tree")
        if op == "write":
            for tree, items in q["leaves"].items():
                for key, value in pairs(tree, items):
                    size = len(t.leaves[tree])
                    leaf = (
                        key
                        if tree not in INDEXED
                        else t.link(tree, key, value, size)
                        if key or value
                        else EMPTY
                    )
                    if leaf != EMPTY or tree == "nullifiers":
                        t.put(tree, size, leaf)
            if not e.get("one_by_one"):
                return {}
            zeros = pairs("public_data", q["leaves"].get("public_data", ())).count((0, 0))
            self.counts["puts_of_zero"] += zeros
            return {"puts_of_zero": ["invalid_argument"] * zeros}
        if op == "insert":
            items, lows, insertions = pairs(tree, q["leaves"]), [], []
            blank = {"index": 0, "leaf": t.show(tree, EMPTY), "path": [hx(0)] * HEIGHTS[tree]}

            def witness(into, name, index):
                given = a.get(name, [])[len(into) :]
                if given:
                    self.path(tree, index, given[0]["path"], e)
                into.append(
                    {
                        "index": index,
                        "leaf": t.show(tree, t.at(tree, index)),
                        "path": given and given[0]["path"],
                    }
                )

            if q["witness"] == "sequential":
                for item in (item for item in items if any(item)):
                    witness(lows, "low_leaves", t.low(tree, item[0])[0])
                    if (leaf := t.link(tree, *item, size := len(t.leaves[tree]))) == EMPTY:
                        insertions.append(blank)
                    else:
                        witness(insertions, "insertions", size)
                        t.put(tree, size, leaf)
                return {"low_leaves": lows, "insertions": insertions}
            order, size, new = (
                sorted(range(len(items)), key=lambda i: (-items[i][0], i)),
                len(t.leaves[tree]),
                [EMPTY] * len(items),
            )
            if len(keys := [item[0] for item in items if any(item)]) != len(set(keys)):
                raise Refused("duplicate_key")
            for i in (i for i in order if any(items[i])):
                witness(lows, "low_leaves", t.low(tree, items[i][0])[0])
                new[i] = t.link(tree, *items[i], size + i)
            for i, leaf in enumerate(new):
                t.put(tree, size + i, leaf)
            return {
                "low_leaves": lows + [blank] * (len(items) - len(lows)),
                "sorted_leaves": [q["leaves"][i] for i in order],
                "sorted_indices": order,
                "subtree_path": a.get("subtree_path"),
            }
        if op in ("checkpoint", "revert", "keep"):
            if op == "checkpoint":
                saved.append(len(t.log))
            elif not saved:
                raise Refused("no_checkpoint")
            else:
                t.undo(saved.pop()) if op == "revert" else saved.pop()
            return {"depth": len(saved)}
        if "error" in a:
            return None
        if op == "roots":
            for tree in HEIGHTS:
                self.root(tree, t.print[tree], a["trees"][tree]["root"], e)
            return {
                "trees": {
                    tree: {"root": a["trees"][tree]["root"], "size": len(t.leaves[tree])}
                    for tree in HEIGHTS
                }
            }
        if op == "path":
            self.path(tree, q["index"], a["path"], e)
            return a
        if op == "leaf":
            return {
                "leaf": t.show(tree, t.at(tree, q["index"]))
                if q["index"] < len(t.leaves[tree])
                else None
            }
        if op == "publish":
            return {}
        if op == "values":
            found = [t.low(tree, int(key, 16)) for key in q["keys"]]
            return {
                "values": [t.at(tree, index)[1] if present else None for index, present in found]
            }
        if op in ("get", "multiproof"):
            keys = [int(key, 16) for key in q["keys"]]
            places = [
                t.low(tree, key)[0]
                if tree in INDEXED
                else next(iter(t.places[tree].get(key) or ()), None)
                if key
                else None
                for key in keys
            ]
        if op == "multiproof":
            places = sorted({*places} - {None})
            self.multiproofs += [
                (tree, t.print[tree], len(t.leaves[tree]), {i: t.at(tree, i) for i in places}, e)
            ] * bool(places)
            if not places:  # Its one sibling is the root.
                self.root(tree, t.print[tree], a["siblings"][0], e) if len(
                    a["siblings"]
                ) == 1 else self.bad("paths", "a multiproof of no leaves lacks the root", e)
            return {
                "size": len(t.leaves[tree]),
                "leaves": [{"index": i, "leaf": t.show(tree, t.at(tree, i))} for i in places],
            }
        if op == "get" and tree not in INDEXED:
            return {
                "entries": [
                    {**given, "present": False, "index": 0}
                    if i is None
                    else {"index": i, "present": True, "leaf": t.show(tree, t.at(tree, i))}
                    for i, given in zip(places, a["entries"] + [{}] * len(keys), strict=False)
                ]
            }
        if op == "get":
            entries = [
                dict(zip(("index", "present"), t.low(tree, int(key, 16)), strict=False))
                for key in q["keys"]
            ]
            for entry, given in zip(entries, a["entries"], strict=False):
                entry["leaf"] = t.show(tree, t.at(tree, entry["index"]))
                if q.get("paths"):
                    self.path(tree, entry["index"], entry.setdefault("path", given["path"]), e)
            return {"entries": entries}
        if op == "changes":
            if q["block"] not in self.parent:
                return {"trees": "no commit made this block"}
            before, changed = {}, {tree: [] for tree in a["trees"]}
            for tree, index, old in t.log[
                self.marks[self.parent[q["block"]]] : self.marks[q["block"]]
            ]:
                if index is not None:
                    before.setdefault((tree, index), old)
            for (tree, index), old in sorted(before.items()):
                if (leaf := t.at(tree, index)) != old and (
                    old is not None or leaf not in (0, EMPTY)
                ):
                    changed.setdefault(tree, []).append(
                        {"index": index, "leaf": t.show(tree, leaf)}
                    )
            return {"trees": changed}
        if op == "low_leaf":
            return dict(zip(("index", "present"), t.low(tree, int(q["key"], 16)), strict=False))
        if op == "leaf_block":
            lineage = [block for block in self.lineage if block is not None]
            found = [
                bisect.bisect(lineage, index, key=lambda block: self.states[block][tree][1])
                for index in q["indices"]
            ]
            return {"blocks": [lineage[i] if i < len(lineage) else None for i in found]}
        places = [
            t.places[tree].get(int(x, 16)) if tree in INDEXED or int(x, 16) else None
            for x in q["values"]
        ]
        places = [[] if p is None else [p] if tree in INDEXED else p for p in places]
        return {"indices": [next((i for i in p if i >= q.get("from", 0)), None) for p in places]}

    def compare(self, promise, e, saved=None):
        mark, got = len(self.trees.log), {"error": e["a"]["error"]} if "error" in e["a"] else e["a"]
        try:
            expected = self.expect(e, saved)
        except Refused as refusal:
            self.trees.undo(mark)
            expected = {"error": str(refusal)}
        self.counts["compared"] += 1
        if (
            expected is None
            or any(got.get(name, ...) != value for name, value in expected.items())
            or ("error" in got) != ("error" in expected)
        ):
            self.bad(promise, f"expected {json.dumps(expected)[:400]}", e)

    def replay(self, fork):
        """Gives the block that the fork became, if any."""
        saved, lost, failed_batch, block, changed_since_loss, in_doubt = (
            [],
            None,
            None,
            None,
            False,
            False,
        )
        for e in fork["events"]:
            op, error = e["q"]["op"], e["a"].get("error")
            if op == "close":
                continue
            if "who" in e["q"] and error:
                continue
            if (
                op == "publish"
                and error == "outcome_unknown"
                and (in_doubt := in_doubt or not lost or lost["batch"] == e["batch"])
            ):
                # "A fork's `publish` says it too if the fork was lost under it, and so does every
                # repeat", in docs/reference/scripts.md.
                continue
            if (
                lost
                and e.get("through") == "View"
                and op in (*CHANGES, "values", "leaf", "low_leaf")
                and not error
            ):  # A view may do these by itself.
                changed_since_loss |= op in CHANGES or lost["q"]["op"] in CHANGES
                if not changed_since_loss:
                    self.compare("fork_order", e, saved)
                continue
            changed_since_loss |= bool(lost) and op in CHANGES
            if (
                lost
                and e.get("through") == "View"
                and lost["a"].get("error")
                and error != "fork_not_found"
            ):
                self.bad(
                    "view_returns",
                    f"a view that ended at {lost['where']} with {lost['q']['op']} answers again",
                    e,
                )
                lost = None
            if lost and error != "fork_not_found":
                self.bad(
                    "fork_isolation",
                    f"a fork that ended at {lost['where']} answers {error or 'again'}, and "
                    "not fork_not_found",
                    e,
                )
            elif error == "fork_not_found":
                self.counts["forks_lost"] += not lost
                lost = lost or e
            elif error in (
                *BUSY,
                "no_answer",
                "outcome_unknown",
                "stale_base",
                "corrupt",
                "storage",
            ):
                failed_batch = e["batch"] if op in CHANGES else failed_batch
            elif failed_batch == e["batch"]:
                self.bad("fork_order", "it ran behind a write that had failed", e)
            elif op == "commit" and "roots" in e["q"]:
                if error != "invalid_argument":
                    self.bad("roots", "a commit that names a wrong root was not refused", e)
            elif op == "seal":
                if error != ("invalid_argument" if saved else None) and not (
                    error == "invalid_argument"
                    and "64" in e["a"].get("message", "").partition(": ")[2]
                ):
                    self.bad("proposals", f"a seal with {len(saved)} open checkpoints", e)
                block = e["a"].get("proposal")
            elif op == "commit" and not error:
                lost, block = e, e["a"]["block"] if self.commits[e["a"]["block"]] is e else None
            elif op == "commit":
                self.bad("errors", "an error that does not fit", e)
            else:
                self.compare("fork_order", e, saved)
        return block

    def contents(self):
        """Walks the tree of blocks, replaying every fork on its base."""
        self.trees = t = Trees(self.genesis)

        self.marks, headers = {}, defaultdict(list)
        for e in self.events:
            for header in e["a"].get(
                "events", [e["a"]] * (e["q"]["op"] in ("tip", "watch", "header", "canonical_at"))
            ):
                if "trees" in header:
                    headers[header["block"]].append((header, e))

        def same_trees(trees, e):
            for tree in HEIGHTS:
                self.root(tree, t.print[tree], trees[tree]["root"], e)
                if trees[tree]["size"] != len(t.leaves[tree]):
                    self.bad("roots", f"{tree} has the wrong size", e)

        def visit(name):
            """A block, or a proposal together with the block that it became."""
            proposal, block = (
                (name, self.block_of.get(name)) if isinstance(name, str) else (None, name)
            )
            self.counts["proposals"] += bool(proposal)
            for e in self.described.pop(proposal, ()):
                same_trees(e["a"]["trees"], e)
                if e["a"]["parent"] not in (
                    self.proposals[proposal]["fork"]["base"],
                    self.base_of(e),
                ):
                    self.bad("proposals", "the wrong parent", e)
            for header, e in headers.pop(block, ()):
                same_trees(header["trees"], e)
            self.states[block], self.marks[block] = (
                {tree: (t.print[tree], len(t.leaves[tree])) for tree in HEIGHTS},
                len(t.log),
            )
            self.lineage.append(block)
            for e in [*self.block_reads.pop(block, ()), *self.block_reads.pop(proposal, ())]:
                self.compare("blocks_never_change", e)
            if block in self.parent and self.parent[block] in self.marks:
                made = sum(x[1] is not None for x in t.log[self.marks[self.parent[block]] :])
                self.counts["large_blocks"] += made > 262144
            if exports := [x for x in self.run["exports"] if x["block"] == block]:
                self.whole, expected = (
                    (block, {tree: list(leaves) for tree, leaves in t.leaves.items()}),
                    digest(t.rows()),
                )
                for x in exports:
                    self.counts["exported_leaves"] += sum(map(len, t.leaves.values()))
                    if x["digest"] != expected:
                        self.bad("saved", f"server {x['server']} has other leaves at block {block}")
            for fork in [*self.forks.pop(block, ()), *self.forks.pop(proposal, ())]:
                mark = len(t.log)
                self.counts["forks"] += 1
                if (child := self.replay(fork)) is not None and child not in self.states:
                    yield child
                t.undo(mark)
            for e in self.judged.pop(proposal, ()):
                named = {
                    tree: x if isinstance(x, dict) else {"root": x}
                    for tree, x in e["q"].get("roots", {}).items()
                }
                are_right = all(
                    x["root"] == self.root_of.get((tree, t.print[tree]), [None])[0]
                    and x.get("size", len(t.leaves[tree])) == len(t.leaves[tree])
                    for tree, x in named.items()
                )
                self.counts["refused_for_roots"] += "error" in e["a"]
                if "error" not in e["a"] and not are_right:
                    self.bad("roots", "a commit that names a wrong root or size was not refused", e)
                elif "error" in e["a"] and are_right and not e.get("lacks_roots", True):
                    self.bad(
                        "errors",
                        "a commit was refused that names no wrong root, and lacks none "
                        "that it needs",
                        e,
                    )
            self.lineage.pop()

        stack = [visit(0)]
        while stack:
            stack.pop() if (child := next(stack[-1], None)) is None else stack.append(visit(child))
        for block in {*self.forks, *self.block_reads}:
            self.bad(
                "one_verdict",
                f"block {block} was read or forked, and no acknowledged commit made it",
            )
        for x in self.run["headers"]:
            block, header = x["block"], x["header"]
            e = {"where": f"server {x['server']}", "q": {"header": block}, "a": header}
            self.counts["headers"] += 1
            if (
                not header
                or block not in self.height
                or block not in self.states
                or [header["parent"], header["height"], header["canonical"]]
                != [self.parent[block], self.height[block], block not in self.dropped]
            ):
                self.bad("saved", "a header is lost or wrong", e)
                continue
            for tree, (fingerprint, size) in self.states[block].items():
                self.root(tree, fingerprint, header["trees"][tree]["root"], e)
                if header["trees"][tree]["size"] != size:
                    self.bad("saved", "a header has the wrong size", e)

    def chains(self):
        """Every header that any server gave, against every other server's and against the
        acknowledged commits."""
        seen, wrong = self.run.get("chains", ()), Counter()

        def bad(text):  # One break makes all later blocks differ too.
            wrong[kind := re.sub(r"\d+", "", text.partition(":")[0])] += 1
            if wrong[kind] <= 2:
                self.bad("saved", text)

        for number in sorted(map(int, seen)):
            versions = seen[str(number)]
            if len(versions) > 1:
                bad(
                    f"the servers' chains differ at block {number}: "
                    + "; ".join(f"{v['servers']} have {brief(v['header'])}" for v in versions)
                )
            for v in versions:
                header, e = (
                    v["header"],
                    {"where": f"servers {v['servers']}", "q": {"header": number}, "a": v["header"]},
                )
                self.counts["chain_headers"] += len(v["servers"])
                if not number and header["block"] == 0:
                    continue
                if (commit := self.commits.get(number)) is None:
                    bad(
                        f"block {number} exists, and no commit of it was acknowledged: "
                        f"servers {v['servers']}"
                    )
                elif [header["block"], header["parent"], header["height"]] != [
                    number,
                    self.base_of(commit),
                    commit["a"]["height"],
                ]:
                    bad(
                        f"block {number} is not the acknowledged one: servers "
                        f"{v['servers']} have {brief(header)}, and {commit['where']} "
                        f"committed a fork of {self.base_of(commit)}"
                    )
                elif number in self.states and len(versions) == 1:
                    for tree, (fingerprint, size) in self.states[number].items():
                        self.root(tree, fingerprint, header["trees"][tree]["root"], e)
                        if header["trees"][tree]["size"] != size:
                            bad(
                                f"block {number} has other leaves than the acknowledged "
                                f"one: {tree} on servers {v['servers']}"
                            )
        canonical = sorted(block for block in self.height if block not in self.dropped)
        for x in self.run.get("ends", ()):
            self.counts["chains"] += 1
            if lacking := sorted(set(self.commits) - set(x["numbers"])):
                bad(
                    f"server {x['server']} lacks acknowledged blocks at the end: "
                    f"{len(lacking)} from {lacking[0]} on"
                )
            elif len(self.height) == len(self.commits) + 1 and x["canonical"] != canonical:
                at = next(
                    (
                        h
                        for h, (a, b) in enumerate(zip(x["canonical"], canonical, strict=False))
                        if a != b
                    ),
                    min(len(canonical), len(x["canonical"])),
                )
                bad(
                    f"server {x['server']} has another canonical chain at the end: from "
                    f"height {at} on, {x['canonical'][at : at + 3]} for "
                    f"{canonical[at : at + 3]}"
                )

    def hashes(self):
        """Hashes a sample of paths up to their roots, and the whole last tip from its leaves."""
        known = [(key, value) for key, value in self.paths.items() if key[:2] in self.root_of]
        sample = random.Random(0).sample(known, min(self.samples, len(known)))
        sample += [item for item in known if item[1][2].get("corrupted")]
        with MP.Pool(
            min(3, len(os.sched_getaffinity(0))),
            lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL),
        ) as pool:
            roots = pool.starmap(
                root_by_path,
                [(tree, index, leaf, path) for (tree, _, index), (leaf, path, _) in sample],
            )
            for (key, (_, _, e)), root in zip(sample, roots, strict=False):
                self.counts["paths_hashed"] += 1
                if root != self.root_of[key[:2]][0]:
                    self.bad("paths", "the leaf and this path do not give the root", e)
            proofs = [x for x in self.multiproofs if x[:2] in self.root_of]
            proofs = random.Random(0).sample(
                proofs, min(self.samples * (20 if WORD.digest else 1) // 3, len(proofs))
            ) + [x for x in proofs if x[4].get("corrupted")]
            for x, root in zip(
                proofs,
                pool.starmap(
                    root_by_multiproof,
                    [
                        (tree, size, leaves, e["a"]["siblings"])
                        for tree, _, size, leaves, e in proofs
                    ],
                ),
                strict=False,
            ):
                self.counts["multiproofs_hashed"] += 1
                if root != self.root_of[x[:2]][0]:
                    self.bad("paths", "this multiproof does not give the root", x[4])
            for tree, leaves in self.whole[1].items() if self.whole and self.samples else ():
                root = hx(
                    climb(
                        pool.starmap(
                            subtree,
                            [(tree, leaves[i : i + 1024]) for i in range(0, len(leaves), 1024)],
                            1,
                        ),
                        10,
                        HEIGHTS[tree],
                    )
                )
                self.counts["leaves_hashed"] += len(leaves)
                if root != self.root_of.get((tree, self.states[self.whole[0]][tree][0]), [None])[0]:
                    self.bad(
                        "roots", f"{tree} of block {self.whole[0]} should have the root {root}"
                    )
