"""Checks a record."""

import json
from collections import Counter, defaultdict

from common import BUSY, now
from contents import Contents
from hashing import use_hash
from model import by_proposer, names_all
from order import Order
from rules import Rules

from clients import read_export


class Checker(Rules, Order, Contents):
    def __init__(self, folder, events, run, samples):
        self.genesis, self.events, self.run, self.samples = (
            read_export(folder / "genesis"),
            events,
            run,
            samples,
        )
        self.violations, self.counts = [tuple(problem) for problem in run["problems"]], Counter()
        self.multiproofs = []
        use_hash(run.get("hash", "poseidon2"))
        self.root_of, self.print_of, self.paths, self.lineage, self.states, self.whole = (
            {},
            {},
            {},
            [],
            {},
            None,
        )

    def bad(self, promise, text, event=None):
        self.violations.append(
            (
                promise,
                text
                + (
                    f"\n      at {event['where']}: {json.dumps(event['q'])[:300]} -> "
                    f"{json.dumps(event['a'])[:400]}"
                    if event
                    else ""
                ),
            )
        )

    def check(self):
        self.sort()
        if self.order():
            self.linearize()
            self.event_order()
        self.leaps()
        self.proposal_rules()
        self.operator_rules()
        self.needless()
        self.safe_stops()
        self.contents()
        self.chains()
        self.hashes()
        return self

    def sort(self):
        """Groups events by fork and by block, and joins each repeated commit, rewind or finalize to
        its first sending."""
        self.forks, self.block_reads, self.commits, self.rewinds = (
            defaultdict(list),
            defaultdict(list),
            {},
            {},
        )
        live, unknown, verdicts, self.absorbed, self.judged = {}, {}, {}, {}, defaultdict(list)
        self.proposals, self.block_of, self.recommits, self.described = (
            {},
            {},
            defaultdict(list),
            defaultdict(list),
        )
        for e in self.events:
            q, a, error = e["q"], e["a"], e["a"].get("error")
            self.counts["answers"] += 1
            self.counts[f"answers.{q['op']}.{error or 'ok'}"] += 1
            e["first"], e["fork"] = e["sent"], live.get((e["client"], q.get("fork")))
            e["has_no_right"] = by_proposer(e) and q["op"] == "commit"
            if e["has_no_right"] and error not in ("permission_denied", "outcome_unknown", *BUSY):
                self.bad("roles", "a proposer's commit was not denied", e)
            if e["has_no_right"] and error in ("permission_denied", "outcome_unknown"):
                continue
            if q["op"] == "commit" and "proposal" in q and error in (None, "invalid_argument"):
                self.judged[q["proposal"]].append(e)
            if error in ("no_answer", "corrupt", "storage", "permission_denied") and "who" not in q:
                self.bad("recovery", f"nothing in this run should cause {error}", e)
            if q["op"] in ("commit", "rewind", "finalize"):
                attempt = (e["client"], json.dumps(q))
                e["first"] = unknown.pop(attempt, e)["first"]
                if error in ("outcome_unknown", "no_answer"):
                    unknown[attempt] = e
            if q["op"] == "fork" and not error:
                base = q.get("proposal") or a["base"]
                live[e["client"], q["name"]] = fork = {"base": base, "events": [], "opened": e}
                self.forks[base].append(fork)
                if q.get("block", base) != base:
                    self.bad("fork_isolation", "a fork of another block than was asked for", e)
            elif e["fork"]:
                e["fork"]["events"].append(e)
                if q["op"] == "seal" and not error:  # What follows is a fork of the proposal.
                    if self.proposals.setdefault(a["proposal"], e) is not e:
                        self.bad("proposals", "two seals gave one id", e)
                    live[e["client"], q["fork"]] = fork = {
                        "base": a["proposal"],
                        "events": [],
                        "opened": e,
                    }
                    self.forks[a["proposal"]].append(fork)
            elif q["op"] == "verdict":
                self.counts["verdicts"] += 1
                if (first := verdicts.setdefault(q["attempt"], e))["a"] != a:
                    self.bad(
                        "one_verdict",
                        f"the attempt had the verdict {first['a']} at {first['where']}, "
                        f"from {first['q']}",
                        e,
                    )
            elif q["op"] == "describe" and not error:
                self.described[q["proposal"]].append(e)
            elif "proposal" in q and q["op"] not in ("fork", "commit", "publish") and not error:
                self.block_reads[q["proposal"]].append(e)
            elif "block" in q and q["op"] not in ("fork", "finalize") and not error:
                self.block_reads[q["block"]].append(e)
            if q["op"] == "commit" and not error and "proposal" in q:
                self.recommits[a["block"]].append(e)
                if self.block_of.setdefault(q["proposal"], a["block"]) != a["block"]:
                    self.bad(
                        "proposals",
                        f"the proposal also became block {self.block_of[q['proposal']]}",
                        e,
                    )
                if self.commits.setdefault(a["block"], e)["q"].get("proposal") != q["proposal"]:
                    self.bad(
                        "blocks_never_change",
                        f"block {a['block']} was also given to {self.commits[a['block']]['where']}",
                        e,
                    )
            elif (
                q["op"] == "commit"
                and not error
                and self.commits.setdefault(a["block"], e) is not e
            ):
                self.bad(
                    "blocks_never_change",
                    f"block {a['block']} was also given to {self.commits[a['block']]['where']}",
                    e,
                )
            if (
                q["op"] == "rewind"
                and not error
                and q["from"] != q["to"]
                and self.rewinds.setdefault(q["from"], e) is not e
            ):
                self.bad("base_is_tip", "two rewinds dropped the same tip", e)
        for e in unknown.values():
            self.bad("one_verdict", "the outcome was never learned", e)
        for block, told in self.recommits.items():  # Any one of them may have made the block.
            if "proposal" in (e := self.commits[block])["q"]:
                self.commits[block] = {
                    **e,
                    "first": min(x["first"] for x in told),
                    "got": min(x["got"] for x in told),
                }
                p = e["q"]["proposal"]
                while (
                    any(x["q"].get("squash") for x in told)
                    and isinstance(p := self.proposals[p]["fork"]["base"], str)
                    and p not in self.block_of
                ):
                    if self.absorbed.setdefault(p, block) != block:
                        self.bad(
                            "squash",
                            f"proposal {p} was absorbed by block {self.absorbed[p]} too",
                            e,
                        )
        for p, block in [*self.block_of.items(), *self.absorbed.items()]:
            if by_proposer(self.proposals[p]):
                self.counts["proposers_blocks"] += 1
                if not any(
                    names_all(x["q"])
                    and x["first"] <= self.commits[block]["got"]
                    and (p in self.block_of or x["q"].get("squash"))
                    for x in self.recommits[block]
                ):
                    self.bad(
                        "roles",
                        f"block {block} has a proposer's writes, and no commit that can "
                        "have made it named every root and size",
                        self.commits[block],
                    )
        self.counts["squashes"] = len({*self.absorbed.values()})

    def base_of(self, e):
        """The block that must be the tip for this commit to win. None if its parent is a proposal
        that never was committed."""
        base = (self.proposals[e["q"]["proposal"]] if "proposal" in e["q"] else e)["fork"]["base"]
        while base in self.absorbed and self.absorbed[base] == self.block_of.get(
            e["q"].get("proposal")
        ):
            base = self.proposals[base]["fork"]["base"]
        return self.block_of.get(base) if isinstance(base, str) else base


def load_record(folder):
    events = []
    for path in sorted(folder.glob("client-*.jsonl")):
        with open(path) as lines:
            events += [
                {**json.loads(line), "where": f"{path.name}:{n}"}
                for n, line in enumerate(lines, 1)
                if line.endswith("\n")
            ]
    run = json.loads((folder / "run.json").read_text())
    if windows := [
        {"blocks": e["q"]["blocks"], "sent": e["sent"], "got": e["got"], **e["a"]}
        for e in events
        if e["q"]["op"] == "history"
    ]:
        run["settings"] = windows
    return events, run


def pauses(events, run):
    """For each fault: the longest time with no commit acknowledged, and the time from its end until
    every server was ready."""
    times = sorted(
        e["got"] for e in events if e["q"]["op"] == "commit" and "error" not in e["a"]
    ) + [run.get("stopped", now())]
    for fault in run["faults"]:
        gaps = [
            b - max(a, fault["began"])
            for a, b in zip(times, times[1:], strict=False)
            if b > fault["began"] and a < fault["ready"] + 1
        ]
        yield (
            fault["kind"],
            max(gaps, default=0),
            fault["ended"] - fault["began"],
            fault["ready"] - fault["ended"],
        )
