"""After one slow save of a vote, a voter does not campaign for four times as long, although its
disk is well again.

The leader is killed, and one sync of the log stalls for 8 s on both other voters, as when their
storage pauses. `control` has the same stall just before the kill, when the sync is not a
vote's. The first election may get through, so it tries four times.
"""

import time

from bed import CONTROL, SLOW, SYNC, Disk, commit, main, on, say, timed, until

STALL_S = 8


def test(c):
    disks = {i: Disk(c, i) for i in c.ids}
    for _ in range(1 if CONTROL else 4):
        leader = c.leader()
        others = [i for i in c.ids if i != leader]
        client = on(c, leader)
        assert "error" not in commit(client, notes=["0x1"])
        time.sleep(1)
        for i in others:
            disks[i].set(SYNC, "*/raft/log/*", SLOW, STALL_S * 1000, times=1)
        if CONTROL:
            assert "error" not in commit(client, notes=["0x1"])
            time.sleep(1)
        c.kill(leader)
        out, _ = timed(
            until,
            70,
            lambda others=others: any(
                c.metric(i, "is_leader") and c.get(i, "/ready") is not None for i in others
            ),
            0.2,
        )
        say(f"a leader is ready {out} s after the kill")
        if out > 2 * STALL_S + 10:
            return f"no leader for {out} s, after one sync of {STALL_S} s on each voter"
        disks[leader].start()
        assert not c.await_ready()


main(test, 3)
