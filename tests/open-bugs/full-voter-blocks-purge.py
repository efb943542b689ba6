"""While one voter's disk is full, the leader never purges its log, which grows until the leader's
disk is full too.

`control` kills that voter in place of filling its disk.
"""

import os
import signal
import time

from bed import CONTROL, commit, main, on, say, small_disk, status
from testbed import now

KEEP = 4 << 20


def test(c):
    leader = c.leader()
    sick, other = [i for i in c.ids if i != leader]
    c.kill(sick, number=signal.SIGTERM)
    small_disk(c, sick, "32m")
    c.start(sick)
    assert not c.await_ready() and c.leader() == leader
    if CONTROL:
        c.kill(sick)
    client, began, sizes = on(c, leader), now(), []
    notes = [hex(1 + i % 15) for i in range(20000)]
    while now() - began < int(os.environ.get("SECS", 45)):
        for _ in range(10):
            assert "error" not in (tip := commit(client, notes=notes)), tip
            time.sleep(0.2)
        sizes.append(c.metric(leader, "log_bytes"))
        say(
            f"block {tip['block']}: the leader's log has {int(sizes[-1]) >> 20} MiB, "
            f"the other sound voter's {int(c.metric(other, 'log_bytes')) >> 20}"
        )
    print(status(c))
    return (
        max(sizes) > 10 * KEEP
        and f"the leader's log reached {int(max(sizes)) >> 20} MiB, for a limit of {KEEP >> 20}"
    )


main(test, 3, history=2, settings=f"log_keep_bytes = {KEEP}")
