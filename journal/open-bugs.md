# Bugs that stand, and leads

The README's known issues have the bugs that testers showed, and each has a file in `bugs/`. This page has the rest.

## Shown, and without a test

Each was shown on real processes. None loses data or gives a wrong answer.

- [Validators that race to commit take seconds to be refused, and stall their server](bugs/racers-each-hash-the-layer.md)
- [A late mirror with a flipped bit in an old header retries for ever](bugs/late-mirror-never-mends-old-header.md)
- [While any one voter is dead, a late mirror never turns to the archive](bugs/late-mirror-waits-for-dead-voter.md)
- [`forkwood mirror` drops an archive's `via`, so a late mirror cannot catch up](bugs/mirror-drops-archives-via.md)
- [A mirror exits for good at one flipped bit in a recent header](bugs/mirror-exits-at-recent-damaged-header.md)
- [A mirror that was stopped while the only voter was replaced does not get ready](bugs/stopped-mirror-misses-the-new-voter.md)
- [Slots at 80% of their period can stay late](bugs/slots-stay-late-after-overload.md)
- [Validators of a fork that was published again wait for its frozen server](bugs/extensions-wait-for-a-frozen-origin.md)
- [A builder's server that freezes within 0.2 s of its publish costs 1.4 to 2.7 s](bugs/frozen-builders-server-costs-over-the-limit.md), against a target of 1.5

## Recorded earlier, and not yet taken up

None of these loses data or gives a wrong answer in plain use, and none has a test.

| Bug | What is known |
|---|---|
| neighbours-miss-every-slot | [One cause](bugs/neighbours-miss-every-slot.md) is fixed, and [a later run](where-the-time-goes-2.md) missed none of six slots. Five of them took over 6 s |
| validators-stalled | It [did not recur](bugs/known-2-validators-stalled.md) on 48 servers |
| slot-is-missed-at-scale, lost-holder-costs-slots, slots-wait-for-slow-servers, read-between-reverts-hashes, other-speed-targets | Missed targets of speed, which the manual's page on performance and [figures-of-0.5.0](figures-of-0.5.0.md) have |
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

- A voter that has given up its full store still reports that it cannot write while it copies.
- One failed read of its crowns leaves a kept holder failing `verify` until its next fold.
- A whole base that 0.4.0 left unread beside a copied top is not used again. Unread parts that are folded further than that top are used only from a start after the top has passed them. The files stay until the holders have every extent.
- `admin remove` of a stopped holder was twice seen to wait, just after a change of leader.
- An emptied archive whose only donor has a damaged block is never ready, and its reason does not say why.
- Holders of 0.4.0 start on data that 0.5.0 has used.
- Extents twice stayed short after their holders had started under passing read errors.
- If every copy of an extent loses its `crowns` while every voter needs it to replay its log, [the cluster waits for ever](bugs/wary-follower-takes-no-orders.md). This was shown, and is beyond the guarantees.
- An only archive that loses its data directory and misses more than the window rejoins. But backups then fail until `adopt --gaps`, and their error says only to wait for the archive.
- A follower whose superblock is from before its founding needs `adopt --volumes`.
- Past about 70,000 transfers, the later parts of a named key list reach other servers late.
- A holder that the floor has passed fetches all its extents again, one at a time. With 86 small ones on a busy machine that took 49 s. This may be the one restart in 56 that was not ready after 30 s.
- On a spread state, a server that is behind [never hashes steps](returning.md) in place of a slow layer. So it cannot catch up over a link that is too narrow for the layers.
- A holder's SIGTERM [does not wait](safe-stop.md) for a twin that is not ready.
- A healing holder's folds [wait for one whole merge](growing-under-load.md) of its index.
- With 48,000 transfers, a builder on a machine with 40% of its time stolen spent 5 to 7 s outside its requests. It was not traced.
- Once, at a machine's load of 300 to 430, holders' folds and fetches made almost no progress for 45 s, and healing missed the checker's 60 s. No answer was wrong, and the same seed healed in 15 s at a load of 90. Starved background work is suspected.
- A volume that has lost both slots of its superblock [has no bar](bugs/adopt-lifts-the-bar.md) against a program that is too old.
- Hashing behind a builder keeps about one more copy of its fork's hashes, which no budget is charged for.
- A published block's origin checks late shares itself, three at once but any number in all. At the full peak, transfers without skew took up to 12 s before [the cure for late checkers](where-the-time-goes-3.md#the-regression), and were not run after it.
- Validators' avoiding of stolen servers [showed no gain](where-the-time-goes-3.md#the-table) there.
- On a whole state, transfers send [1.9 times the bytes of 0.5.0](slot-after-the-fixes.md), whose proposals carried the key list themselves.
- Where all servers share their cores, a spread state's slot is [7 to 11% slower than f2ffe7c2's](slot-after-the-fixes.md).
- `bench` [splits a build's time wrongly](hashing-on-idle-cores.md) while one builder runs several, which can happen with `pace = "flat"`.
- With transfers at [the full peak](where-the-time-goes-4.md), 15 of 40 blocks took 0.9 to 1.8 s to their quorum, where 18 took under 0.45. After a zone's return, the chain was still late 40 s later. Neither was traced.
- At a start of all servers, a follower can log "no voter has yet confirmed who is revoked", with needless advice to edit `members`.
- At a load of 300 to 400, four Rust tests of clusters failed once, and passed later at a lower one: `idle_clients_that_have_waited_out_a_timeout_in_line_get_no_second_one`, `an_error_says_only_what_is_known`, and the `power_cuts` of holders and of followers, each with three needless errors. None was traced.
- At 20 billion leaves one slot took 9.1 s, in which 54 validators [seem to have got no key list](apart-and-wide.md#where-the-time-goes-wide). It was not traced.
- With only three servers for validators, one [took 110 of 134](apart-and-wide.md#where-the-time-goes-wide) and one none.
- While `bench` still excused it, a returning zone [added 0.64 s](returning.md#on-a-quiet-machine) in one of three quiet runs, against a target of 0.5. In another, every slot of its absence was slow.
- A break that ends just before 5 s, or one of over 3 s with `resume_ms` under 5 s, can [still lose a plain fork](bugs/returning-server-loses-a-fork.md) whose commit is waiting.
- Idle servers once reported 137 to 250 MB of forks' memory in all, 35 s after the last slot.
- Two volumes that were formatted in the same second can pass for one embedded store's directory.
- A server that fetches or hashes more slowly than the chain writes [never arrives](bugs/passed-server-copies-again-and-again.md).
- Without a drain, `status` shows a stopped holder's last heartbeat for up to 5 s.
- The second hashing of a block whose shares are not dealt is [on the same machine](bugs/layer-rests-on-one-hashing.md), so it would miss a processor that repeats a mistake. A store that stands alone makes none.
- A running server whose damaged layer an earlier release squashed, and which no peer has with the same body, [copies the state](bugs/mended-squash-gives-wrong-leaves.md). A mirror must be started afresh.
- A copy keeps on its disk every layer that comes while it lasts. One that outlasts the pin budget can still [begin again at a reorg](bugs/rewinds-restart-the-copy.md).
- An archive whose history's disk fills during a copy of the state fails reads by key until there is room.
- A history that cannot be moved out of the data directory, as when that is a mount point, gets only a warning. `restore` refuses a source whose `archive` link leads nowhere.
- An emptied fork server believes the first roster that it hears, and later logs all that it refuses. So a revoked key may get a sound name revoked, as [it did through a holder](bugs/holders-revoked-list-binds-nobody.md).
- A draining server never `serves()`, so an election there can pass for being cut off. A `resume_ms` under 5 s can lose a fork early on a server that is catching up.
- Switching between `expect_building` and `expect_no_building` can pile up tasks that keep connections warm.
- An authority in `ca` that is not yet valid admits its certificates. It was seen.
- **An archive can be ready while `verify` fails on it,** in about half of the tries, if its data directory is put back by 100 blocks and its history's `addresses.0` too. Emptying its twin at that moment lost no block in about 60 tries. Some runs logged that a block "does not follow" a later one, began a second span, and left the first damaged until a restart. By reading, the comparison in `roles/lasting.rs` is kept for 1 s, across a doubt that begins and ends within it.
- A holder was twice ready with a damaged manifest, both times of an extent that seemed empty.
- Commits of 3.8 MB that were not published take about a quarter longer than in f2ffe7c2, on a loaded machine. The second hashing is suspected.
- A new archive was once ready almost at once, beside an only archive with one damaged block.
- In an archive, two bodies of a block that an earlier release squashed can have equal lengths, and leave a wrong link that only `verify` finds.
- The end of a long copy may cost a slower holder its extents.
- An empty server believes the voters of its own config about the cluster's version, so a voter that was restored at a later version can spread it. A server with another founding says only "not in touch with a leader".
- A stopping voter that has itself lost the leader does not stay for one that is catching up.
- A holder's drain does not have its twins read, and an archive's passes if no other archive answers.
- A backup with a history can still be left half folded. A span that is lost between `found` and the first start is not noticed.
- `found` lets a failure to tidy up hide the first error.
- An archive whose deletions take 20 ms each fell 300 to 550 blocks behind a chain of 100 blocks a second, and was not ready meanwhile. So the script `archive-deletes-witnesses-as-it-folds` fails on a quick machine, though no witness is lost. A copy that waits for the archive passes.
