"""A builder runs out of time after its first part, and closes its view. The iterator is still in a variable.

The fork must end, so that a SIGTERM need not wait for it. With --control it uses `dry_run`."""

import forkwood
from bed import *

cluster = started(Cluster(voters=3))
client = forkwood.connect(cluster.client)
execute = lambda view, tx: view.put("public_data", tx, (view.get("public_data", tx) or 0) + 1)
txs = range(1000, 9000)
with client.view() as view:
    parts = [txs] if IS_CONTROL and view.dry_run(txs, execute) else view.dry_run_in_parts(txs, execute)
    for part in parts:
        for tx in part:
            execute(view, tx)
        break
time.sleep(3)
holding = [i for i in cluster.ids if cluster.metric(i, "forks")]
print("servers that have a fork 3 s after `close`:", holding)
for i in holding:
    began = now()
    cluster.running[i].terminate()
    cluster.running[i].wait()
    print(f"its stop took {now() - began:.1f} s")
finish(["the closed view's fork lives on"] if holding else [])
