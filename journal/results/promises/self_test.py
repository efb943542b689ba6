"""Shows that the checker can fail."""

import json
import random
import re
from collections import Counter

from checker import Checker
from common import hx, serial
from model import by_proposer


def verdict(caught):
    return "reported as " + ", ".join(sorted(caught)) if caught else "NOT REPORTED"


def self_test(folder, events, run, known, pattern):
    """Corrupts one answer at a time. Gives the corruptions that were not reported under the right
    promise."""

    def ok(op, view=None, test=lambda e: True):
        return lambda e: (
            e["q"]["op"] == op
            and "error" not in e["a"]
            and (not view or view in e["q"])
            and test(e)
        )

    def flip(x):
        return hx(int(x, 16) ^ 1)

    gone = {"error": "fork_not_found"}
    for n, e in enumerate(events):
        e["n"] = n
    won = {
        (e["client"], e["q"]["fork"])
        for e in events
        if ok("commit", "fork")(e) and e["client"].startswith("builder")
    }

    def wins(e):
        return (e["client"], e["q"].get("fork", e["q"].get("name"))) in won

    dropped = next(
        (e["q"]["from"] for e in events if ok("rewind")(e) and e["q"]["from"] != e["q"]["to"]), 0
    )
    (sorter := Checker(folder, [dict(e) for e in events], run, 0)).sort()
    squashed, told = (
        {*sorter.absorbed.values()},
        Counter(e["a"]["block"] for e in events if ok("commit")(e)),
    )

    def is_sole_of_proposer(e):
        return (
            "proposal" in e["q"]
            and told[e["a"]["block"]] == 1
            and by_proposer(sorter.proposals[e["q"]["proposal"]])
        )

    corruptions = {
        "a wrong leaf on a fork": (
            "fork_order",
            ok("leaf", "fork", lambda e: "value" in (e["a"]["leaf"] or ())),
            lambda e: e["a"]["leaf"].update(value=flip(e["a"]["leaf"]["value"])),
        ),
        "a wrong low leaf at a block": (
            "blocks_never_change",
            ok("low_leaf", "block"),
            lambda e: e["a"].update(index=e["a"]["index"] + 1),
        ),
        "a write that was lost": (
            "fork_order blocks_never_change",
            ok("write", test=lambda e: wins(e) and e["q"]["leaves"].get("notes")),
            lambda e: e["q"]["leaves"]["notes"].append(hx(5)),
        ),
        "a root that changed": (
            "roots",
            ok("roots", "block"),
            lambda e: e["a"]["trees"]["notes"].update(root=hx(5)),
        ),
        "a wrong sibling": (
            "paths",
            ok("path", "block"),
            lambda e: e["a"]["path"].__setitem__(1, flip(e["a"]["path"][1])),
        ),
        "a stale tip": (
            "no_stale_answers",
            ok("tip", test=lambda e: e["a"]["block"] > 20 and e["got"] - e["sent"] < 0.01),
            lambda e: e["a"].update(block=0, height=0),
        ),
        "two winners": (
            "blocks_never_change",
            lambda e: (
                e["q"]["op"] == "commit"
                and "fork" in e["q"]
                and e["a"].get("error") == "stale_base"
            ),
            lambda e: e.update(a={"block": 1, "height": 1}),
        ),
        "a stale fork committed": (
            "base_is_tip",
            ok("fork", test=lambda e: wins(e) and e["a"]["base"] > 20),
            lambda e: e["a"].update(base=0),
        ),
        "a winner told that it lost": (
            "one_verdict",
            ok("commit", "fork"),
            lambda e: e.update(a=gone),
        ),
        "a wrong entry": (
            "fork_order",
            ok("get", "fork", lambda e: e["a"]["entries"]),
            lambda e: e["a"]["entries"][0].update(index=1 << 30),
        ),
        "a change left out": (
            "blocks_never_change",
            ok("changes", test=lambda e: e["a"]["trees"].get("notes")),
            lambda e: e["a"]["trees"]["notes"].pop(),
        ),
        "an event left out": (
            "events",
            ok("events", "cursor", lambda e: len(e["a"]["events"]) > 2),
            lambda e: e["a"]["events"].pop(1),
        ),
        "another verdict": (
            "one_verdict",
            ok("verdict", test=lambda e: e["q"]["method"] != "Outcome"),
            lambda e: e.update(a={"error": "not_committed"}),
        ),
        "a committed proposal denied": (
            "proposals",
            ok(
                "describe",
                test=lambda e: (
                    e["a"]["became"]
                    and serial(e["a"]["became"]) + 30
                    < max(
                        serial(x["a"].get("block", 0)) for x in events[e["n"] - 20 : e["n"]] + [e]
                    )
                ),
            ),
            lambda e: e.update(a=gone),
        ),
        "a needless error": (
            "needless",
            lambda e: ok("tip")(e) and 0 < e["sent"] and e["got"] < run["faults"][0]["began"],
            lambda e: e.update(a={"error": "unavailable"}),
        ),
        "a lost fork that comes back": (
            "fork_isolation",
            ok("leaf", "fork", wins),
            lambda e: e.update(a=gone),
        ),
        "a block denied": (
            "no_stale_answers",
            ok("roots", "block", lambda e: e["client"].startswith("final")),
            lambda e: e.update(a={"error": "block_not_found"}),
        ),
        "the tip pruned": (
            "window",
            ok(
                "roots",
                "block",
                lambda e: (
                    e["client"].startswith("final")
                    and e["q"]["block"] == run["exports"][0]["block"]
                ),
            ),
            lambda e: e.update(a={"error": "block_pruned"}),
        ),
        "a wrong value in Python": (
            "fork_order",
            ok("values", "fork", lambda e: e["a"]["values"] and e["through"] == "Fork"),
            lambda e: e["a"]["values"].__setitem__(0, 5),
        ),
        "a wrong value in a witness": (
            "blocks_never_change",
            ok("values", "witness"),
            lambda e: e["a"]["values"].__setitem__(0, 5),
        ),
        "a wrong hash in a multiproof": (
            "paths",
            ok("multiproof", "block", lambda e: e["a"]["leaves"] and e["a"]["siblings"]),
            lambda e: e["a"]["siblings"].__setitem__(0, hx(5)),
        ),
        "a wrong hash in a multiproof of no leaves": (
            "roots",
            ok("multiproof", "block", lambda e: not e["a"]["leaves"]),
            lambda e: e["a"].update(siblings=[hx(5)]),
        ),
        "an older header found": (
            "no_stale_answers",
            ok("find_header", test=lambda e: e["a"]["block"] > 50),
            lambda e: e["a"].update(block=1),
        ),
        "a squash that nobody asked for": (
            "base_is_tip",
            ok(
                "commit",
                "squash",
                lambda e: e["a"]["block"] in squashed and told[e["a"]["block"]] == 1,
            ),
            lambda e: e["q"].pop("squash"),
        ),
        "half a setting": ("settings", ok("limits"), lambda e: e["a"]["counts"].__setitem__(0, -1)),
        "a late block shown to the revoked": (
            "revocation",
            lambda e: e["q"].get("who") == "doomed-1" and e["q"]["op"] == "tip",
            lambda e: e.update(a={"block": max(told)}),
        ),
        "a proposer's block with no roots": (
            "roles",
            ok("commit", "roots", is_sole_of_proposer),
            lambda e: e["q"].pop("roots"),
        ),
        "a proposer's block with no size": (
            "roles",
            ok("commit", "roots", is_sole_of_proposer),
            lambda e: e["q"]["roots"].update(notes=e["q"]["roots"]["notes"]["root"]),
        ),
        "a block with other roots than were named": (
            "roots",
            ok("commit", "roots", is_sole_of_proposer),
            lambda e: e["q"]["roots"]["notes"].update(size=1),
        ),
        "a commit by a proposer": (
            "roles",
            ok("commit", "roots", is_sole_of_proposer),
            lambda e: e.update(client="proposer1"),
        ),
        "a committer's proposal refused for lack of roots": (
            "errors",
            lambda e: (
                e["q"].keys() == {"op", "proposal"}
                and e["a"].get("error") == "stale_base"
                and not by_proposer(sorter.proposals[e["q"]["proposal"]])
            ),
            lambda e: e.update(a={"error": "invalid_argument"}),
        ),
        "a future block called pruned": (
            "window",
            lambda e: (
                e["q"]["op"] == "header"
                and e["a"].get("error") == "block_not_found"
                and all(e["got"] < x["sent"] for x in run.get("losts", ()))
            ),
            lambda e: e.update(a={"error": "block_pruned"}),
        ),
        "a final block dropped": (
            "finality",
            ok("finalize"),
            lambda e: e["q"].update(block=dropped),
        ),
    }

    def in_stop(e):
        return any(
            x["sent"] < e["sent"] and e["got"] < min(x["got"], x["sent"] + 3)
            for x in run.get("stops", ())
        )

    def by_slots(e):
        return e["client"].startswith(("slotter", "validator"))

    newer = {
        "a put of zero that passes": (
            "fork_order",
            ok("write", test=lambda e: e["a"].get("puts_of_zero")),
            lambda e: e["a"]["puts_of_zero"].__setitem__(0, None),
        ),
        "a fork that fails in a safe stop": (
            "safe_stop",
            ok("roots", "fork", in_stop),
            lambda e: e.update(a={"error": "unavailable"}),
        ),
        "a high sibling on a fork": (
            "paths",
            ok("path", "fork", lambda e: by_slots(e) and run["hash"] != "poseidon2"),
            lambda e: e["a"]["path"].__setitem__(9, flip(e["a"]["path"][9])),
        ),
        "a root of one fork alone": (
            "roots",
            ok("roots", "fork", lambda e: by_slots(e) and run["hash"] != "poseidon2"),
            lambda e: e["a"]["trees"]["public_data"].update(root=hx(5)),
        ),
    }
    corruptions.update({name: x for name, x in newer.items() if any(map(x[1], events))})
    missed, corruptions = (
        [],
        {name: x for name, x in corruptions.items() if re.search(pattern, name)},
    )
    for name, (promises, fits, corrupt) in corruptions.items():
        places = [n for n, e in enumerate(events) if fits(e)]
        caught = set()
        for n in random.Random(0).sample(
            places, min(3 if "write" in name else 1, len(places))
        ):  # A write may be reverted unread.
            copy = [dict(e) for e in events]
            copy[n] = json.loads(json.dumps({**events[n], "corrupted": True}))
            corrupt(copy[n])
            if caught := {
                promise
                for promise, _ in set(Checker(folder, copy, run, 0).check().violations) - known
            }:
                break
        print(
            f"  corrupted with {name}: {verdict(caught) if places else 'NO PLACE FOR IT'}",
            flush=True,
        )
        if not caught & set(promises.split()):
            missed.append(name)
    last = str(max(map(int, run.get("chains") or [0])))

    def other(r, **changed):
        return {"servers": [9], "header": {**r["chains"][last][0]["header"], **changed}}

    of_chains = (
        {
            "one server with another header": lambda r: r["chains"][last].append(
                other(r, metadata="ff")
            ),
            "all servers with another parent": lambda r: r["chains"].update(
                {last: [other(r, parent=int(last))]}
            ),
            "all servers with another size": lambda r: r["chains"][last][0]["header"]["trees"][
                "notes"
            ].update(size=1 << 30),
            "a block that nobody committed": lambda r: r["chains"].update(
                {str(int(last) + 1): [other(r)]}
            ),
            "a server that lacks the last block": lambda r: r["ends"][0]["numbers"].pop(),
            "a server that missed a rewind": lambda r: r["ends"][0]["canonical"].append(dropped),
        }
        if run.get("ends")
        else {}
    )
    if any(number >> 32 for number in told):
        of_chains["a leap with no command"] = lambda r: r.update(losts=[])
    of_chains["a command with no leap"] = lambda r: r.update(
        losts=[
            {"sent": r["faults"][0]["began"], "got": r["faults"][0]["ended"], "ok": True},
            *r.get("losts", ()),
        ]
    )
    if run.get("removals"):
        of_chains["a removed server's key that works"] = lambda r: r["removals"][0][
            "admitted_by"
        ].append(1)
    if run.get("stops"):
        of_chains["a stop that takes too long"] = lambda r: r["stops"][0].update(
            sent=r["stops"][0]["sent"] - 60
        )
    of_chains = {name: x for name, x in of_chains.items() if re.search(pattern, name)}
    for name, corrupt in of_chains.items():
        corrupt(copy := json.loads(json.dumps(run)))
        caught = {
            promise
            for promise, _ in set(
                Checker(folder, [dict(e) for e in events], copy, 0).check().violations
            )
            - known
        }
        print(
            f"  corrupted with {name}: {verdict(caught)}",
            flush=True,
        )
        if (
            "safe_stop"
            if "stop" in name
            else "leaps"
            if "leap" in name
            else "revocation"
            if "key" in name
            else "saved"
        ) not in caught:
            missed.append(name)
    return len(corruptions) + len(of_chains), missed
