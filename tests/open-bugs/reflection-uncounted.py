"""A reader that calls the reflection service and does not take the answers takes a fresh server
past `memory_bytes`.

Each call is charged 32 KiB, and holds several answers. Control: it asks for the list of
services, which is short.
"""

import time

from budgets import CONTROL, GIB, Bare, Cluster, now, run

PATH = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"


def main():
    cluster = Cluster().up().watch_memory()
    reader = cluster.identity("explorer", "reader")
    # A ServerReflectionRequest with `list_services`, or with `file_containing_symbol`.
    requests = Bare.message(b"\x3a\x00" if CONTROL else b"\x22\x14forkwood.v1.Forkwood") * 12
    count, began = 0, now()
    while now() - began < 20 and not cluster.dead():
        try:
            bare, count = Bare(reader, cluster.address[1]), count + 1
            bare.socket.sendall(b"".join(bare.call(PATH, requests, end=False) for _ in range(7000)))
            bare.socket.settimeout(0.1)
            while now() - began < 20:
                try:
                    if not bare.socket.recv(1 << 20):
                        break
                except TimeoutError:
                    pass
        except OSError:
            time.sleep(0.2)
    print(f"{count} connections in turn; peaks in MiB: {cluster.peaks()}")
    return [f"server 1 has memory_bytes = 1024 MiB, and used {cluster.peaks()[1]} MiB"] * (
        cluster.peak[1] > GIB
    )


run(main)
