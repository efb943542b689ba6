"""A follower stays with a relay that cannot call the leader, and gives no tip, although all its
own links work.

The connections that one voter dials to the leader are blocked, and those that the leader dials
to it are not. `control` blocks both kinds, which is the worse fault: the follower then turns to
another voter.
"""

import time
from collections import defaultdict

from bed import CONTROL, commit, main, on, say, status


def test(c):
    leader = c.leader()
    builder, followers = on(c, leader), {i: on(c, i) for i in (4, 5)}
    assert "error" not in commit(builder, notes=["0x1"])
    time.sleep(2)
    relay = min(i for i in c.voters if i != leader)
    c.network("block", [("calls", relay, leader)] + [("calls", leader, relay)] * CONTROL)
    time.sleep(5)
    failed = defaultdict(int)
    for _ in range(3):
        assert "error" not in commit(builder, notes=["0x1"])
        for i, client in followers.items():
            took, answer = client.timed({"op": "tip"})
            say(f"follower {i}: tip after {took} s: {answer}")
            failed[i] += answer != "ok"
    print(status(c))
    assert c.leader() == leader
    stuck = [i for i in failed if failed[i] == 3]
    return (
        stuck
        and f"followers {stuck} give no tip for as long as voter {relay} cannot call the leader"
    )


main(test, 3, 2, proxied=True)
