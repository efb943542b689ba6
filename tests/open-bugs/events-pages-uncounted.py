"""A reader that asks for pages of events and does not take them makes a server hold several times
`memory_bytes`.

Each call is charged 32 KiB, but holds its whole page: 64 headers with their metadata. Control:
the blocks have no metadata.
"""

import os
import time

from budgets import (
    CONTROL,
    GIB,
    NOTES,
    Bare,
    Cluster,
    commit_block,
    fresh,
    now,
    pb,
    run,
    write,
)


def main():
    cluster = Cluster().up().watch_memory()
    admin = cluster.stub(1)
    for _ in range(64):
        commit_block(admin, write(NOTES, fresh(1)), metadata=b"" if CONTROL else os.urandom(4096))
    reader = cluster.identity("indexer", "reader")
    request = pb.EventsRequest(cursor=0)
    print("a page has", cluster.stub(1, reader).Events(request).ByteSize(), "bytes")
    held, began, above = [], now(), 0
    while now() - began < 20 and not cluster.dead():
        # One connection of 8,000 calls, as the protocol allows, and another if that is closed.
        try:
            held.append(Bare(reader, cluster.address[1]))
            held[-1].socket.sendall(
                b"".join(held[-1].call("Events", Bare.message(request)) for _ in range(8000))
            )
            held[-1].socket.settimeout(0.1)
            while now() - began < 20:
                try:
                    if not held[-1].socket.recv(1 << 20):
                        break
                except TimeoutError:
                    above += 0.1 * (cluster.own_memory(1) > GIB)
        except OSError:
            time.sleep(0.2)
    print(
        f"{len(held)} connections; peaks in MiB: {cluster.peaks()}; {above:.0f} s above it"
    )
    return [f"server 1 has memory_bytes = 1024 MiB, and used {cluster.peaks()[1]} MiB"] * (
        cluster.peak[1] > GIB
    )


run(main)
