"""A block reads 2,095,000 different keys, which is within the limit. Its first 20,000 transactions follow a pointer to a key of one of its last.

`dry_run_in_parts` must give all of it. With --control it is `dry_run` that fetches the keys."""

import forkwood
from bed import *

KEYS, POINTERS, T = 2_095_000, 20_000, "public_data"
cluster = started(Cluster(voters=1, limits="memory_bytes = 4294967296"))
client = forkwood.connect(cluster.client)
with client.fork() as fork:
    fork.write({T: {1000 + at: 1000 + KEYS - 1 - at for at in range(POINTERS)}})
    fork.commit()


def execute(view, tx):
    if (pointer := view.get(T, tx)) is not None:
        view.get(T, pointer)


view, txs, given = client.view(), range(1000, 1000 + KEYS), 0
try:
    for part in [txs] if IS_CONTROL and view.dry_run(txs, execute) else view.dry_run_in_parts(txs, execute):
        for tx in part:
            execute(view, tx)
        given += len(part)
except forkwood.InvalidArgumentError as error:
    finish([f"after {given} transactions: {error}; {view.fetches}"])
print(given, "transactions,", sum(len(keys) for _, keys in view.keys_read()), "keys,", view.fetches)
finish(["it had misses"] if view.fetches.misses else [])
