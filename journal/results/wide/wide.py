#!/usr/bin/env python3
"""The holders' CPU for a block of transfers, against the width: wide.py [WIDTH...]

Three voters, one copy of 4 million leaves, one builder and 13 validators. What the holders use when
idle is subtracted. The last line has the ratios of the last width to the first."""

import sys
import time

from rig import Cluster, now

SLOTS, cost = 8, {}
for width in map(int, sys.argv[1:] or [13, 130]):
    c = Cluster(holders=width, copies=1, leaves=4_000_000)

    def snapshot(c=c):
        cpu = dict(t=now(), servers=sum(map(c.cpu, c.servers)), holders=sum(map(c.cpu, c.holders)))
        wire = c.wire()
        return cpu | {key: sum(wire[i][key] for i in c.holders) for key in wire[1]}

    time.sleep(2)
    a = snapshot()
    time.sleep(2)
    b = snapshot()
    idle = {key: (b[key] - a[key]) / (b["t"] - a["t"]) for key in a}
    print(
        f"width {width}: idle cores: fork servers {idle['servers']:.2f}, holders "
        f"{idle['holders']:.2f}"
    )
    for txs in 2000, 8000:
        report, a, b = c.measured(
            snapshot,
            pace="flat",
            builders=1,
            validators=13,
            txs_per_block=txs,
            slots=SLOTS,
            execution="transfers",
            key_skew=1,
        )
        if report["rc"]:
            sys.exit(report["progress"][-3:])
        per = {key: (b[key] - a[key] - idle[key] * (b["t"] - a["t"])) / SLOTS for key in a}
        cost.setdefault(txs, []).append(per["holders"])
        print(
            f"  {txs}: segments {per['data_segs_in']:.0f}, MB to holders "
            f"{per['bytes_received'] / 1e6:.1f}, CPU ms of fork servers {per['servers'] * 1e3:.0f}"
            f" and holders {per['holders'] * 1e3:.0f}, slot {report['slot_ms']['p50']:.0f} ms, "
            f"wrong {report['wrong']}",
            flush=True,
        )
    c.close()
print("ratios", *(f"{txs}: {it[-1] / it[0]:.2f}" for txs, it in cost.items()))
