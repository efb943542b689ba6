# Bugs that stand, and leads

The README's known issues have the bugs that testers showed, and each has a file in `bugs/`. This page has the rest.

## The last finds in 0.5.0

Each was shown on real processes, and passed without its trigger. None has a fix or a test.

- [A late mirror with a flipped bit in an old header retries for ever](bugs/late-mirror-never-mends-old-header.md)
- [While any one voter is dead, a late mirror never turns to the archive](bugs/late-mirror-waits-for-dead-voter.md)
- [`forkwood mirror` drops an archive's `via`, so a late mirror cannot catch up](bugs/mirror-drops-archives-via.md)
- [A mirror exits for good at one flipped bit in a recent header](bugs/mirror-exits-at-recent-damaged-header.md)

## Recorded earlier, and not yet taken up

None of these loses data or gives a wrong answer in plain use, and none has a test.

| Bug | What is known |
|---|---|
| neighbours-miss-every-slot | [One cause](bugs/neighbours-miss-every-slot.md) is fixed, and [a later run](where-the-time-goes-2.md) missed none of six slots. Five of them took over 6 s |
| validators-stalled | It [did not recur](bugs/known-2-validators-stalled.md) on 48 servers |
| slot-is-missed-at-scale, lost-holder-costs-slots, slots-wait-for-slow-servers, read-between-reverts-hashes, other-speed-targets | Missed targets of speed, which the manual's page on performance has |
| socket-lacks-init | No program that sends that request could be had |

These are limits by design:

- Each identity that validates a block which is not published [holds a copy of its own](readers-secrets.md#cost), since sharing would confirm a guess.
- A branch of an unpublished seal needs a new fork on that seal's server, which a drain refuses.
- A verifying view [reads by index](bugs/verifying-view-refuses-valid-block.md) only what its witness has, since a list names keys.
- cut-off-server-serves-revoked: a server that is cut off [goes on serving what it has](revocation-in-the-log.md), since a limit would stop reads without a leader.
- secret-proposal-lands-for-another: only its maker gets [a final verdict](bugs/secret-proposal-lands-after-lost.md) on a secret proposal.
- stuck-node-blocks-reorgs: a stuck Aztec node [looks like one that is cut off](holds-in-the-log.md), whose blocks must stay. A new leader no longer waits.

## Leads

These were only read, or seen once.

- A copy that advances keeps layers by the voters' room alone, so followers' disks may fill.
- A voter that has given up its full store still reports that it cannot write while it copies.
- Clients of 0.4.0 get an empty path for a misaligned batch, and cannot ask for the unchecked one.
- One failed read of its crowns leaves a kept holder failing `verify` until its next fold.
- A whole base that 0.4.0 left unread beside a copied top is not used again. Unread parts that are folded further than that top are used only from a start after the top has passed them. The files stay until the holders have every extent.
- `admin remove` of a stopped holder was twice seen to wait, just after a change of leader.
- An emptied archive whose only donor has a damaged block is never ready, and its reason does not say why.
- A holder that restarts while it waits for its successors forgets that wait. Without a drain, `status` shows a stopped holder's last heartbeat for up to 5 s.
- Voters that lack the holders' layers, as former archives do, are ready. `admin lost` and the removal of a follower do not check who has those layers.
- A Rust or Python `ExecutorView::at` that is opened during an outage may say `unavailable` for good.
- A verifier that loads a 0.5.0 state's own genesis file refuses that state's padding, unless `aztec_padding` is added.
- Holders of 0.4.0 start on data that 0.5.0 has used.
- Extents twice stayed short after their holders had started under passing read errors.
- A snapshot of an archive's data directory and history [speaks as the old disk did](bugs/empty-disk-vouches-for-a-gap.md), so blocks that it lacks and that were never logged may be called pruned. Only logging each append beforehand would close that.
- If every copy of an extent loses its `crowns` while every voter needs it to replay its log, [the cluster waits for ever](bugs/wary-follower-takes-no-orders.md). This was shown, and is beyond the guarantees.
- A server that receives a published block no longer hashes its proof, nor as a rule its new roots. So a bit that flips in the memory of the origin or a checker, after its hashing and before its checksum, reaches forks, and only the audit finds it.
- An only archive that loses its data directory and misses more than the window rejoins. But backups then fail until `adopt --gaps`, and their error says only to wait for the archive.
- A follower whose superblock is from before its founding needs `adopt --volumes`.
- Past about 70,000 transfers, the later parts of a named key list reach other servers late.
- The witness of a published block [waits 3 s](bugs/commit-waits-again-for-a-silent-origin.md) for a frozen origin whose steps no relay has.
- Once in 56 upsets, a holder that was restarted under load while it fetched extents was not ready after 30 s. The cause is unknown.
- At the full peak, the first slot after a rest took 8 to 14 s. It was not traced.
