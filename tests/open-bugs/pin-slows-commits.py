"""One reader's idle fork makes each commit cost time in proportion to the blocks since, and adds a
memory mapping for each.

It compares the server's CPU time for the first and the last 1,000 of 7,000 empty blocks.
`control` leaves the fork out.
"""

from pathlib import Path

from bed import CONTROL, main, on, say
from wire import Fork, pb, stub


def test(c):
    server, builder = stub(c, 1), on(c, 1)
    pin = None if CONTROL else Fork(stub(c, 1, c.client_config("reader", role="reader")))
    costs = []
    for _ in range(7):
        before = server.Status(pb.Empty()).cpu_s
        for _ in range(20):
            assert not any(
                "error" in a
                for a in builder.ask(
                    *[{"op": "fork", "name": "f"}, {"op": "commit", "fork": "f"}] * 50
                )
            )
        pin and pin.ask(ops=[pb.Op(sizes=pb.Empty())])
        after = server.Status(pb.Empty())
        costs.append(after.cpu_s - before)
        mappings = len(Path(f"/proc/{c.running[1].pid}/maps").read_bytes().splitlines())
        say(f"block {after.tip}: {costs[-1]:.1f} ms of CPU a commit, {mappings} mappings")
    return costs[-1] > 1.5 * costs[0] and f"a commit costs {costs[-1] / costs[0]:.1f} times as much"


main(test, 1, history=4)
