# A mirror that was stopped while the only voter was replaced does not get ready

**Found by** [the drill](../operator-generator.md), seed 7315. Rank 2. It stands, and has no test.

**How it shows.** A mirror is stopped, and the cluster's only voter is replaced by its archive. The new voter is added to the mirror's `members`, and the mirror is started. After a minute it still says "it is not in touch with a leader", and names only the old voter. Starting it again did not help.

```sh
python3 tools/drill target/release/forkwood --seeds 7315 --only 0,2,5,14,19 --earlier old/forkwood-0.*
```

That needs all five earlier releases, and founds the cluster with 0.4.0. The whole seed and these steps each failed in their one run. Without step 14, which stops the mirror, the run passes.

**Cause.** Not traced. The mirror does dial the new voter, which its state lists as a follower. It is not known whether the upgrade matters, or whether a plain follower or a wholly new voter would do the same.
