# After a refused promotion, the only archive cannot run as a follower again

**Found by** [the drill](../operator-generator.md), seed 7151. Rank 3. It has since been [fixed](refused-promotion-strands-archive.md), though this seed was not run again.

**How it shows.** The only archive is restarted as a voter, and `admin replace-voter` is refused, here for [the layers that it lacks](former-archive-sheds-needed-layers.md). Set back to a follower, it exits at each start with "it is set up as a follower, but the cluster has a voter with id 5". So a refusal has changed something.

```sh
python3 tools/drill target/release/forkwood --seeds 7151 --only 0,2,6,7,9
```

The seed or a part of it ended so in 5 of 5 runs with one archive. With `--only 0,6,9` the command is not refused, and the run passes.

**Cause,** from reading. The command makes the server a newcomer of Raft before its checks, which ends its being a follower. A refusal dismisses the newcomer from the members altogether, unless the log would then forget the last history. So the only archive stays a newcomer, and a follower that finds itself among Raft's members stops.

**A sibling.** Beside another archive it is dismissed, so the refused command takes it off the list of members (2 of 2 runs with `--only 0,1,2,6,7,8,9`).

**Nothing is lost.** Started with the voter's config, it was ready, old blocks could be read, and `admin add-voter` succeeded. By the code, the leader also dismisses it once another archive has its blocks.

**A fix** would make a dismissed newcomer the follower that it was. That changes what an entry of the log does, so it was not tried just before a release.
