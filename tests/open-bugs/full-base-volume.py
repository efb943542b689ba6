"""With `base/` (or, given the argument `layers`, `layers/`) on a volume of its own, nothing
notices that it is filling.

A commit is logged that no voter can apply, and then none gives the tip or takes a command.
`control` has the whole data directory on the small volume, which ends in `storage` with the tip
and `admin history` working. Needs root, for tmpfs.
"""

import signal
import sys
import time

from bed import CONTROL, admin, commit, main, on, say, small_disk, status
from testbed import Client, fresh

FOLDER = "" if CONTROL else "layers" if "layers" in sys.argv else "base"


def test(c):
    c.kill(*c.ids, number=signal.SIGTERM)
    for i in c.ids:
        small_disk(c, i, "32m", FOLDER)
    c.start(*c.ids)
    assert not c.await_ready()
    client = on(c, c.leader())
    while "error" not in (answer := commit(client, notes=fresh(2000), nullifiers=fresh(2000))):
        time.sleep(0.1)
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


main(test, 3, history=4 if FOLDER == "base" else 256)
