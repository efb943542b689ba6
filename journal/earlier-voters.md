# Earlier voters must never be a minority

## The problem

A minority of the voters may come back with anything on its disks. After growth from one voter to three, the first is such a minority.
With its machine from before the growth, or a new one on which `found` was run, it is bit for bit the cluster of one that it was. It gave
tip 0 and acknowledged a second block 1, in 3 of 3 runs. In 7 of 8 it went on after it had heard the true leader.

We had [called this unfixable](bugs/lone-voters-old-disk.md), since no rule that lets the earlier cluster start can stop its copy. The proof was
right, but it took the growth as given. The cluster can refuse to get there.

## The rule for changes

| Option | Cost | Why not, or why |
|---|---|---|
| Warn in the manual | None | That is what 0.3.0 did. The promise stays broken |
| Grow only by restoring into a new cluster | A stop, and new configs for every client | The chain must go on |
| Give the first voter a new id on its host | None | A snapshot of that host brings the old id back |
| **Refuse a change that leaves an earlier set whole and under half** | One more host for 1 to 3 or 3 to 7, two for 1 to 5, none for 3 to 5 | Chosen |

A set may double, and then one of it must be replaced. Our first idea of the way round was to replace the lone voter and then add two. That
only makes another lone voter. The replacement must come when the set is already larger, which is just when the addition is refused. So the
refusal names the `replace-voter` for the server that was to be added, and the operator needs no plan.

The rule bars only what is *newly* a minority. Otherwise a cluster that has grown already could not replace a dead voter.

Earlier releases kept no sets. To assume none would let a cluster that 0.3.0 grew to two go on to three. But an earlier set that is still
whole consists of the voters that joined first, and ids are issued in rising order. So such a cluster is taken to have had each set of its
lowest ids. That can cost one needless replacement. A cluster that never changed its members has the exact answer.

`cluster add --voter` could make the replacement by itself. We left it to `--replace`, since no command should stop a server unasked.

## When a peer tells of later voters

Clusters that have grown already remain, and so does a set that is exactly half. A probe and a load report now carry the sender's applied voters.

| Option | What goes wrong |
|---|---|
| Exit if it has led since its start | A leader that was only cut off during a change has led too. A partition would end a server |
| Restart Raft and survey, whenever told | A sound voter that lags would stop voting, perhaps just when it is needed, and could then wait for a dead one |
| Compare digests with the later voters | They keep only the newest 4,096, and none from before their start. A lone voter with no new block has the same chain, and still gives an old tip |
| **Ask its own voters again, and compare its tip with the later ones** | Chosen |

The change that followed its voters was committed by a majority of them. So if caught-up voters from every majority, asked after the news,
have nothing later, they have all gone back in time. That never holds for one that merely lags. It then stops Raft and records the later voters,
so that its next survey waits for them. It exits if it has led, since even the empty entry of its election has the place of another.

That evidence fades as the others stop, and one that only followed has applied the wrong entries too. So it also asks the later voters
whether they have its last entry and its tip, and stops as any diverged server does if they say no. Our first version answered
from any running log. But a newcomer's copied state is ahead of its log for a moment, and its no would have ended a sound voter, so it gives no answer then.

The two logs can have different entries under the same term, leader and index, which Raft takes for equal. So a voter takes no entries and
no request for a vote from a server that it does not know as a member, until that server has probed it and the news is checked. That costs a
sound voter 200 ms, or about 3 s if a peer is silent, and only if it missed the whole addition of the server that now leads.

Voters that include a server which this one has seen removed are not believed. Otherwise an operator who added a voter to a restored
machine could stop the true cluster.

## Clients

Nobody calls a voter that was removed, so only a client can know better. Each response names the server's membership in a header, and each
call the highest that the client has seen.

- Fields in `Describe` and in verdicts were the first plan. A header is one place in each client, and covers readers too.
- A server that is behind waits before it refuses, since after each change every server is behind for a moment.
- That wait does not count as lag. Lag is shared between callers, so a reader with a made-up number could have sent everyone else away.
- A resume carries no number. A restored server cannot have the fork, and a refusal would lose it on a sound one that is cut off.
- The number is not saved beside `client.toml`. That directory is often read-only or shared.

What is left is an [assumption](../docs/guarantees.md#what-is-assumed).

## Tests that changed

| Test | Change |
|---|---|
| `a_voter_that_is_restored_with_its_voters_file_from_when_it_was_alone_waits`, which was expected to fail | Its growth is refused. `one_voter_grows_to_three_and_one_that_is_restored_with_its_voters_file_waits` and its twin for seven add voters, do as a refusal says, and restore the oldest minority whole. Without the rule both fail with a second chain |
| Five tests of `replica::former_voters` that grew 1 to 3, 2 to 5 and 3 to 7 | The same sizes and assertions, on data that 0.3.0 grew (`tests/fixtures/make-grown`) |
| `strangers::a_voter_of_another_genesis_or_cluster_gets_nothing`, `cut_short`, `directories::a_voter_heals_from_its_base_as_it_was_founded`, and `imported` in the TypeScript tests | Their set-ups found a voter again, so they first take its voters file away |

## The conditions of a change in release 0.6.0

The leader checks one change at a time, and refuses it unless these hold within 5 s:

| Condition | Without it |
|---|---|
| A majority of the resulting voters is up, can write, and is close behind the leader | Commits stop, and the change cannot be undone |
| A majority of the present voters has the newcomer in its voters file | Their old disks would not wait for the newcomer |
| If the voter that leaves has the newest members in its log, so has every voter that stays | Once it is wiped, one old disk could erase the change |
| No earlier set of voters becomes, whole, under half of the new set | That minority, with its machines of that time, would lead a second chain |
