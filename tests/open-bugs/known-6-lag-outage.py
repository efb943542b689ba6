"""The leader takes blocks however far the other voters' stores lag. When it then stops, the
cluster is out until they have applied all.

Two of three voters need 30 ms for each write under layers/. The leader takes small blocks for
12 s, and is killed (`term`: stopped with SIGTERM). `control` has the same slow disks, and a
builder that is no faster than they are.
"""

import signal
import sys

from bed import CONTROL, SLOW, WRITE, Disk, commit, main, on, say, status, until
from testbed import Client, now


def test(c):
    disks = {i: Disk(c, i) for i in c.ids}
    leader = c.leader()
    slow = [i for i in c.ids if i != leader]
    for i in slow:
        disks[i].set(WRITE, "*/layers/*", SLOW, 30)
    builder, anywhere = on(c, leader), Client(c.client_config("any"))

    def lag():
        return [int(c.metric(leader, "tip_block") - c.metric(i, "tip_block")) for i in slow]

    began = now()
    while now() - began < 12:
        assert "error" not in (tip := commit(builder, notes=["0x1"])), tip
        if CONTROL:
            until(5, lambda: not max(lag()))
    say(f"the tip is {tip['block']}, and the other voters lag by {lag()} blocks")
    print(status(c))
    stopped = now()
    c.kill(leader, number=signal.SIGTERM if "term" in sys.argv else signal.SIGKILL)
    while "error" in (answer := commit(anywhere, notes=["0x1"])) and now() - stopped < 40:
        say(answer, [c.metric(i, "tip_block") for i in slow])
    out = now() - stopped
    say(f"{out:.1f} s after the leader stopped, a commit gives {answer}")
    return out > 10 and f"no commit for {out:.0f} s after one of three voters stopped"


main(test, 3, history=4)
