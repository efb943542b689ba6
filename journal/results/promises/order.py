"""Whether one order of the chain's steps explains every answer."""

import bisect
from collections import defaultdict
from itertools import accumulate

from common import BUSY, FOREVER, RECOVERY_S, serial
from model import by_proposer, names_all


class Order:
    def could_win(self, e, step):
        """Whether this commit of a proposal had to succeed at that step."""
        p, born = e["q"]["proposal"], lambda p: self.born.get(self.block_of.get(p), FOREVER)
        if born(p) <= step:
            return step < self.dropped.get(self.block_of[p], FOREVER)
        while self.born.get(self.absorbed.get(p), FOREVER) > step:
            p = self.proposals[p]["fork"]["base"]
            if not isinstance(p, str) or born(p) <= step:
                return self.tips[step] == self.block_of.get(p, p)
            if not e["q"].get("squash"):
                break
        return False

    def descends(self, block, ancestor):
        if ancestor not in self.height:
            return False
        while self.height[block] > self.height[ancestor]:
            block = self.parent[block]
        return block == ancestor

    def order(self):
        """Numbers order the commits, and a block is dropped only once, so just one sequence of tips
        can explain the record."""
        self.tips, self.parent, self.height, self.born, self.dropped, rewinds = (
            [0],
            {0: 0},
            {0: 0},
            {0: 0},
            {},
            dict(self.rewinds),
        )

        def rewind_until(base):
            while self.tips[-1] != base and (e := rewinds.pop(self.tips[-1], None)):
                block, to = self.tips[-1], e["q"]["to"]
                if not self.descends(block, to) or e["a"] != {
                    "block": to,
                    "height": self.height[to],
                }:
                    return self.bad("base_is_tip", "a rewind to what is no ancestor", e)
                e["step"] = len(self.tips)
                while block != to:
                    self.dropped[block], block = e["step"], self.parent[block]
                self.tips.append(to)

        for number, e in sorted(self.commits.items()):
            if serial(number) != len(self.parent):
                return self.bad(
                    "one_verdict",
                    f"no client was told that it won the block with the serial {len(self.parent)}",
                    e,
                )
            if (base := self.base_of(e)) is None:
                return self.bad("base_is_tip", "it won, and its parent was never committed", e)
            rewind_until(base)
            if self.tips[-1] != base:
                return self.bad(
                    "base_is_tip",
                    f"a fork of {base} was committed while the tip was {self.tips[-1]}",
                    e,
                )
            self.parent[number], self.height[number] = base, self.height[base] + 1
            self.born[number] = e["step"] = len(self.tips)
            self.tips.append(number)
            if e["a"]["height"] != self.height[number]:
                self.bad("saved", "the wrong height", e)
        rewind_until(None)
        for e in rewinds.values():
            return self.bad("base_is_tip", "a rewind won whose `from` cannot have been the tip", e)
        self.counts.update(blocks=len(self.commits), rewinds=len(self.rewinds))
        return True

    def leaps(self):
        """Each leap has an `admin lost` of its own, and each that was acknowledged parts the
        numbers before it from those after."""
        losts, numbers = self.run.get("losts", ()), [0, *sorted(self.commits)]
        unused = list(losts)
        for before, number in zip(numbers, numbers[1:], strict=False):
            if number >> 32 != before >> 32:
                self.counts["leaps"] += 1
                e, began = self.commits[number], self.commits[before]["first"] if before else 0
                if fit := next(
                    (
                        x
                        for x in unused
                        if x["sent"] < e["got"] and x["got"] + RECOVERY_S * (not x["ok"]) > began
                    ),
                    None,
                ):
                    unused.remove(fit)
                else:
                    self.bad(
                        "leaps",
                        f"the numbers leap after block {before}, and no `admin lost` explains it",
                        e,
                    )
        for x in (x for x in losts if x["ok"]):
            earlier = max([0] + [n for n, e in self.commits.items() if e["got"] < x["sent"]])
            later = min((n for n, e in self.commits.items() if e["first"] > x["got"]), default=None)
            if later is not None and later >> 32 <= earlier >> 32:
                self.bad(
                    "leaps",
                    f"`admin lost` was acknowledged after block {earlier}, and the numbers "
                    "did not leap",
                    self.commits[later],
                )

    def smallest_window(self, began, ended):
        """A setting can be in force from its request until a later one is acknowledged. One that
        got no answer can land late."""
        settings = [
            {"blocks": self.run["history"], "sent": 0.0, "got": 0.0, "ok": True},
            *self.run.get("settings", ()),
        ]

        def until(x):
            settled = x["got"] + (0 if x["ok"] else RECOVERY_S)
            return next((y["got"] for y in settings if y["ok"] and y["sent"] > settled), FOREVER)

        return min(x["blocks"] for x in settings if x["sent"] <= ended and until(x) >= began)

    def linearize(self):
        """Gives each answer the earliest step that explains it and is not before that of any answer
        which preceded its request."""
        tips, height, never = self.tips, self.height, len(self.tips)
        steps_at, newest, asked, answered_at = defaultdict(list), [], [0.0], []
        for step, tip in enumerate(tips):
            steps_at[tip].append(step)
            newest.append(max(tip, *newest[-1:], 0))
        for e in sorted(
            (e for e in [*self.commits.values(), *self.rewinds.values()] if "step" in e),
            key=lambda e: e["step"],
        ):
            asked.append(max(asked[-1], e["first"])), answered_at.append(e["got"])
        # A step lasts at most from its own request to the next one's answer. The window's edge only
        # moves forward.
        windows = [
            self.smallest_window(*span)
            for span in zip(asked, [*answered_at, FOREVER], strict=False)
        ]
        edge = list(
            accumulate(
                (height[tip] - window for tip, window in zip(tips, windows, strict=False)), max
            )
        )
        number_edge = list(
            accumulate(
                (serial(number) - window for number, window in zip(newest, windows, strict=False)),
                max,
            )
        )
        finals = [
            e
            for e in self.events
            if e["q"]["op"] == "finalize" and "error" not in e["a"] and e["q"]["block"] in height
        ]

        def first_at(tip, floor):
            return next((s for s in steps_at.get(tip, ()) if s >= floor), never)

        def first_not_at(tip, floor):
            return next((s for s in range(floor, never) if tips[s] != tip), never)

        def may_be_pruned(block, step):
            branch = block
            while self.dropped.get(branch, never) <= step:
                branch = self.parent[branch]
            return (
                height[branch] <= edge[step]
                or branch != block
                and serial(block) <= number_edge[step]
            )

        def is_skipped(number, e):
            """Whether no block ever had this number, and enough `admin lost` had been sent for the
            chain to have leapt over it."""
            if number is None or number in height:
                return False
            after = min((n for n in height if n > number), default=FOREVER)
            sent = [x for x in self.run.get("losts", ()) if x["sent"] < e["got"]]
            if after == FOREVER:  # No block has followed the leap.
                return any(x["got"] > self.commits[max(height)]["first"] for x in sent)
            return 0 < len({n >> 32 for n in height if n <= after}) - 1 <= len(sent)

        def base_may_have_left(p, low, ceiling):
            """Whether the committed block under a proposal can have been outside the window at some
            step of a call."""
            while isinstance(base := self.proposals[p]["fork"]["base"], str):
                if (
                    (block := self.block_of.get(base)) is not None
                    and self.born[block] <= ceiling
                    and may_be_pruned(block, ceiling)
                ):
                    return True
                if block is not None and self.born[block] <= low:
                    return False
                p = base
            return may_be_pruned(base, ceiling)

        with_key = defaultdict(list)  # Newest first.
        for h in (
            self.run["chains"][str(n)][0]["header"]
            for n in sorted(height, reverse=True)
            if str(n) in self.run["chains"]
        ):
            for key in {
                (None, h["metadata"]),
                (None, h["metadata"][:64]),
                *((tree, t["root"]) for tree, t in h["trees"].items()),
            }:
                with_key[key].append(h["block"])
        floor, own, made = 0, defaultdict(int), defaultdict(bool)
        archived = {
            e["q"]["block"]
            for e in self.events
            if e["client"].startswith("final")
            and e["q"]["op"] == "roots"
            and "error" not in e["a"]
            and int(e["client"][5:]) in self.run.get("archives", ())
        } - set(self.dropped)
        self.counts["archived_blocks"] = len(archived)
        self.counts["blocks_no_archive_has"] = len(
            set(height) - set(self.dropped) - archived
        ) * bool(self.run.get("archives"))
        moments = [(e["first"], 0, n) for n, e in enumerate(self.events)] + [
            (e["got"], 1, n) for n, e in enumerate(self.events)
        ]
        for _, answered, n in sorted(moments):
            e = self.events[n]
            if not answered:
                e["floor"] = floor
                continue
            q, a, op, error, step = e["q"], e["a"], e["q"]["op"], e["a"].get("error"), None
            low = max(e["floor"], own[e["client"]] * bool(e["batch"]))
            ceiling = bisect.bisect(asked, e["got"]) - 1  # No later step had been asked for yet.
            e["ceiling"], became = ceiling, self.block_of.get(q.get("proposal"))
            if (
                e.get("dormant") and e["fork"] and error == "fork_not_found"
            ):  # "Until then a branch does not keep its base alive", in docs/clients.md.
                base = self.block_of.get(e["fork"]["base"], e["fork"]["base"])
                e["branch_without_base"] = base in height and may_be_pruned(base, ceiling)
                self.counts["branches_without_base"] += e["branch_without_base"]
            if "step" in e:
                step = e["step"] if e["step"] > low else never
            elif (
                "proposal" in q
                and (op, error) in (("publish", "block_pruned"), ("describe", "unavailable"))
                and base_may_have_left(q["proposal"], low, ceiling)
            ):
                e["past_copying"] = True  # See "How long it lives" in docs/clients.md.
                self.counts["proposals_past_copying"] += 1
            elif ("who" in q or e["has_no_right"]) and error in (
                "permission_denied",
                "not_committed",
            ):
                pass
            elif "proposal" in q and (op, error) == (
                "commit",
                "invalid_argument",
            ):  # `contents` judges it, which knows the roots.
                p, e["lacks_roots"] = q["proposal"], False
                while (
                    isinstance(p, str)
                    and self.born.get(self.block_of.get(p), never) > low
                    and not names_all(q)
                ):
                    e["lacks_roots"] |= by_proposer(self.proposals[p])
                    p = self.proposals[p]["fork"]["base"] if q.get("squash") else None
            elif op == "find_header" and error in (None, "block_not_found"):
                fits = with_key[q.get("tree"), q.get("root", q.get("metadata"))]

                def newest_at(s, fits=fits):
                    return next(
                        (n for n in fits if self.born[n] <= s < self.dropped.get(n, never)), None
                    )

                step = next(
                    (s for s in range(low, ceiling + 1) if newest_at(s) == a.get("block")), never
                )
            elif (
                op == "verdict"
                or op.endswith("_ended")
                or op == "events"
                and error == "block_pruned"
            ):
                pass
            elif op == "events" and not error:
                step = max([low] + [self.born.get(x["block"], never) for x in a["events"]])
            elif op in ("watch", "header") and not error:
                step = max(low, self.born.get(a["block"], never))
                if [a["parent"], a["height"], a["block"]] != [
                    self.parent.get(a["block"]),
                    height.get(a["block"]),
                    q.get("number", a["block"]),
                ]:
                    self.bad("saved", "a wrong header", e)
            elif op == "canonical_at" and error in (None, "block_not_found"):
                if error:
                    step = next(
                        (s for s in range(low, never) if height[tips[s]] < q["height"]), never
                    )
                elif height.get(a["block"]) != q["height"] or (
                    step := max(low, self.born[a["block"]])
                ) >= self.dropped.get(a["block"], never):
                    step = never
            elif "proposal" in q and error == "fork_not_found":
                if (
                    became is not None
                    and self.born[became] <= low
                    and (
                        op in ("commit", "publish", "describe")
                        or not may_be_pruned(became, ceiling)
                    )
                ):
                    self.bad(
                        "proposals",
                        f"it had become block {became}, and was denied, at {self.clock(e)}",
                        e,
                    )
            elif "proposal" in q and op == "commit" and not error:
                made[became] |= self.born[became] > low
                step = max(low, self.born[became])
                step = step if step < self.dropped.get(became, never) else never
                if a["height"] != height[became]:
                    self.bad("saved", "the wrong height", e)
            elif "proposal" in q and error == "stale_base":
                step = next((s for s in range(low, never) if not self.could_win(e, s)), never)
            elif "proposal" in q and not error:
                if op == "describe" and a["became"] is not None:
                    step = max(low, self.born[became]) if a["became"] == became else never
            elif not error and (op == "tip" or op == "fork" and "block" not in q or op == "rewind"):
                step = first_at(tip := a.get("block", a.get("base")), low)
                if a.get("height", height.get(tip)) != height.get(tip):
                    self.bad("saved", "the wrong height", e)
            elif error == "stale_base":
                step = first_not_at(q["from"] if op == "rewind" else self.base_of(e), low)
            elif error == "block_not_found":
                if (
                    self.born.get(
                        q.get("block", q.get("to", q.get("number", q.get("after_block")))), never
                    )
                    <= low
                ):
                    self.bad("no_stale_answers", "a block that exists was denied", e)
            elif (
                error == "block_pruned"
                and not e["fork"]
                and is_skipped(q.get("block", q.get("to", q.get("number"))), e)
            ):
                self.counts["skipped_numbers"] += 1
            elif error == "block_pruned":
                block = q.get("block", q.get("to", became))
                self.counts["pruned"] += 1
                if (
                    e["fork"]
                    or block not in height
                    or not may_be_pruned(block, ceiling)
                    and not (op == "changes" and may_be_pruned(self.parent[block], ceiling))
                ):
                    self.bad("window", f"pruned too soon; the tip was at most {newest[ceiling]}", e)
                elif (
                    block in archived
                    and (op != "changes" or self.parent[block] in archived)
                    and not e["client"].startswith("final")
                ):
                    self.bad("archive", f"an archive has that block, at {self.clock(e)}", e)
            elif error == "finalized":
                at = height.get(q["to"], 0)
                if at > edge[ceiling] and not any(
                    f["first"] < e["got"] and height[f["q"]["block"]] > at for f in finals
                ):
                    self.bad("finality", "refused as final, though nothing above it was", e)
            elif error == "invalid_argument" and op in ("rewind", "finalize"):
                if self.dropped.get(q.get("block", q.get("to")), never) > ceiling:
                    self.bad("base_is_tip", "a canonical block was refused", e)
            elif not error and "block" in q:
                step = max(low, self.born.get(q["block"], never))
                if op == "finalize" and q["block"] in self.dropped:
                    self.bad("finality", "a finalized block was dropped", e)
                if q["block"] in height and may_be_pruned(q["block"], low) and op != "finalize":
                    self.counts["archive_answers"] += bool(self.run.get("archives"))
                    if (
                        e["client"].startswith("final")
                        and not self.run.get("archives")
                        and not self.run.get("settings")
                    ):
                        self.bad("window", "a block that has left the window is not pruned", e)
            elif error and not e["fork"] and error not in (*BUSY, "outcome_unknown", "no_answer"):
                self.bad("errors", "an error that does not fit", e)
            if step is not None:
                self.counts["ordered"] += 1
                if step > ceiling:
                    self.bad(
                        "no_stale_answers",
                        "no moment explains it: the tips during the call were "
                        f"{tips[low : ceiling + 1][:12]}",
                        e,
                    )
                else:
                    floor, own[e["client"]] = max(floor, step), step
            if (
                e["fork"]
                and not error
                and e["fork"]["base"] in height
                and may_be_pruned(e["fork"]["base"], low)
            ):
                self.counts["pinned_answers"] += 1
        for block in (block for block, by_one in made.items() if not by_one):
            self.bad(
                "no_stale_answers",
                f"block {block} was seen before any commit that was told it began",
                self.commits[block],
            )
        self.counts["proposal_blocks"] = len(made)
