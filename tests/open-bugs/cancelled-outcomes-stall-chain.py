"""A committer that asks for many outcomes and gives up on them stops every commit of the cluster,
long after it has gone.

Each call becomes a log entry. Cancelling gives its place in the account back, but not its place
in the queue, so nothing bounds that. Control: the same calls, all for one attempt that has its
verdict.
"""

import os
import time

from budgets import CONTROL, NOTES, Bare, Cluster, Fork, commit_block, fresh, now, pb, run, write

CONNECTIONS, CALLS, PATIENCE_S = 30, 7000, 0.7


def main():
    cluster = Cluster().up().watch_memory()
    leader, home = cluster.leader(), cluster.identity("careless", "committer")
    builder = cluster.stub(leader % 3 + 1, cluster.identity("builder", "committer"))
    known, began = os.urandom(16), now()
    assert Fork(builder).commit(known).verdict.HasField("block")
    for _ in range(CONNECTIONS):
        bare = Bare(home, cluster.address[leader], window=1 << 18)
        bare.socket.sendall(
            b"".join(
                bare.call(
                    "Outcome", Bare.message(pb.Attempt(id=known if CONTROL else os.urandom(16)))
                )
                for _ in range(CALLS)
            )
        )
        time.sleep(PATIENCE_S)
        bare.socket.close()
    gone, failures = now(), []
    print(f"{CONNECTIONS} connections in turn, each with {CALLS} calls, in {gone - began:.0f} s")
    while now() - gone < 15:
        try:
            commit_block(builder, write(NOTES, fresh(1)))
            break
        except RuntimeError as error:
            failures.append(str(error)[:150])
    took = now() - gone
    print(f"another builder's next block took {took:.1f} s, after {len(failures)} failures")
    return [f"no block could be committed for {took:.0f} s or more after the client had gone"] * (
        took > 6
    )


run(main)
