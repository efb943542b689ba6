"""With one of three voters dead, the leader takes blocks until another's disk is full: commits and
admin commands then hang.

The leader refuses blocks only while half of the voters say that they are short of disk, and a
dead voter says nothing. `control` leaves the third voter running, on a disk that fills too:
commits are then refused with `storage`, and `admin history` works.
"""

import signal
import subprocess
import time

from bed import CONTROL, admin, commit, free_mib, main, on, say, small_disk, status, timed
from testbed import fresh


def test(c):
    leader = c.leader()
    filling, third = [i for i in c.ids if i != leader]
    for i in [filling] + [third] * CONTROL:
        c.kill(i, number=signal.SIGTERM)
        small_disk(c, i, "40m")
        c.start(i)
        assert not c.await_ready()
    assert c.leader() == leader
    if not CONTROL:
        c.kill(third)
    client = on(c, leader)
    for _ in range(2000):
        if "error" in (answer := commit(client, notes=fresh(1000))):
            break
        time.sleep(0.04)
    say(f"with {free_mib(c, filling)} MiB free on voter {filling}, a commit gives", answer)
    tip = client.timed({"op": "tip"})
    say("tip:", tip)
    took, shorter = timed(admin, c, "history", 2, "--yes", timeout=60)
    say(f"admin history after {took} s:", shorter.returncode, shorter.stderr.strip())
    print(status(c))
    if answer.get("error") == "storage" and not shorter.returncode:
        return None
    subprocess.run(["mount", "-o", "remount,size=200m", c.data(filling)], check=True)
    say("with room again, not ready:", c.await_ready(30, [leader, filling]))
    return (
        f"a commit gives {answer.get('error')}, and `admin history` exits with {shorter.returncode}"
    )


main(test, 3)
