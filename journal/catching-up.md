# Catching up before voting

## Problem

A voter that returns with an old or empty disk has forgotten votes and entries that others still count on. openraft's documentation says
to rejoin under a new id, but an old disk cannot be told from a good one, so no operator would know to. The rule is in
[docs/reference/internals.md](../docs/reference/internals.md#the-survey).

## Options

| Design | Verdict |
|---|---|
| Trust the disk, as Raft does | The model loses a block within 1,000 states |
| Hold back votes until the log has caught up, but keep the old term | The model loses a block with three voters: the voter acknowledges a leader that it had helped to depose |
| Hear from caught-up peers that meet every majority, and nothing more | Enough for three voters, where that is everyone. With five the model loses a block in two ways, below |
| Wait out an election timeout before the survey | Not built. It rests on clocks, and slows every start |
| Crash vectors on every message | Not built. openraft's tally of acknowledgements cannot be withdrawn from outside |
| **The survey, with the leader among those heard, and tickets** | Kept |

With five voters, one may be silent throughout a survey and still hold something that the starting voter told it. If it is the leader, it
counts a forgotten copy of an entry towards a majority that it completes later. If it is a candidate, it does the same with a forgotten
vote. Both were found by reasoning before the model was written. The model then confirmed each, when its clause was taken out, in
under 150,000 states.

With the whole rule it found nothing in 1.6 million states of three voters (three terms, three restarts) and 5.4 million of five (two terms,
two restarts). That took 108 s, so the tests run smaller bounds, half a million states.

A survey costs two rounds of probes. A restarted voter of three was serving 0.2 to 1.1 s after its process started.

## What we got wrong

The first override only skipped the survey. Rereading it showed that a server which had applied the dropped entries would carry on once
it was back: openraft takes any entry below its commit index to match, and a follower asked for entries by index alone. It would have
served other blocks under the same numbers, with no error. Eras close that, and a test holds it.

## Changes of voters, and what a larger model found

Version 0.1.0 lost an acknowledged block when a partition cut a removal short and a voter then came back empty beside the old leader. We
believed that openraft makes every change through a joint step. It skips that step whenever the two sets' majorities must overlap, which is
enough for Raft but not for a survey: the uncommitted set `{leader, B}` needed only the leader's answer. The model took the voters as fixed, so
the docs could only say "argued, not checked". The same version elected no one if a floor held an uncommitted entry whose only holder was then
emptied. The model had no notion of progress.

| Option | Verdict |
|---|---|
| Also require the previous set while a change is uncommitted | Closes the reported case, and the model still loses a block with four voters: the leader and one other commit the smaller set, the leader forgets, and the two that it hears never saw the change |
| Always take a joint step | A majority of the old set then holds every committed change, so a survey finds it. Needs `append_membership`, since `change_membership` decides for itself |
| **Both, and the leader that leaves hands over before the last step** | Kept. With the joint step alone, the server that is being removed can lead unheard; that takes three terms to show |
| Leave uncommitted entries out of the floor | Not possible. One holder and two forgetful voters are a majority of five, so no survey can tell |
| **Survey again while below the floor, and keep the lowest** | Kept. Each survey is sound alone, as it is what a restart would do |

The new model has a tree of entries in place of a set of terms, so that a leader can write changes. It checks progress as an invariant: from
each state, let all servers survey all, and some candidate must be able to win. It also checks that a caught-up voter has every committed entry
that it ever acknowledged. That fails one election sooner than a lost block does, so it reaches with two terms what would need three.

That invariant found two more faults at once, in a rule that we had just argued to be right:

| Found | After | Cure |
|---|---|---|
| Five voters, no change at all. B acknowledges an entry, wins the next term, and is emptied. It counts itself as "the leader, heard", while the old leader completes a majority with B's forgotten copy. Version 0.1.0 has this too | 8 steps, 221,000 states | Some answer must have an entry of that leader's, which implies all that it was elected with |
| A newcomer is elected under a joint step that only it and B have. B forgets, hears all the old voters, and never asks the newcomer | 10 steps, 190,000 states | A survey of all includes servers that are being added. One that stays silent is dropped after a minute, or a failed addition would block every later restart of all |

With the whole rule the largest searches found nothing: 2.0 million states for replacing one of four voters, and 1.1 million for five voters and three
terms. Both start after a fixed opening; from the first election, two searches of that kind had not ended after ten minutes on a loaded machine. Five
voters with two restarts were searched only after such an opening too.

Forbidding a newcomer to campaign until its change is committed would also do, but then a majority that is up can be without a candidate. That
was reasoned, not modelled.

The first clause used to ask that a majority of each set had its log. It now asks for one of every majority, which differs only for even sets.
Otherwise an uncommitted step from three voters to two, and one lost disk, would have needed an operator.

The cost: a leader of five that restarts while another voter is dead waits for the other three to elect, if its entries reached no one.

## Snapshots carry no data

Raft's snapshot is only a log position. A voter that is sent one gets the state as a follower would, from any peer, and then tells Raft
that it is there. So there is one way to copy a state, the leader is the last choice of donor, and Raft's timeouts and cancellations never
restart a copy.

## Elections

With a lease of 500 ms, a new leader was elected 730 to 890 ms after the old one was killed or frozen (ten trials), and 3 to 8 ms after it
was told to stop (five). Three servers pinned to one core each, with 150 validators that shared nothing and slots of 6 to 9 s, held no
election. Replication on the forks' runtime was not measured for comparison.

openraft's own check for a leader without a majority was left off. It silences the leader for two leases after one late acknowledgement,
which a slow disk causes right after an election. Ours acts on failed probes, which never wait for a disk.

With every sync delayed by 600 ms on all three voters, longer than the election timeout, the leader stayed through eight slots. After each
of three kills, one election was enough and the tip could be read again in 3.9 s. A voter does not campaign until four times its last
vote's sync has passed; how long it takes without that was not measured.

## What an override leaves behind

After `skip-catch-up`, a server with the dropped blocks went on answering reads at them, while the cluster gave their numbers to new blocks.

| Option | Verdict |
|---|---|
| Stop such a server when it hears of the new era | Built, but not enough: one that is cut off never hears |
| Ask a peer before every read at a block | Breaks the promise that such a read needs nobody's consent |
| Let the block numbers leap with the era | Built too. The cluster says `block_pruned` for the skipped numbers, which is always an allowed answer |
| Empty the server automatically | It may hold the last copy of acknowledged blocks |

The leap is 10 million because a layer's links count blocks back in 32 bits. A server that is cut off still reports a dropped commit as won, as its client was told.

## Why each clause of the survey is needed

In this table, B is the voter that has forgotten.

| Clause | Without it |
|---|---|
| Peers from every majority | A block on A and B is lost when B forgets it and elects C |
| Taking the highest vote | B forgets that it elected a new leader, and acknowledges the old one's block |
| Hearing the leader | The leader still counts B's forgotten copy of an entry that the surveyed peers get only later |
| An entry of that leader's | B was elected and forgot it, while the leader before still counts B's copy |
| That entry being chosen | The leader before still counts B's forgotten note, and `admin lost` drops its block |
| Tickets | A candidate still counts B's forgotten vote, and gets the rest from the surveyed peers later |
| Two rounds | Answers from different times could each catch a different voter in the middle of its loss |
| A joint step in every change | The new set commits with B alone of those surveyed, and B forgets the change |
| The previous voters | The voter that is being removed was elected, and still counts B's copy |
| Hearing a server that is being added | It was elected under a change that only B had, and still counts B's copy |
| The voters file | A voter with a disk from when it was alone hears "all members", and leads a chain of its own |
| The entry in that file | All voters are put back, and go on from the old tip |
| Surveying again | The target is an uncommitted entry that its only voter has lost, and no one ever campaigns |
