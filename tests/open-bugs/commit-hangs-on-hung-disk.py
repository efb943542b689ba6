"""A commit on a server whose disk hangs is never answered, although the other two voters are well
and in the client's reach.

The commit waits, with no deadline, for its layer to be staged on that disk before it is offered
to the log. `control` lets the disk hang only at syncs, which come after that: the voters'
verdict then arrives. `proposal` commits a proposal.
"""

import sys
import threading
import time

from bed import CONTROL, CREATE, SLOW, SYNC, WRITE, Disk, commit, main, say, status, until
from testbed import Client

PATIENCE_S = 45


def test(c):
    sick = next(i for i in c.ids if i != c.leader())
    disk = Disk(c, sick)
    builder, answers = Client(c.client_config("builder", prefer=sick)), []
    assert "error" not in commit(builder, notes=["0x1"])
    builder.ask(
        {"op": "fork", "name": "f"}, {"op": "write", "fork": "f", "leaves": {"notes": ["0x2"]}}
    )
    what = builder.ask({"op": "seal", "fork": "f"})[0] if "proposal" in sys.argv else {"fork": "f"}
    assert c.metric(sick, "forks") == 1
    time.sleep(1)
    disk.set(SYNC if CONTROL else SYNC | WRITE | CREATE, f"{c.data(sick)}/*", SLOW, 600_000)
    threading.Thread(
        target=lambda: answers.append(builder.timed({"op": "commit", **what})), daemon=True
    ).start()
    until(PATIENCE_S, lambda: answers)
    say(f"the commit on server {sick}:", answers or f"no answer in {PATIENCE_S} s")
    print(status(c))
    hung = not answers
    disk.set(0)
    say("once the disk answers:", until(10, lambda: answers))
    return hung and f"no verdict and no `outcome_unknown` in {PATIENCE_S} s"


main(test, 3)
