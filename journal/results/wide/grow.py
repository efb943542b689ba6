#!/usr/bin/env python3
"""On the clock, a state outgrows twelve small holders, gets three more, and then moves to three
large ones."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CORES, HOST, PORTS, Clocked, Cluster, fw, now


def room(c):
    s = c.status()
    return (
        f"days {s.get('days_of_room')}, width {s['width']}, {s['extents']}, "
        f"{len(s['warnings'])} warnings"
    )


c = Cluster(
    holders=12,
    copies=3,
    leaves=2_000_000,
    level=15,
    history=8,
    cores_of={i: CORES for i in range(40)},
)


def limit(i, disk):
    text = re.sub(r"(?m)^(disk_bytes = .*|monitor = .*)\n", "", c.config(i).read_text())
    c.config(i).write_text(text.replace("[holder]\n", f"[holder]\ndisk_bytes = {disk}\n"))


c.kill(c.holders)
for i in c.holders:
    limit(i, 92_000_000)
    c.start(i)


def add(disk):
    for zone in 1, 2, 3:
        i = max(c.address) + 1
        c.address[i] = f"{HOST}:{next(PORTS)}"
        fw("issue", "server", c.address[i], "--holder", "--zone", zone, "--dir", c.dir)
        limit(i, disk)
        c.start(i)


time.sleep(6)
run = Clocked(
    c, 2000, 60, builders=2, validators=10, txs_per_block=2000, execution="transfers", key_skew=0
)
for slot in 6, 12:
    run.sleep_until(slot)
    print(slot, room(c), flush=True)
add(92_000_000)
run.sleep_until(20)
print("three more:", room(c), flush=True)
small = sorted(i for i in c.running if i > 3)
add(10**9)
run.sleep_until(24)
print("three large:", room(c), flush=True)


def remove(i):
    done = fw("admin", "remove", i, "--cluster", c.client, "--yes", check=False)
    if done.returncode:
        print(i, done.stderr[-300:])
    else:
        c.kill([i])


with ThreadPoolExecutor(20) as pool:
    list(pool.map(remove, small))
print(f"removed by slot {(now() - run.zero) / run.period:.0f}:", room(c), flush=True)
print(
    fw("status", "--cluster", c.client).stdout,
    {k: v for k, v in c.metrics(c.leader()).items() if "room" in k},
)
report = run.end()
print({k: report.get(k) for k in ("rc", "wrong", "missed_slots", "slot_ms")}, c.died())
print(" ".join(re.search(r": (\d+) ms", line)[1] for _, line in sorted(run.seen.items())))
