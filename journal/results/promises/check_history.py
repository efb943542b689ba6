#!/usr/bin/env python3
"""Records what a cluster's clients send and get under faults, and checks it against the guarantees.

    FORKWOOD=path/to/forkwood check_history.py --seed 1 --layouts holders,change5 --seconds 60
    check_history.py --layouts slots --hash sha256 --next-program path/to/next --faults links,stops
    check_history.py --check DIR [--self-test]    # a kept record again; corrupt it on purpose

It shares no code with `forkwood chaos`, and needs Linux, Python 3.11 and Forkwood's Python client.
Faults of the network come from its own proxies. The last line has the counts.
Exit 0: all holds. 1: a violation, and the record is kept. 2: the run failed or proved too little.

The seed fixes the writes and the faults, not the scheduling. Even seeds shorten leases, pins and
the kept log, so that servers are passed over and must copy the state. If the seed leaves 2 or 3
when divided by 4, the window changes too.

In the `change` layouts each fault is named CHANGE+CUT: an operator's command, and what cuts it
short. In `large` and the `slots` layouts, builders publish blocks that validators repeat on every
server. Every run ends by comparing all servers' chains, and a restored backup.
"""

import argparse
import fnmatch
import json
import os
import shutil
import signal
import sys
import tempfile
import traceback
from collections import Counter
from contextlib import suppress
from itertools import islice
from pathlib import Path

from changes import DOUBLES, Changes
from checker import Checker, load_record, pauses
from common import (
    LAYOUTS,
    VOTER_RANGE,
)
from faults import Faults
from recording import cards_for, record
from self_test import self_test


def can_run(layout, args):
    if not cards_for(layout, args.faults, bool(args.next_program)):
        print(f"== {layout} is skipped: it has none of these faults", flush=True)
    else:
        return True


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds",
        type=float,
        default=60,
        help="of faults, for each layout; all kinds take about 220",
    )
    parser.add_argument(
        "--layout",
        choices=LAYOUTS,
        action="append",
        help="default: those with fixed voters, one after another",
    )
    parser.add_argument(
        "--layouts",
        dest="layout",
        action="extend",
        type=lambda text: list(LAYOUTS) if text == "all" else text.split(","),
        metavar="A,B",
        help="several at once, or all",
    )
    parser.add_argument(
        "--faults",
        type=lambda text: text.split(","),
        help=f"some of {', '.join(Faults.KINDS)}. Groups: links, stops, slots, versions, "
        "holders, mirrors. For the change layouts, CHANGE+CUT, where "
        f"* matches any text. Changes: {', '.join(Changes.CHANGES)}. Cuts: "
        f"{', '.join(Changes.CUTS)}",
    )
    parser.add_argument(
        "--hash",
        default="poseidon2",
        choices=["poseidon2", "sha256", "blake3", "keccak256"],
        help="with a byte hash, every root and path is hashed",
    )
    parser.add_argument(
        "--next-program",
        type=os.path.abspath,
        help="each start takes this or FORKWOOD, until the version is raised half way",
    )
    parser.add_argument("--stop-timeout-ms", type=int, default=25000)
    parser.add_argument("--most-load", type=int, help="clients slow down above this load")
    parser.add_argument("--history-blocks", type=int, default=8)
    parser.add_argument(
        "--dir", type=Path, help="where records go; default: the temporary directory"
    )
    parser.add_argument("--keep", action="store_true", help="keep records that pass too")
    parser.add_argument(
        "--check", type=Path, metavar="DIR", help="check a kept record, and run nothing"
    )
    parser.add_argument(
        "--self-test",
        nargs="?",
        const=".",
        metavar="PATTERN",
        help="also corrupt each record in many ways, and fail unless each is reported",
    )
    args = parser.parse_args()
    os.environ["FORKWOOD_KEEP_GOING"] = "1"
    if not args.check and not shutil.which(os.environ.get("FORKWOOD", "")):
        parser.error("FORKWOOD must name the binary")
    groups = {
        name[3:].lower(): getattr(Faults, name) for name in dir(Faults) if name.startswith("OF_")
    }
    args.faults = args.faults and [
        kind for name in args.faults for kind in groups.get(name, [name])
    ]
    if unknown := {
        name
        for name in args.faults or ()
        if name not in sum(groups.values(), Faults.KINDS)
        and not fnmatch.filter(Changes.DECK + DOUBLES, name)
    }:
        parser.error(f"no such faults: {unknown}")
    if unknown := set(args.layout or ()) - set(LAYOUTS):
        parser.error(f"no such layouts: {unknown}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    total, broken = Counter(), False
    layouts = (
        [None]
        if args.check
        else [
            name
            for name in args.layout or [name for name in LAYOUTS if name not in VOTER_RANGE]
            if can_run(name, args)
        ]
    )
    broken |= not layouts
    for layout in layouts:
        folder = (
            args.check
            or Path(
                tempfile.mkdtemp(prefix=f"history-{layout}-{args.seed}-", dir=args.dir)
            ).resolve()
        )
        try:
            if layout:
                record(folder, layout, args)
            events, run = load_record(folder)
            checker = Checker(folder, [dict(e) for e in events], run, 600).check()
        except Exception:
            traceback.print_exc(file=sys.stdout)
            print(f"the run itself failed; see {folder}")
            broken = True
            with suppress(OSError):  # What was found before that still counts.
                for promise, text in json.loads((folder / "run.json").read_text())["problems"]:
                    print(f"  VIOLATION {promise}: {text}")
                    total["violations"] += 1
            continue
        counts = checker.counts
        counts.update(faults=len(run["faults"]), violations=len(checker.violations))
        print(f"== {run['layout']}, seed {run['seed']}")
        for kind, pause, held, ready in pauses(events, run):
            print(
                f"  fault {kind:30} lasted {held:5.1f} s   no commit for {pause:5.2f} s   "
                f"all ready {ready:5.2f} s after its end"
            )
        for fault in run["faults"][-1:] if checker.violations else ():
            print("".join(f"    {line}\n" for line in fault.get("story", ())), end="")
        print(
            "  refusals:",
            ", ".join(
                f"{name[8:]} {n}"
                for name, n in sorted(counts.items())
                if name.startswith("answers.") and not name.endswith(".ok")
            ),
        )
        print(
            "  excused:",
            ", ".join(
                f"{name[8:]} {n}"
                for name, n in sorted(counts.items())
                if name.startswith("excused.") and n
            ),
        )
        print(
            "  ok:",
            ", ".join(
                f"{name[8:-3]} {n}"
                for name, n in sorted(counts.items())
                if name.startswith("answers.") and name.endswith(".ok")
            ),
        )
        print(
            "  counts:", ", ".join(f"{name} {n}" for name, n in counts.items() if "." not in name)
        )
        print(
            "  servers, since their last start:",
            ", ".join(
                f"{name} {n}"
                for name, n in run.get("counters", {}).items()
                if name.startswith(("published", "blocks", "digests")) and not name.endswith(".us")
            ),
        )
        counts["raises"] = sum(fault["kind"] == "finish_upgrade" for fault in run["faults"])
        broke = Counter(promise for promise, _ in checker.violations)
        for promise in broke:  # One lost block brings thousands, which must not hide another kind.
            for text in islice(
                (text for p, text in checker.violations if p == promise), max(4, 20 // len(broke))
            ):
                print(f"  VIOLATION {promise}: {text}")
        if broke:
            print("  violations:", ", ".join(f"{promise} {n}" for promise, n in broke.items()))
        thin = [
            name
            for name in ("blocks", "compared", "pruned", "pinned_answers", "leaves_hashed")
            + ("chains",) * ("ends" in run)
            + ("large_blocks",) * (run["layout"] == "large")
            if not counts[name]
        ] + ["folding"] * (not any(run["folded"].values()))
        if thin and not checker.violations:
            print(f"  the run proves too little: it had no {', '.join(thin)}")
            broken = True
        if args.self_test:
            tried, missed = self_test(folder, events, run, set(checker.violations), args.self_test)
            counts.update(corruptions=tried, corruptions_caught=tried - len(missed))
            broken |= bool(missed)
        total.update(counts)
        if checker.violations or args.keep or args.check:
            print(f"  the record is in {folder}", flush=True)
        else:
            shutil.rmtree(folder)
    names = [
        "faults",
        "answers",
        "compared",
        "ordered",
        "blocks",
        "rewinds",
        "forks",
        "forks_lost",
        "pinned_answers",
        "paths_hashed",
        "chain_headers",
        "proposals",
        "proposal_blocks",
        "secrets_asked_for",
        "events",
        "verdicts",
        "calm_answers",
        "archive_answers",
        "leaps",
        "proposers_blocks",
        "refused_for_roots",
        "removals",
        "exact_roots",
        "exact_paths",
        "large_blocks",
        "safe_stops",
        "answers_in_stops",
        "puts_of_zero",
        "raises",
    ] + ["corruptions", "corruptions_caught"] * bool(args.self_test)
    print(" ".join(f"{name}={total[name]}" for name in [*names, "violations"]))
    return 1 if total["violations"] else 2 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
