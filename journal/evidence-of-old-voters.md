# What shows that the voters are old

## The problem

Voters that all go back to a moment before a crash look like voters after a power cut. They asked their voters files and their followers. A tester had them go on, and give
numbers twice, beside running holders, a mirror and a followed backup that all had later blocks.

Two things make this more than a longer list to ask. No voter can call a mirror or a backup. And a mirror is not trusted, so a claim that it makes up must not halt the cluster.

## What counts as evidence

It is always the id of a committed entry. A sound majority has every such entry, so true evidence never stops one.

| Who | Option | Verdict |
|---|---|---|
| Holder | Its folded block | A waiting voter has not applied its log, so it does not know its newest block. After a restore, holders rightly have later blocks of another chain |
| Holder | **The leader's applied entry, from each briefing** | Taken. It is saved with each fold and release, and a restore clears it. A holder without a leader also tells the voters, which may not know it |
| Backup | **Its last entry, on its word** | Taken, since an admin can stop the chain anyway. A voter first looks for that admin's revocation in its log, and passes the claim to no other voter |
| Mirror | Ignore it | Leaves the bug, and the mirror with the true chain is the one that exits |
| Mirror | Its word | Any mirror could keep the cluster from starting |
| Mirror | A seal under a key of the cluster | Mirrors get the log and the stamp, so the key would need a way round of its own |
| Mirror | A signature under the voter's TLS key | Keys are renewed, and some clusters have none |
| Mirror | **A receipt from each voter, sealed with a random key in that voter's directory** | Taken. Any old copy of the directory has the key. A voter without it was emptied, and knows that |

A holder or mirror takes a working leader's word even if that is lower than what it had. Otherwise a chain that was given up could stop every later start.

## Listening

A lone voter ended its survey in 2 ms, before anything could call. So a survey that has only disks to go by now lasts 1.5 s from the voter's start, whether or not there is a mirror.
Callers show themselves every 200 ms. We also considered stopping when evidence comes late, but by then numbers may have been given again. And to leap at every restart of all voters
would break programs that keep 32 bits, after each power cut.

A cluster that was just founded does not listen, and ignores backups. `found` is the operator's word that it is new, and a test holds that its old backup is refused.

## What we got wrong

The first version sent these claims as ordinary calls, and all four runs still failed. A server refuses those until it has caught up, since it may lack revocations.
Now just these two requests pass, and their replies have nothing of the state.

## Costs, and what stands

- A restart of all voters, or of a lone one, takes up to 1.5 s longer. A silent holder adds 1.5 s, as a silent follower did.
- A mirror or a followed backup makes five small calls a second to each voter. A mirror syncs one small file a second at most, and a holder one for each fold.
- Evidence lasts for a voter's run, so that a witness that dies does not end the wait. To overrule it, the operator stops the witness and restarts the voters.
- A mirror or backup that is down or cut off during those 1.5 s is not in reach. Nor does a mirror count for data from before 0.5.0, which has no key.
