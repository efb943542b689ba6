"""Who may see what, which errors a fault explains, and the events."""

import time
from collections import defaultdict

from common import BRIEF, BUSY, FOREVER, GENTLE, GRACE_S


class Rules:
    def proposal_rules(self):
        """Who may use a proposal, and when it may be denied."""
        opened, acknowledged = defaultdict(lambda: FOREVER), defaultdict(lambda: FOREVER)
        for e in self.events:
            if (
                e["q"]["op"] == "publish"
                and (p := e["q"].get("proposal"))
                and e["a"].get("error") in (None, "outcome_unknown", "no_answer")
            ):
                while isinstance(p, str) and p in self.proposals:
                    opened[p] = min(opened[p], e["sent"])
                    acknowledged[p] = min(
                        acknowledged[p], FOREVER if "error" in e["a"] else e["got"]
                    )
                    p = self.proposals[p]["fork"]["base"]
        self.published = acknowledged
        denied = {}  # To a client that had the right to it.
        for e in sorted((e for e in self.events if "proposal" in e["q"]), key=lambda e: e["sent"]):
            p, error = e["q"]["proposal"], e["a"].get("error")
            if (
                error == "fork_not_found"
                and e["batch"]
                and (e["client"] == self.proposals[p]["client"] or acknowledged[p] < e["sent"])
                and p not in self.block_of
            ):
                denied.setdefault(p, e)
            elif not error and p in denied and denied[p]["got"] < e["sent"]:
                self.bad(
                    "proposal_returns",
                    f"it was called lost, and answers at {e['where']}; {self.clock(denied[p])}",
                    denied.pop(p),
                )
        for e in self.events:
            if (p := e["q"].get("proposal")) and e["client"] != self.proposals[p]["client"]:
                if (
                    min(
                        opened[p],
                        self.commits[self.block_of[p]]["first"] if p in self.block_of else FOREVER,
                    )
                    > e["got"]
                ):
                    self.counts["secrets_asked_for"] += 1
                    is_absorbed = (
                        p in self.absorbed and self.commits[self.absorbed[p]]["first"] < e["got"]
                    )  # Then every commit of it is `stale_base`.
                    if e["a"].get("error") not in (
                        "fork_not_found",
                        "outcome_unknown",
                        *BUSY,
                        *["stale_base"] * (is_absorbed and e["q"]["op"] == "commit"),
                    ):
                        self.bad(
                            "secrecy",
                            "another identity used a proposal that was not published, or "
                            "whose publishing failed",
                            e,
                        )

    def needless(self):
        """Errors that neither a fault nor a lease or a pin explains."""
        spans = [
            (f.get("first", f["began"]), f["ready"] + GRACE_S, f["kind"])
            for f in self.run["faults"]
            if f["kind"] not in GENTLE or f.get("after")
        ]
        lease, pin = self.run.get("lease", 60), self.run.get("pin", 600)

        def faults(began, ended):
            return [kind for a, b, kind in spans if a <= ended and began <= b]

        joins, first_answers = (
            [(f["began"], f["ready"]) for f in self.run["faults"] if f["kind"] == "add_voter+calm"],
            {},
        )
        for e in (
            self.events
        ):  # A new server that is asked by name while it copies the state cannot answer yet.
            if "server" in e["q"] and "error" not in e["a"]:
                first_answers[e["q"]["server"]] = min(
                    e["got"], first_answers.get(e["q"]["server"], FOREVER)
                )

        def since_seal(p):  # Its ancestors' losses count too.
            while isinstance(base := self.proposals[p]["fork"]["base"], str):
                p = base
            return self.proposals[p]["fork"]["opened"]["sent"]

        for e in self.events:
            q, error = e["q"], e["a"].get("error")
            if (
                e["client"].startswith("final")
                or not e["sent"]
                or q["op"] == "verdict"
                or "who" in q
            ):
                continue
            self.counts["calm_answers"] += not (during := faults(e["sent"], e["got"]))
            if error in (*BUSY, "outcome_unknown"):
                self.counts[f"excused.{'/'.join(during)}.{error}"] += "server" not in q
                is_joining = e["sent"] < first_answers.get(q.get("server"), 0) and any(
                    a <= e["sent"] <= b for a, b in joins
                )
                if not during and not e.get("past_copying") and not is_joining:
                    self.bad("needless", f"no fault explains this, at {self.clock(e)}", e)
            elif error == "fork_not_found" and (p := q.get("proposal")):
                seal = self.proposals[p]
                if (
                    (seal["client"] == e["client"] or self.published[p] < e["sent"])
                    and not faults(seal["sent"], e["got"])
                    and p not in self.block_of
                ):
                    if (
                        e["got"] - seal["sent"] < lease
                        and e["got"] - since_seal(p) < pin
                        and not (self.run.get("archives") and "pruned" in e["a"].get("message", ""))
                    ):
                        self.bad(
                            "needless",
                            f"a proposal of {seal['where']} is lost with no fault, at "
                            f"{self.clock(e)}",
                            e,
                        )
        for fork in (fork for forks in self.forks.values() for fork in forks):
            before = fork["opened"]
            for e in fork["events"]:
                if e["a"].get("error") == "fork_not_found":
                    during = faults(before["sent"], e["got"])
                    age = e["got"] - (
                        since_seal(fork["base"])
                        if isinstance(fork["base"], str)
                        else fork["opened"]["sent"]
                    )
                    if not (
                        e["got"] - before["sent"] > lease
                        or age > pin
                        or e["q"]["op"] == "close"
                        or "who" in e["q"]
                        or e.get("branch_without_base")
                    ):
                        if not during:
                            self.bad(
                                "needless", f"a fork is lost with no fault, at {self.clock(e)}", e
                            )
                        elif len(during) == 1 and during[0] in BRIEF and lease > 5:
                            self.bad(
                                "brief_fault", f"a fork is lost to {during}, at {self.clock(e)}", e
                            )
                    break
                if e["q"]["op"] == "commit" and "error" not in e["a"]:
                    break
                before = e

    def safe_stops(self):
        """After SIGTERM a server ends in time, and until its wait is over no fork fails."""
        timeout, lease, pin = self.run.get("stop_timeout"), self.run["lease"], self.run["pin"]
        stops = [x for x in self.run.get("stops", ()) if "got" in x]
        for x in stops:
            self.counts["safe_stops"] += 1
            if x["status"] or x["got"] - x["sent"] > timeout + GRACE_S:
                self.bad(
                    "safe_stop",
                    f"server {x['server']} ended with {x['status']} after "
                    f"{x['got'] - x['sent']:.1f} s",
                )
        # If it ends before its wait is over, it has no fork left, so none may fail afterwards
        # either.
        spans = [
            (
                x["sent"],
                x["sent"] + timeout - 2.5
                if x["got"] - x["sent"] > timeout - 2.5
                else x["got"] + 0.5,
            )
            for x in stops
        ]
        for fork in (fork for forks in self.forks.values() for fork in forks):
            before = fork["opened"]
            for e in fork["events"]:
                error = e["a"].get("error")
                if (
                    any(a <= e["sent"] and e["got"] <= b for a, b in spans)
                    and e["q"]["op"] != "close"
                    and "who" not in e["q"]
                ):
                    self.counts["answers_in_stops"] += 1
                    has_expired = (
                        e["got"] - before["sent"] > lease
                        or e["got"] - self.pinned_since(fork) > pin
                        or e.get("branch_without_base")
                    )
                    if (
                        error in (*BUSY, "outcome_unknown")
                        or error == "fork_not_found"
                        and not has_expired
                    ):
                        self.bad(
                            "safe_stop", f"a fork fails during a safe stop, at {self.clock(e)}", e
                        )
                if error == "fork_not_found" or e["q"]["op"] == "commit" and not error:
                    break
                before = e

    def pinned_since(self, fork):
        while isinstance(fork["base"], str):
            fork = self.proposals[fork["base"]]["fork"]
        return fork["opened"]["sent"]

    def clock(self, e):
        at = e["got"] + self.run.get("clock", 0)
        return (
            time.strftime("%T", time.gmtime(at))
            + f"{at % 1:.3f}"[1:]
            + f" after {e['got'] - e['sent']:.3f} s"
        )

    def event_order(self):
        """One event for each cursor, on every server; and together they are the chain's steps, with
        none left out."""
        tips, height, after, known = self.tips, self.height, {}, {}
        pages = [e for e in self.events if e["q"]["op"] == "events" and "error" not in e["a"]]
        step_at = {}  # Cursors are opaque: they are only ever tested for equality.
        start = next(
            (
                e["a"]["events"][0]
                for e in pages
                if e["q"].get("after_block") == 0 and e["q"].get("streamed")
            ),
            None,
        )
        shortcuts = {
            x["cursor"] for e in pages if "after_block" in e["q"] for x in e["a"]["events"]
        } - {x["cursor"] for e in pages if e["q"].get("streamed") for x in e["a"]["events"]}
        for e in pages:
            at, page = e["q"].get("cursor"), e["a"]["events"]
            if page and e["a"]["next"] != page[-1]["cursor"]:
                self.bad("events", "`next` is not the last event's cursor", e)
            plain = at is not None and at not in shortcuts
            shortcuts |= (
                set()
                if plain or at is None
                else {x["cursor"] for x in page[:-1]}
                | ({e["a"]["next"]} if len(page) > 60 else set())
            )
            for x in page:
                self.counts["events"] += 1
                if [x["parent"], x["height"]] != [
                    self.parent.get(x["block"]),
                    height.get(x["block"]),
                ]:
                    return self.bad("events", "an event with a wrong header", e)
                if plain and (
                    first := after.setdefault(at, (x["event"], x["block"], x["cursor"], e))
                )[:3] != (x["event"], x["block"], x["cursor"]):
                    self.bad(
                        "events", f"after cursor {at} came {first[:3]} at {first[3]['where']}", e
                    )
                at = x["cursor"]
        finals = {
            e["q"]["block"]: e
            for e in self.events
            if e["q"]["op"] == "finalize" and e["a"].get("error") in (None, "outcome_unknown")
        }
        fixed = not self.run.get("settings")
        if start:
            after["start"] = (start["event"], start["block"], start["cursor"], None)
        for cursor in set(after) - {x[2] for x in after.values()}:
            step, final, owed = (0, 0, None) if cursor == "start" else (None, None, None)
            while cursor in after:
                kind, block, cursor, e = after.pop(cursor)
                known[cursor] = len(known)
                if owed is not None and (kind, height[block]) != ("finalized", owed):
                    self.bad(
                        "events", f"cursor {cursor}: height {owed} left the window with no event", e
                    )
                if kind == "finalized":
                    if (
                        block in self.dropped
                        or final is not None
                        and height[block] <= final
                        or fixed
                        and final is not None
                        and owed is None
                        and block not in finals
                    ):
                        self.bad(
                            "finality",
                            f"cursor {cursor}: block {block} is not final, or not newly",
                            e,
                        )
                    final, owed = height[block], None
                elif step is None:
                    step = self.born[block] if kind == "committed" else None
                    edge = (
                        height[block] + 1 - self.run["history"]
                    )  # A stream may begin with a finalization.
                    owed = edge if fixed and final is not None and edge > final else None
                elif kind == "committed" or block != tips[step]:
                    step += 1
                    if tips[step : step + 1] != [block] or (kind == "committed") != (
                        self.born[block] == step
                    ):
                        return self.bad(
                            "events",
                            f"cursor {cursor} is {kind} {block}, and the tips were "
                            f"{tips[step - 1 : step + 2]}",
                            e,
                        )
                    edge = height[block] + 1 - self.run["history"]
                    owed = edge if fixed and final is not None and edge > final else None
                step_at[cursor] = step
        for e in (e for e in self.events if e["q"]["op"] == "events" and e["sent"]):
            q, a = e["q"], e["a"]
            began = step_at.get(q.get("cursor"))
            if "error" in a:
                if a["error"] == "block_pruned" and (
                    "after_block" in q
                    or began is not None
                    and 2 * (e["ceiling"] - began) + len(finals)
                    < 4 * self.smallest_window(0, e["got"]) + 250
                ):
                    self.bad("events", "forgotten too soon", e)
                continue
            tip = q.get("after_block", None if began is None else tips[began])
            for x in (
                a["events"] if tip is not None else ()
            ):  # A shortcut too must lead from the caller's block.
                if not {
                    "committed": x["parent"] == tip,
                    "rewound": self.descends(tip, x["block"]),
                    "finalized": self.descends(tip, x["block"]) and x["block"] not in self.dropped,
                }[x["event"]]:
                    self.bad(
                        "events", f"{x['event']} {x['block']} does not follow from block {tip}", e
                    )
                tip = tip if x["event"] == "finalized" else x["block"]
            if (ended := step_at.get(a["next"])) is not None:
                self.counts["event_pages"] += 1
                if tip is not None and tips[ended] != tip:
                    self.bad(
                        "events",
                        f"the page ends at block {tip}, and its cursor at block {tips[ended]}",
                        e,
                    )
                if not a["events"] and not e["floor"] <= ended <= e["ceiling"]:
                    self.bad(
                        "no_stale_answers",
                        f"that cursor is step {ended}, and the call saw steps {e['floor']} "
                        f"to {e['ceiling']}",
                        e,
                    )

    def operator_rules(self):
        """Limits change together and are never stale, and a revoked identity sees and changes
        nothing later."""
        sets = [e for e in self.events if e["q"]["op"] == "set"]
        revoked = {e["q"]["who"]: e for e in self.events if e["q"]["op"] == "revoke"}
        self.counts.update(revocations=len(revoked), sets=len(sets))
        for x in self.run.get("removals", ()):
            self.counts["removals"] += bool(x["control"])
            if x["admitted_by"]:
                self.bad(
                    "revocation",
                    f"server {x['server']} was removed, and its key still gets the tip from "
                    f"{x['admitted_by']}",
                )
        for e in self.events:
            q, a = e["q"], e["a"]
            if q["op"] == "limits":
                newest = max(
                    [0] + [x["q"]["count"] for x in sets if x["a"]["ok"] and x["got"] < e["sent"]]
                )
                if (
                    len({*a["counts"]}) > 1
                    or a["counts"][0] < newest
                    and (not a["counts"][0] or sets[a["counts"][0] - 1]["a"]["ok"])
                ):
                    self.bad(
                        "settings", f"setting {newest} was acknowledged, at {self.clock(e)}", e
                    )
            elif (revocation := revoked.get(q.get("who"))) and q["op"] != "revoke":
                shown = self.commits.get(a.get("block", a.get("base")))
                if (
                    shown
                    and shown["first"] > revocation["got"]
                    or a.get("error") == "permission_denied"
                    and e["got"] < revocation["sent"]
                ):
                    self.bad(
                        "revocation", f"it does not fit the revocation at {revocation['where']}", e
                    )
