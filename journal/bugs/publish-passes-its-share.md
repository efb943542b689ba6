# A publish took its client past its share

**Found by** an independent model tester, in what [publish-of-a-pipeline-loses-it](publish-of-a-pipeline-loses-it.md) left.

**How it showed.** A proposal took four fifths of its builder's share. After its publish, the builder's next write ended its fork.

**Cause.** The proposal kept its layer and a copy of its writes, which were not counted beforehand.

**Fix.** If the share has no room for those, the proposal is published without keeping them. They then belong to the publication alone, which only saves time and is the first to go.

**Rejected.** Refusing the publish, since a large block could then never be published.

**Test.** `a_publish_whose_own_layer_would_pass_the_share_costs_no_fork` in the server's `small_server.rs`. `a_committer_whose_share_is_full_…` there used this bug to overfill its share. It now fills it with forks, and is refused for an ancestor's layer.

**Cost.** Such a proposal is proved again at its commit, and its validators may find its publication gone.

## No estimate

The estimate of twice the proof was too low for nullifiers. An independent model tester lost the fork in 4 runs of 4, with 60,000 on a tree of 20,000 and a share of 97 MB. No estimate could do, since a layer that fits can still crowd out the next block. A plain fork's published copy ended it in the same way.

**Fix.** The estimate is gone. A proposal's layer and every published copy are now *kept work*, like a publication. They count for no fork or lease, and are dropped as soon as their publisher has no room for them.

**Tests.** `a_published_proposal_s_layer_gives_way_…` and `a_fork_whose_published_copy_would_pass_…` in `small_server.rs`.

**Cost.** As above, but only once the memory is really wanted.
