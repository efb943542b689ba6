"""When a reader's old fork ends, its server applies nothing until nearly all the layers that it
pinned are folded.

A reader keeps a fork of block 0 on every server while a builder commits, and then closes it.
There is no fault. `control` forks the tip anew each second, so that nothing old is pinned.
"""

import os

from bed import CONTROL, main, say, timed
from testbed import now
from wire import Fork, attempt, fields, pb, stub

SECONDS, KEYS, VOTERS = (
    int(os.environ.get(name, default))
    for name, default in (("SECS", 90), ("KEYS", 500), ("VOTERS", 3))
)


def test(c):
    reader, server = c.client_config("reader", role="reader"), stub(c, 1)
    readers = [stub(c, i, reader) for i in c.ids]
    tree = next(
        n for n, t in enumerate(server.Describe(pb.Empty()).trees) if t.name == "nullifiers"
    )

    def block():
        fork = Fork(server)
        KEYS and fork.write(tree, fields(KEYS))
        verdict = fork.commit()
        fork.close()
        return verdict.block.number or verdict.error.message

    pins, began, longest = [Fork(it) for it in readers], now(), 0
    while now() - began < SECONDS:
        second = now()
        while now() - second < 1:
            took, tip = timed(block)
            longest = max(longest, took)
        if CONTROL:
            [pin.close() for pin in pins]
            pins = [Fork(it) for it in readers]
        [pin.ask(ops=[pb.Op(sizes=pb.Empty())]) for pin in pins]
    say(f"{tip} blocks, of which the slowest took {longest} s; the reader closes its forks")
    [pin.close() for pin in pins]
    closed = last = now()
    gap = 0
    while now() - last > 1 or now() - closed < 3:
        took, answer = timed(attempt, block)
        if isinstance(answer, int):
            gap, last = max(gap, now() - last), now()
        else:
            say(f"after {took} s:", answer)
    say(f"the longest wait for a block was {gap:.1f} s")
    return gap > 6 and f"no block for {gap:.0f} s"


main(
    test,
    VOTERS,
    history=4,
    leaves=int(os.environ.get("LEAVES", 1_000_000)),
    limits="memory_bytes = 2147483648",
)
