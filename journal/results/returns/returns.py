#!/usr/bin/env python3
"""A third of a cluster is away for 20 s, and returns in mid-slot. What does that add to a slot?

    unshare -rn returns.py PROGRAM freeze|kill|term [mbit=N] [period=MS] [KEY=VALUE of the
    workload...]

It needs a network namespace of its own, in which each server's replies get a link of `mbit`. With
30 cores
or more, each server has its own."""

import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

program, fault = os.path.abspath(sys.argv[1]), sys.argv[2]
load = dict(
    builders=1,
    validators=24,
    txs_per_block=4000,
    hold_share=0,
    history_depth=2,
    finalize_lag=2,
    mbit=400,
    period=3000,
)
load |= dict(word.split("=") for word in sys.argv[3:])
mbit, period, AWAY = int(load.pop("mbit")), int(load.pop("period")) / 1e3, 20
voters, followers, holders = range(1, 6), range(6, 10), range(10, 16)
ids, cores, now = [*voters, *followers, *holders], sorted(os.sched_getaffinity(0)), time.monotonic
home, running = Path(tempfile.mkdtemp()), {}


def config(i):
    return home / f"c/node-{i}/server.toml"


def addresses(some):
    return ",".join(f"127.0.0.1:{7000 + i}" for i in some)


def run(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True)


def pinned(first, count):
    return [
        "taskset",
        "-c",
        ",".join(map(str, cores[first : first + count] if len(cores) >= 30 else cores)),
    ]


def start(i):
    own = pinned(8 + i, 1) if i in holders else pinned(2 * i - 2, 2)
    running[i] = subprocess.Popen(
        [*own, program, "serve", "--config", config(i)], stderr=open(home / f"{i}.log", "a")
    )


def gauge(i, name):
    try:
        page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{8000 + i}/metrics", timeout=2
        )
        return float(re.search(rf"(?m)^forkwood_{name} (\S+)$", page.read().decode())[1])
    except (OSError, TypeError):
        return 0


def until(holds, seconds=60):
    began = now()
    while not holds() and now() - began < seconds:
        time.sleep(0.05)
    return round(now() - began, 1)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    run("ip", "link", "set", "lo", "up", "mtu", 9000)
    run(
        program,
        "init",
        "--dir",
        home / "c",
        "--voters",
        addresses(voters),
        "--followers",
        addresses(followers),
        "--holders",
        addresses(holders),
        "--copies",
        3,
        "--extent-level",
        16,
        "--leaves",
        1_000_000,
    )
    for i in ids:
        text = re.sub(
            r"(?m)^(monitor = .*|\[limits\]|memory_bytes = .*)\n", "", config(i).read_text()
        )
        config(i).write_text(
            f'monitor = "127.0.0.1:{8000 + i}"\n{text}\n[limits]\nmemory_bytes = '
            f"{(1 if i in holders else 2) << 30}\n"
        )
    list(
        ThreadPoolExecutor(len(cores)).map(
            lambda i: run(program, "found", "--config", config(i), "--history-blocks", 16), ids
        )
    )
    run(*"tc qdisc add dev lo root handle 1: htb".split())
    for i in ids:
        run(
            *f"tc class add dev lo parent 1: classid 1:{i} htb rate {mbit}mbit burst 64k "
            f"quantum 60000".split()
        )
        run(
            *f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {7000 + i} 0xffff "
            f"flowid 1:{i}".split()
        )
        start(i)
    until(lambda: all(gauge(i, "ready") for i in ids))

    back = 2 + int(-(-AWAY // period))
    sets = [
        f"--set={key}={value}"
        for key, value in (load | dict(slots=back + 6, slot_period_ms=int(period * 1e3))).items()
    ]
    bench = running[0] = subprocess.Popen(
        [
            *pinned(24, 8),
            program,
            "bench",
            "--cluster",
            home / "c/client.toml",
            "--yes",
            "--json",
            *sets,
        ],
        stdout=open(home / "report", "w"),
        stderr=subprocess.PIPE,
        text=True,
    )
    last = next(line for line in bench.stderr if line.startswith("warm-up 3/3"))
    took = int(re.search(r": (\d+) ms", last)[1]) / 1e3
    returns_at = now() + (1 + back) * period - took + min(took, period) / 2
    threading.Thread(target=bench.stderr.read, daemon=True).start()
    leader = next(i for i in voters if gauge(i, "is_leader"))
    zone = [i for i in voters if i != leader][:2] + [7, 10, 13]
    time.sleep(max(0, returns_at - AWAY - now()))
    for i in zone:
        running[i].send_signal(
            dict(freeze=signal.SIGSTOP, kill=signal.SIGKILL, term=signal.SIGTERM)[fault]
        )
    time.sleep(returns_at - now())
    tip = gauge(leader, "tip_block")
    for i in zone:
        running[i].send_signal(signal.SIGCONT) if fault == "freeze" else (
            running[i].wait(),
            start(i),
        )

    def serves(i):
        return until(lambda: gauge(i, "ready") and (i in holders or gauge(i, "tip_block") >= tip))

    serving = list(ThreadPoolExecutor(5).map(serves, zone))
    bench.wait()
    report = json.loads((home / "report").read_text())
    times = [row["slot_ms"] / 1e3 for row in report["per_slot"]]
    usual = statistics.median(times[:2] + times[-1:])
    print("slots:", *(f"{'| ' * (at == back)}{it:.1f}" for at, it in enumerate(times)))
    print("commits, ms:", *(round(row["commit_ms"] or 0) for row in report["per_slot"][back:]))
    print(
        f"wrong {report['wrong']}, missed {report['missed_slots']}, forks lost "
        f"{report['forks_lost']}, serving after {serving} s"
    )
    print(f"usual {usual:.2f} s; the return added {max(times[back:]) - usual:.2f} s")
finally:
    for child in running.values():
        child.kill(), child.wait()
    shutil.rmtree(home)
