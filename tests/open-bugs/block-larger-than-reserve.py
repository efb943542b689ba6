"""Nearly full disks take a block that is larger than the earlier ones. No voter can apply it, so
none gives the tip or takes a command.

`control` goes on with blocks of the earlier size, which end in `storage` with the tip and
`admin history` working. Needs root, for tmpfs.
"""

import signal
import time

from bed import CONTROL, admin, commit, free_mib, main, on, say, small_disk, status
from testbed import Client, fresh


def test(c):
    c.kill(*c.ids, number=signal.SIGTERM)
    for i in c.ids:
        small_disk(c, i, "44m")
    c.start(*c.ids)
    assert not c.await_ready()
    client = on(c, c.leader())

    def block(n):
        return commit(client, notes=fresh(n), nullifiers=fresh(n))

    while min(free_mib(c, i) for i in c.ids) > 14:
        assert "error" not in (answer := block(2000)), answer
    say("free MiB:", [free_mib(c, i) for i in c.ids])
    while "error" not in (answer := block(2000 if CONTROL else 64_000)):
        time.sleep(0.5)
    say("the commit:", answer)
    time.sleep(2)
    print(status(c))
    say("tip:", tip := Client(c.dir / "client.toml").ask({"op": "tip"})[0])
    say(
        "admin history:",
        (history := admin(c, "history", 2, "--yes")).stderr.strip().splitlines()[-1],
    )
    return (
        "error" in tip or history.returncode or answer["error"] != "storage"
    ) and "the commit was not refused, and the cluster serves no tip"


main(test, 3)
