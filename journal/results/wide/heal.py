#!/usr/bin/env python3
"""What one holder spends to take a whole copy, against its number of extents: heal.py LEVEL
EXTENTS..."""

import re
import sys
import time
from pathlib import Path

from rig import CORES, HOST, PORTS, Cluster, fw, now, until

level = int(sys.argv[1])
for extents in map(int, sys.argv[2:]):
    c = Cluster(
        voters=1,
        holders=1,
        copies=1,
        leaves=extents << level,
        level=level,
        cores_of={2: CORES, 3: CORES},
    )
    c.address[3] = f"{HOST}:{next(PORTS)}"
    fw("issue", "server", c.address[3], "--holder", "--zone", 2, "--new-zone", "--dir", c.dir)
    c.config(3).write_text(re.sub(r"(?m)^monitor = .*\n", "", c.config(3).read_text()))
    c.start(3)
    until(lambda c=c: len(c.status()["servers"]) == 3, 30)

    def io(c=c):
        return int(re.search(r"wchar: (\d+)", Path(f"/proc/{c.running[3].pid}/io").read_text())[1])

    began, cpu, written = now(), c.cpu(3), io()
    fw("admin", "set", "copies=2", "--cluster", c.client)
    time.sleep(2)

    def healed(c=c):
        time.sleep(0.3)
        counts = c.status()["extents"]
        return counts["short"] == counts["moving"] == 0

    ended = until(healed, 900)
    size = c.status()["copy_bytes"]
    print(
        f"{extents} extents, {size / 1e6:.0f} MB: {now() - began:.1f} s, the taker's CPU "
        f"{c.cpu(3) - cpu:.1f} s, written {(io() - written) / 1e6:.0f} MB",
        "" if ended else "NOT ENDED",
        flush=True,
    )
    c.close()
