"""A client has `resume_ms = 30000`. It commits a plain fork while that fork's server is cut off from its peers for 7 s.

The setting says that the fork waits so long for a server that is cut off, so the commit, or its repeat, must make the block.
With --control the break is between the client and the server instead, and as long."""

import forkwood
from bed import *

cluster = Cluster(voters=3)
ways = gated(cluster)
started(cluster)
home = cluster.leader() % 3 + 1
own = Gate(cluster.address[home])
client = forkwood.connect(cluster.client_with("resume_ms = 30000", {home: own.address}))
fork = client.on(home).fork()
fork.write({"public_data": {1000: 5}})
for link in [own] if IS_CONTROL else ways(home):
    link.hold(7)
began = now()
while isinstance(came := ended(fork.commit), (forkwood.OutcomeUnknownError, forkwood.UnavailableError)) and now() - began < 40:
    print(f"after {now() - began:.1f} s: {came!r}")
print(f"after {now() - began:.1f} s: {came!r}"[:200])
time.sleep(max(0, began + 9 - now()))
is_lost = isinstance(came, Exception) and isinstance(ended(fork.commit), Exception)
finish(["the fork was given up long before `resume_ms`"] if is_lost else [])
