"""When another program takes all room on the voters' disks, a commit hangs and ends as
`outcome_unknown`, not `storage`.

The other program also takes the reserves as the servers give them up. `control` fills the disks
once, between commits.
"""

import signal
import sys
import time

from bed import CONTROL, log, main, say, small_disk, status, until
from testbed import Client, fresh, now, spawn


def test(c):
    for i in c.ids:
        c.kill(i, number=signal.SIGTERM)
        small_disk(c, i, "48m")
        c.start(i)
        assert not c.await_ready()
    client, answers = Client(c.client_config("any")), []

    def fill(i, seconds):
        began = now()
        with open(c.data(i) / "other", "wb", 0) as file:
            while True:
                try:
                    file.write(bytes(1 << 20))
                except OSError:
                    if now() - began > seconds:
                        return
                    time.sleep(0.0005)

    def build():
        client.ask(
            {"op": "fork", "name": "f"},
            {"op": "write", "fork": "f", "leaves": {"notes": fresh(300)}},
        )
        what = (
            client.ask({"op": "seal", "fork": "f"})[0] if "proposal" in sys.argv else {"fork": "f"}
        )
        answers.append(client.timed({"op": "commit", **what}))
        client.ask({"op": "close", "fork": "f"})
        return answers[-1][1] != "ok"

    build()
    for i in c.ids:
        filler = spawn(fill, i, 0 if CONTROL else 5)
        CONTROL and filler.join()
    time.sleep(CONTROL)
    assert until(20, build, 0)
    say("the first commit that fails:", answers[-1])
    say("tip:", client.timed({"op": "tip"}))
    print(status(c), log(c, c.leader())[-600:])
    for i in c.ids:
        (c.data(i) / "other").unlink()
    say(
        "with room again, not ready:",
        c.await_ready(20),
        until(15, lambda: not build(), 0.5),
        c.crashes,
    )
    took, answer = max(answers, key=lambda it: it[0])
    return took > 5 and f"a commit took {took} s and gave {answer}"


main(test, 3, history=4)
