"""Removing the leader never finishes while a builder keeps the other voters behind: it lacks the
hold of `admin hand-over`.

The other voters need 10 ms for each write under layers/. `control` stops the builder once the
command is given.
"""

import subprocess
import threading
import time

from bed import CONTROL, SLOW, WRITE, Disk, admin, commit, main, on, say, status, timed, until


def test(c):
    disks = {i: Disk(c, i) for i in c.ids}
    leader = c.leader()
    slow, builder, operator, stop = (
        [i for i in c.ids if i != leader],
        on(c, leader),
        c.client_config("operator"),
        [],
    )
    for i in slow:
        disks[i].set(WRITE, "*/layers/*", SLOW, 10)

    def lag():
        return [int(c.metric(leader, "tip_block") - c.metric(i, "tip_block")) for i in slow]

    def build():
        while not stop:
            commit(builder, notes=["0x1"])
            time.sleep(0.03)

    threading.Thread(target=build, daemon=True).start()
    assert until(40, lambda: min(lag()) > 100)
    say("the other voters lag by", lag())
    stop.extend([True] * CONTROL)
    try:
        took, removed = timed(admin, c, "remove", leader, timeout=60, config=operator)
    except subprocess.TimeoutExpired:
        print(status(c))
        return f"`admin remove {leader}` has no answer after 60 s; the others lag by {lag()}"
    finally:
        stop.append(True)
    say(f"after {took} s `admin remove` exits with {removed.returncode} {removed.stderr.strip()}")
    return removed.returncode and "it failed"


main(test, 3, history=4)
