"""On a genesis with many `leaves`, readers that connect together take a server past
`memory_bytes`.

Every `Describe`, which is each client's first call, writes the whole genesis file anew.
`control` has the same prefill without `leaves`.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
from budgets import CONTROL, TMP, Cluster, pb, run

LEAVES, CLIENTS = 200_000, 48


def main():
    listed = [] if CONTROL else range(1, LEAVES + 1)
    items = "".join(f'{{ key = "{hex(i << 200)}", value = "0x64" }},\n' for i in listed)
    tree = f'name = "balances"\nkind = "indexed_map"\nheight = 32\nprefill = {LEAVES + 1}\n'
    genesis = TMP / "genesis.toml"
    genesis.write_text(f'name = "example"\n[[trees]]\n{tree}leaves = [\n{items}]\n')
    cluster = Cluster(voters=1, options=("--genesis", genesis)).up().watch_memory()
    home = cluster.identity("reader", "reader")

    def describe(reader):
        with suppress(grpc.RpcError):
            reader.Describe(pb.Empty(), timeout=100)

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(describe, [cluster.stub(1, home) for _ in range(CLIENTS)]))
    used = cluster.peaks()[1]
    return [f"server 1 has memory_bytes = 1024 MiB, and used {used} MiB"] * (used > 1024)


run(main)
