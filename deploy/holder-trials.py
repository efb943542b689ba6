#!/usr/bin/env python3
"""Measures a spread base as processes on this machine, and prints one JSON object.

FORKWOOD names the program. Further arguments go to `forkwood bench`, such as --set builders=4.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get("FORKWOOD", "forkwood")
WINDOW = 8
SHORT_WINDOW = "hold_share=0 history_depth=4 finalize_lag=4"
Report = dict[str, Any]


class Cluster:
    def __init__(self, home: Path, bench_options: list[str]) -> None:
        self.dir = home / "c"
        self.bench_options = bench_options

    def start(self, *words: str) -> subprocess.Popen[bytes]:
        is_local = words[0] == "cluster"
        place = f"--dir={self.dir}" if is_local else f"--cluster={self.dir}/client.toml"
        return subprocess.Popen([PROGRAM, *words, place], stdout=subprocess.PIPE)

    def run(self, line: str) -> bytes:
        return finish(self.start(*line.split()))

    def up(self, options: str) -> None:
        self.run(f"cluster up --voters 5 --history-blocks {WINDOW} {options}")

    def bench(self, settings: str) -> subprocess.Popen[bytes]:
        sets = [f"--set={setting}" for setting in f"{SHORT_WINDOW} {settings}".split()]
        return self.start("bench", "--yes", "--json", *sets, *self.bench_options)

    def status(self) -> Report:
        return dict(json.loads(self.run("status --json")))

    def until(self, holds: Callable[[Report], bool]) -> Report:
        while not holds(status := self.status()):
            time.sleep(0.2)
        return status

    def until_block(self, block: int) -> Report:
        return self.until(lambda it: it["servers"][0].get("tip", 0) >= block)


def finish(process: subprocess.Popen[bytes]) -> bytes:
    output = process.communicate()[0]
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return output


def slots(bench: subprocess.Popen[bytes]) -> Report:
    report = json.loads(finish(bench))
    keys = ["slot_ms", "missed_slots", "wrong", "leaves_stored", "server_cpu_s_per_slot"]
    return {key: report[key] for key in keys}


def holders(status: Report) -> list[Report]:
    return [row for row in status["servers"] if row.get("role") == "holder" and row["reachable"]]


def is_settled(status: Report) -> bool:
    extents = status["extents"]
    return bool(status["floor"]["quorum"]) and not extents["short"] + extents["moving"]


def slices(cluster: Cluster, count: int) -> Report:
    """The bytes that a holder receives for a block. A zone is down meanwhile, and catches up."""
    cluster.up(f"--holders {count} --leaves 8000000 --extent-level 16")
    pids = [row["pid"] for row in holders(cluster.status()) if row["zone"] == "3"]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    finish(cluster.bench("pace=flat slots=29 builders=1 validators=4"))
    cluster.run("cluster up")
    blocks = cluster.until(lambda it: it["floor"]["drop_to"] >= 24)["floor"]["fold_to"]
    time.sleep(2)
    late = [row["bytes_received"] for row in holders(cluster.status()) if row["zone"] == "3"]
    return {"mean_bytes": sum(late) // len(late) // blocks, "most_bytes": max(late) // blocks}


def crowd(cluster: Cluster, count: int) -> Report:
    """Many holders with a small state: the start, the idle CPU, `status`, and some slots."""
    began = time.monotonic()
    cluster.up(f"--holders {count} --leaves 2000000")
    start_s = time.monotonic() - began
    time.sleep(10)
    began, before = time.monotonic(), cluster.status()
    status_s = time.monotonic() - began
    time.sleep(20 - status_s)
    cpu_s = [sum(row["cpu_s"] for row in it["servers"]) for it in (before, cluster.status())]
    figures = {"start_s": start_s, "status_s": status_s, "idle_cores": (cpu_s[1] - cpu_s[0]) / 20}
    return figures | slots(cluster.bench("slots=5 execution=transfers"))


def loss(cluster: Cluster, count: int) -> Report:
    """A holder is destroyed under load, and a spare takes its extents."""
    cluster.up(f"--holders {count} --leaves 30000000")
    cluster.run("cluster add --holder --zone 1")
    cluster.run("admin set dead_after_ms=5000")
    bench = cluster.bench("slots=22")
    victim = holders(cluster.until_block(WINDOW + 2))[0]
    os.kill(victim["pid"], signal.SIGKILL)
    shutil.rmtree(cluster.dir / f"node-{victim['id']}")
    cluster.until(lambda it: holders(it)[-1]["extents"] > 0)
    began = time.monotonic()
    taker = holders(cluster.until(is_settled))[-1]
    figures = {"healing_s": time.monotonic() - began, "taker_cpu_s": taker["cpu_s"]}
    return figures | {"bytes": victim["disk_bytes"], "extents": victim["extents"]} | slots(bench)


def growth(cluster: Cluster, count: int) -> Report:
    """A whole base grows tenfold under load. Holders with small disks are all that is added."""
    cluster.up("--leaves 150000 --extent-level 15")
    bench = cluster.bench("slots=36")
    for added in range(count):
        cluster.until_block(added // 3 * 5 + 1)
        cluster.run("cluster add --holder")
        if added == 0:
            # Later holders take after this config.
            config = cluster.dir / "node-6/server.toml"
            limited = f"[holder]\ndisk_bytes = {900_000_000 // count}"
            config.write_text(config.read_text().replace("[holder]", limited))
    figures = slots(bench)
    return figures | {"width": cluster.until(is_settled)["width"]}


def main() -> None:
    trials = {trial.__name__: trial for trial in (slices, crowd, loss, growth)}
    listed = "\n".join(f"{name}: {trial.__doc__}" for name, trial in trials.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=listed, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trial", choices=trials)
    parser.add_argument("holders", type=int)
    arguments, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as home:
        cluster = Cluster(Path(home), bench_options)
        try:
            print(json.dumps(trials[arguments.trial](cluster, arguments.holders)))
        finally:
            cluster.run("cluster down")


if __name__ == "__main__":
    main()
