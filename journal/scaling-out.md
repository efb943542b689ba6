# Scaling out

## Why there was no run on 1,000 machines

The plan was one run, after a clean rehearsal on about 100. The rehearsal was clean, but with 2 billion leaves the servers need over 7 s for a slot of 6. Nine hundred more
client machines would have measured the same miss. Nor could we have had them: three requests for machines were refused outright, and of 80 and then 49
asked for, 53 and 31 came. So the three scenarios ran on about 100, with a longer period. [scaling.md](../docs/scaling.md) has the figures.

## A history for a state that the checker cannot hold

The chaos checker replays every fork on a model that starts from all the leaves, so it stops at 2 million. The options were to run the chaos load on a small cluster
beside the large one, which checks the wrong servers, or to give the model proofs in place of leaves, which the generator's own reference already does.
So the generator now records only its calls about the chain (`bench --record`), and the checker skips the model when the history starts without leaves.
Between them they cover both, but answers about leaves are only sampled.

The lines travel to process 0 with each slot's tally, so there is one file to collect. A call that is cancelled is recorded as unanswered, since a commit
that its client gave up on may still win.

## Surprises

- **History readers cost the generator more than validators do.** Each read is its own request and packet. 500 readers kept 27 one-core machines 35 to 96% busy,
  and the validators beside them made slots of 9 to 13 s where the servers needed 7.3. The scenarios ran with 60.
- **An idle spread cluster is not free.** 200 servers with 15 holders, as processes on three cores, took over ten minutes to start, at a load average of 400, and we gave up. We suspect the
  reports between every server and every holder, but took no profile. With a whole base, 200 had run on 32 cores
  ([delivering-blocks.md](delivering-blocks.md#followers)).
- **Which machines you get matters more than placement.** Five servers fitted 23 unshared executions on one set and 19 on another, which moves the figure for 40
  servers from 62% to 77% of linear. [placement.md](placement.md#when-every-core-is-busy) has what we changed.

## Next

A slot that overruns should not make the next one build twice. That is the rollup's rule and not the database's, but it turns a miss of 20% into one of 80%.
