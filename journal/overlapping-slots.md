# What is dearer when slots overlap

## The problem

At [the full peak](where-the-time-goes-3.md), slots took 6.7 s back to back and 10.5 s on the clock, where four of 15 made no block. **The guess was that overlapping makes each slot dearer.** That is only a small part of it.

| Runs 10 and 12 | Back to back | On the clock |
|---|---|---|
| The median builder, s | 2.7 to 3.0 | 2.3 to 2.8 |
| From the proposal to the quorum, s | 3.5 to 4.2 | 3.6 to 4.5, and once 5.1 |
| The slowest builder, s | 7.1 to 9.1 | 8.5 to 10.0, in slots that ran to their end |
| Most live forks | 726 | 994 |

The mean slot back to back was 7.6 s, which is over the period. So **most of the 10.5 s is queueing:** a slot starts when the last one commits. Overlap did add two things.

- **A second block on one tip.** Builders left a late block a period from *their own start*. So in every slot that overran, the next was built on the old tip for nothing. Two slots of run 12 proposed and lost, which gave the validators two blocks at once. The quorum of 5.1 s was beside one of them.
- **A builder's own old builds.** A losing build went on after the tip had moved, so a builder that is slower than a slot ran several. In [the second run](results/peak-2-peak.json) the slowest took 3.9 to 5.0 s back to back, and 7.1 to 8.6 in six of the clock's last seven slots. That this was the cause there is not shown.

## The rule

A proposal stops the builds of other slots on its base, and the period of waiting counts anew from it. A builder that begins on a new tip stops its last build. It is in [the guide](../docs/clients.md#when-the-last-block-is-late), and the generator follows it. Only a chain's own consensus knows of a proposal, so the clients' libraries need nothing new: they have `tip_after`, and closing a fork stops its work.

| Option | Verdict |
|---|---|
| **That rule** | Kept. A chain that is on time sends what it did, unless a build takes over a period |
| Stop losers at the next slot with `pace = "flat"` too | No. It would take requests out of the measure. There a loser gets a whole period |
| Wait until the late round is given up | Not built. A proposer that freezes would stop the chain for 30 s |
| Servers put off work on an old base | Not built. A late validator's fork has an old base too, and the slot waits for it. Its like [had gained nothing](overload.md#an-overrun) |
| Build on the late block's proposal | Not built in the generator, though the guide offers it. **It is the only rule that removes the queueing.** But it adds a seal, and forks of a proposal, to the workload's requests. On a spread state each builder's server must also run the block, which [took 0.97 s](proposals.md#figures) |
| Skip a slot that starts too late to make its deadline | Not built. It would turn up to five late blocks into one lost block, whose slot is longer than any of them |
| Ask for the tip before giving a late block up, so that no build starts during a pause | Not built. Such a build still made a second proposal after 4 of the 22 pauses below that the new generator had with light loads. That happens once for each pause |

## Figures

[The rig](results/late-slots/rig.py) has three voters, and six holders if the state is spread. They and the generator shared six cores, with a million leaves on tmpfs. The servers were 883fae50's, and the old and new generators took turns on one cluster. **Others' builds kept the machine at a load of 30 to 130,** and the CPU time of the same block moved by a third within a minute. So trust the counts. No answer was wrong.

**Slots that overrun.** The default's requests on a spread state, with 10 builders, 60 validators and 1,500 transactions. The period was 0.8 of a slot back to back, whose CPU was 2.95 s.

| Three runs of 28 slots | Before | After |
|---|---|---|
| Builds that were begun for nothing | 176; 230; 178 | **0; 0; 0** |
| Requests for each block | 4,352; 4,283; 4,129 | 4,029; 4,095; 4,030 |
| The servers' CPU for each block, s | 3.61; 3.53; 3.44 | 3.04; 3.26; 3.07 |
| Blocks | 19; 22; 23 | 25; 25; 26 |
| The worst slot that made one, s | 1.77; 1.49; 1.55 | 1.37; 1.41; 1.32 |

That is the wait from the proposal alone, since the new generator stopped no build. Stopping old builds was timed on [a starved builder](hashing-on-idle-cores.md). In the model of `worker/late.rs`, 200 slots that need 1.6 periods make 125 blocks, as they would back to back, where they made 90.

**After a pause of three periods, at 80%.** A delay line of 6 to 80 ms sets the slot's length here, as the network does at the peak, with 4 to 8 builders and 16 to 24 validators. Cells are the slots that began after a pause and were missed. All of those slots made a block.

| | Before | After |
|---|---|---|
| The default's requests, spread | 2; 2; 2; 2, and 3; 3; 4; 3; 4; 4 | 5; 3; 2; 3, and 3; 3; 3; 3; 3; 3 |
| The same, whole | | 1; 1; 1; 1 |
| Transfers, spread | | 2; 1; 1; 0 |
| Transfers, whole | | 2; 2; 1; 2 |

The second group of the first row looked at only four slots after each pause. All others are within the backlog and two, **and the rule gains nothing here.** A slot that began late took 0.97 to 1.06 times as long as one that did not, from its builders' start to its commit.

**With the cores as the limit, the target was not always met.** The load of the first table at 80% missed 1; 2; 9; 7; 1; 1 of nine slots before, and 0; 9; 1; 4; 5; 9 after. In the runs with a 9, a block's CPU had risen from 2.5 s to over 3.1 for the same requests, so the load was no longer at 80%. [Folds and other work on the cores](bugs/slots-stay-late-after-overload.md#slot-by-slot) do that.

## What stands

Lateness is shed only at the rate that a slot has to spare. None of this has run on separate machines.
