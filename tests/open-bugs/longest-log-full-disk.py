"""After all voters restart, one whose disk is full keeps the two sound ones from electing a
leader.

The leader has logged an entry that reached nobody, all three stop, and the leader's disk is
full when they start. The others take its log as their floor, and wait for it to lead. It never
can, since it cannot save a vote. The log is made to end with its page, or there would be room
for one. `control` lets the last entry reach the others.
"""

import os
import signal
import time
from contextlib import suppress

from bed import CONTROL, commit, free_mib, main, say, small_disk, status
from testbed import Client
from wire import Fork, pb, stub


def fill(folder):
    with suppress(OSError), open(folder / "filler", "ab", 0) as filler:
        for _ in range(20000):
            filler.write(bytes(4096))


def test(c):
    for i in c.ids:
        c.kill(i, number=signal.SIGTERM)
        small_disk(c, i, "48m")
        c.start(i)
        assert not c.await_ready()
    leader = c.leader()
    others, server = [i for i in c.ids if i != leader], stub(c, leader)

    def size():
        return max((c.data(leader) / "raft" / "log").iterdir()).stat().st_size

    def offer(fork, metadata_bytes):
        fork.out.put(
            pb.ForkRequest(
                seq=1, commit=pb.Commit(attempt=os.urandom(16), metadata=bytes(metadata_bytes))
            )
        )
        time.sleep(0.5)

    before = size()
    offer(Fork(server), 200)
    last, overhead = Fork(server), size() - before - 200
    CONTROL or c.kill(*others)
    offer(last, (-size() - overhead - 8) % 4096)
    c.kill(*c.running)
    fill(c.data(leader))
    c.start(leader)
    time.sleep(1.5)
    fill(c.data(leader))  # The start has deleted a staged layer.
    say(
        f"voter {leader} led, has {free_mib(c, leader)} MiB free, "
        f"and {-size() % 4096} bytes in its log's page; the others start"
    )
    c.start(*others)
    waiting = c.await_ready(30, others)
    print(status(c))
    say(
        "a commit gives",
        commit(Client(c.client_config("any")), notes=["0x2"]),
        "; exits:",
        c.crashes,
    )
    if waiting:
        c.kill(leader)
        say("with the full voter stopped, these still wait:", c.await_ready(10, others))
        print(status(c))
    return waiting and f"the sound voters {waiting} have no leader after 30 s"


main(test, 3)
