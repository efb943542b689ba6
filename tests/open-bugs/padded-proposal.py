"""Publishing a proposal that is mostly padding takes the two other servers far past
`memory_bytes`.

Padding costs its own server nothing, so no budget stops it. The servers that fetch the proposal
expand it to 64 bytes a position. Control: the same proposal is sealed and not published.
"""

import time

from budgets import CONTROL, NOTES, ROOTS, Cluster, Fork, pb, run, write

POSITIONS, EACH = 24_000_000, 500_000


def main():
    cluster = Cluster().up().watch_memory()
    builder = cluster.stub(1, cluster.identity("builder", "committer"))
    fork, padding = Fork(builder), write(NOTES, bytes(32 * EACH))
    for _ in range(POSITIONS // EACH):
        fork.do(padding)
        fork.do(ROOTS)
    proposal = fork.seal().sealed.proposal
    print("sealed", proposal.trees[NOTES].size, "positions; peaks in MiB:", cluster.peaks())
    if not CONTROL:
        builder.PublishProposal(pb.ProposalId(id=proposal.id))
    time.sleep(15)
    print("peaks in MiB:", cluster.peaks())
    return [
        f"server {i} has memory_bytes = 1024 MiB, and used {used} MiB"
        for i, used in cluster.peaks().items()
        if used > 1024
    ]


run(main)
