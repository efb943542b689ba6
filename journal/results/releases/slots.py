#!/usr/bin/env python3
"""Times the slot of any release, with its own generator and a new cluster for each load.

    slots.py PROGRAM LOAD... [leaves=N] [KEY=VALUE of the workload...]

It prints one line for each load, and goes on after one that fails. The baseline, 9277b72, has no
holders, no transfers and no time for the quorum, so it runs only `whole` and `parts`."""

import json
import signal
import subprocess
import sys
import tempfile
import time

DEFAULT, TRANSFERS = "key_skew=0.8", "execution=transfers key_skew=1"
LOADS = {
    "spread": ("--voters 5 --holders 24", f"slots=6 {DEFAULT}"),
    "spread-transfers": ("--voters 5 --holders 24 --followers 7", f"slots=8 {TRANSFERS}"),
    "whole": ("--voters 5", f"slots=3 {DEFAULT}"),
    "whole-transfers": ("--voters 5", f"slots=4 {TRANSFERS}"),
    "parts": ("--voters 3 --parts 3", f"slots=3 {DEFAULT}"),
}
COMMON = "pace=flat hold_share=0 history_depth=2 finalize_lag=2"

program, *words = sys.argv[1:]
overrides = dict(word.split("=") for word in words if "=" in word)
leaves = overrides.pop("leaves", "8000000")


def forkwood(*arguments, check=True):
    return subprocess.run([program, *arguments], check=check, capture_output=True, text=True)


def figures(report):
    def p50(name):
        return round(report[f"{name}_ms"]["p50"])

    quorum = round(report["steps"]["quorum_ms"]) if "steps" in report else "-"
    each = " ".join(f"{row['slot_ms'] / 1e3:.1f}" for row in report["per_slot"])
    return (
        f"p50 {p50('slot')}, worst {report['slot_ms']['max']:.0f}, build {p50('build')}, "
        f"validate {p50('validate')}, mean quorum {quorum}, commit {p50('commit')} ms; "
        f"CPU {report['server_cpu_s_per_slot']:.1f} s, "
        f"sent {report['server_bytes_sent_per_slot'] / 1e6:.0f} MB, wrong {report['wrong']}, "
        f"unfinished {report.get('unfinished_slots', '-')}; slots {each}"
    )


def complaint(done):
    return f"EXIT {done.returncode}: {' '.join(done.stderr.split())[-160:]}"


def measure(layout, settings):
    """The load's line, and whether the generator was content."""
    options = ["--yes"] if "--yes" in forkwood("bench", "--help").stdout else []
    workload = dict(word.split("=") for word in f"{COMMON} {settings}".split()) | overrides
    options += [f"--set={key}={value}" for key, value in workload.items()]
    with tempfile.TemporaryDirectory() as home:
        try:
            size = ["--leaves", leaves, "--history-blocks", "4"]
            forkwood("cluster", "up", "--dir", home, *size, *layout.split())
            options += ["--cluster", f"{home}/client.toml"]
            done = forkwood("bench", "--json", "--fill-window", *options, check=False)
        except subprocess.CalledProcessError as failure:
            return complaint(failure), False
        finally:
            forkwood("cluster", "down", "--dir", home, check=False)
    parts = [figures(json.loads(done.stdout))] if done.stdout.strip() else []
    parts += [complaint(done)] if done.returncode else []
    return "; ".join(parts), done.returncode == 0


signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped before the end"))
failures = 0
for name, load in [(word, LOADS[word]) for word in words if "=" not in word]:
    began = time.monotonic()
    line, is_sound = measure(*load)
    print(f"{name} ({time.monotonic() - began:.0f} s): {line}", flush=True)
    failures += not is_sound
sys.exit(int(failures > 0))
