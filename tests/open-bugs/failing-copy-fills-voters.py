"""A new follower whose disk is too small for the state makes the voters keep their logs, even once
their own disks are nearly full.

The state does not grow, and `log_keep_bytes` is 2 MB, yet commits are refused for as long as
the follower runs. `control` does not start the follower. Needs root, for tmpfs.
"""

import random
import signal
import time

from bed import CONTROL, commit, issue_server, log, main, on, say, small_disk, status, until
from testbed import now


def test(c):
    c.kill(*c.ids, number=signal.SIGTERM)
    for i in c.ids:
        small_disk(c, i, "64m")
    c.start(*c.ids)
    assert not c.await_ready()
    issue_server(c, 4)
    c.data(4).mkdir(), small_disk(c, 4, "1m")
    CONTROL or c.start(4)
    client = on(c, c.leader())

    def block():
        return commit(
            client,
            public_data=[[hex(1000 + slot), hex(random.getrandbits(64))] for slot in range(8000)],
        )

    for _ in range(170):
        if "error" in (answer := block()):
            break
        time.sleep(0.05)
    say(answer, "logs:", [c.metric(i, "log_bytes") for i in c.ids])
    if "error" not in answer:
        return None
    if until(30, lambda: "error" not in block(), 1):
        return None
    print(status(c), log(c, 4).splitlines()[-1])
    c.kill(4)
    began = now()
    say(
        "the follower is stopped, and commits go on:",
        until(40, lambda: "error" not in block(), 0.5),
        f"after {now() - began:.0f} s",
    )
    return "a follower that cannot copy stopped all commits"


main(test, 3, history=2, leaves=20000, settings="log_keep_bytes = 2000000")
