"""A leader whose disk hangs stays in office, and keeps every entry that it cannot write in memory,
past `memory_bytes`.

A builder commits blocks of 3.8 MB on a sound voter. Only a count of 1,024 entries ends the
growth. `control` lets the third voter's disk hang in place of the leader's.
"""

import os
import re
from pathlib import Path

from bed import CONTROL, CREATE, RENAME, SLOW, SYNC, WRITE, Disk, main, say, status
from wire import Fork, fields, pb, stub


def test(c):
    disks = {i: Disk(c, i) for i in c.ids}
    leader = c.leader()
    sound, third = [i for i in c.ids if i != leader]
    sick, server, notes = third if CONTROL else leader, stub(c, sound), fields(120_000)

    def resident():
        return (
            int(
                re.search(
                    r"RssAnon:\s+(\d+)", Path(f"/proc/{c.running[sick].pid}/status").read_text()
                )[1]
            )
            >> 10
        )

    disks[sick].set(WRITE | SYNC | CREATE | RENAME, f"{c.data(sick)}/*", SLOW, 600_000)
    for n in range(1, 321):
        fork = Fork(server)
        fork.write(0, notes)
        block = fork.commit().block
        fork.close()
        assert block.number == n
        # The state stays small.
        server.Rewind(pb.RewindRequest(attempt=os.urandom(16), to=0, **{"from": n}))
        if n % 40 == 0:
            say(f"block {n}: server {sick} holds {resident()} MiB; server {c.leader()} leads")
        if resident() > 1150:
            break
    print(status(c))
    return (
        resident() > 1024
        and f"server {sick} holds {resident()} MiB with a `memory_bytes` of 1,024 MiB"
    )


main(test, 3, history=4)
