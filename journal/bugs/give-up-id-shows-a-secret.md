# A committer could tell a secret proposal from an unknown id while a server was away

**Found by** a model's review of [the fix for lost proposals](published-called-lost.md).

**How it showed.** The verdict on giving up a proposal is kept under an attempt id that anyone can work out. `Outcome` of that id said `fork_not_found` after a search for an unknown id, and `not_committed` after one for a secret.
Asked beforehand, it also kept the proposal from ever being given up. And a search for the id that stands in for a secret logged nothing if that had been used.

**Cause.** These ids lay among those that clients choose, and came from a hash that is not made to resist a search for collisions.

**Fix.** They now have a fixed prefix of 48 bits and 80 bits of BLAKE3. The replica refuses such an id in any other command, and no proposal id with that prefix is given up on a client's behalf.

**Tests.** `no_client_can_take_or_read_the_verdict_…` in the replica's `commits.rs`, and `a_proposal_whose_holder_is_away_…` in the store's `lost_proposals.rs`.

**Cost.** One random attempt id in 2^48 is `invalid_argument`. No release has logged the earlier ids.

**Still so.** One who watches the count of log entries while a server is away can tell that an id was a secret, once it no longer is: it is then given up a second time.
`a_secret_that_has_ended_takes_no_more_entries_…` in `lost_proposals.rs` shows that, and is expected to fail. The watcher must know the random id already, and learns nothing of the writes. These were judged on paper:

| Option | Against |
|---|---|
| Log nothing the second time | Its maker's commit may still be on its way, or it may have been published since. The verdict would not be final |
| Log an entry for every such question | Each repeat would take disk for good, need a leader, and use up the readers' ration |
| Have the home remember the makers of ended secrets | It shows again once the home restarts or is silent |

The list of known bugs calls what stands of this `log-length-shows-a-secret`.
