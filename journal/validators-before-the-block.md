# Validators that arrive before the block

## Problem

With `transfers` on 48 servers a slot took 4.3 s, and each validator made 27 rounds to the holders where it should make none.
[Two earlier fixes](one-round.md#long-lists-which-the-default-workload-never-sends) had not moved that.

## The cause

A proposal is small and reaches the validators at once. The publication was 17 MB, passed down a tree in which each server waited for all of it, and then had to be
proved. A validator has executed the block in about 0.3 s, so its writes always came first. What it did then was meant to be shared, and was not:

| What happened | Count |
|---|---|
| A fork waited 20 ms for another's look-up and then made its own. A look-up of one long write takes longer than that | Up to one look-up for each of a server's 67 validators |
| A request foresaw its first 4,096 keys. The other 20,000 were looked up write by write, 128 keys a round | 156 more rounds for each fork that went its own way |
| All validators named the writes by digest at once, before any had uploaded them | 57% of executions sent 1.4 MB again |

Eight forks in a test, with the publication's bytes held back, now make no round at all. Each of the first two rows has a test of its count too.

## Options

| Option | Verdict |
|---|---|
| Let validators go their own way, but share it properly | Built, and it is what happens without `publish`. A fork whose next run of steps is the same as the other's waits 1 s, and not 20 ms. But validators that may commit share nothing with each other, and the server still runs the publication beside them |
| Have `publish` return only when every server is ready | On paper. The key list, the execution and the publication would then run one after another |
| Every fork waits for any publication on its base | On paper. A publisher could then stall its rivals |
| **Wait only if the request has the block's keys** | Kept |

The announcement has 4 bytes for every 128th key, about 750 bytes. A request that has four of those at the right steps, and no other key at such a step, waits until the trees are open, at first for at most 2 s
after the announcement ([since lengthened](scaling-out.md#a-stall-that-outlived-its-cause)). The first key alone would not do, since builders draw on one pool of transactions. A short request does not wait: its reads need a round anyway, and a validator of
the default workload would lose half a second. [Both rules have since changed](waiting-for-the-block.md).

## The writes

| Option | Verdict |
|---|---|
| Hold a request whose digest is unknown while another client uploads it | On paper. A frozen client would delay all the others, once for each digest |
| The origin sends the writes to each server with validators | Begun, and dropped. It is 1.5 MB for each, just when the origin has the proof to send |
| Rebuild the writes from the steps and their lengths | On paper. A map's empty items and `insert` make the two differ |
| **One more content of the publication** | Kept. It takes the same [relays](sliced-delivery.md) |

The fork keeps weak pointers into the server's cache of writes, and a revert cuts that list back, so no reverted, refused or later write becomes known. The receiver encodes each write as the Rust client would,
and hashes that itself. A client with another encoding gains nothing. Nor does a proposal that is sealed first and published later, which keeps no list.

## Measured

One copy of 160 million leaves on separate virtual machines, with 10 builders and 133 validators, which is a third of the load. The two rows are different sets of machines, 40 minutes apart, and other work made builders cheaper meanwhile.

| | Holders | Slot p50 / worst, s | Validate, s | Rounds a validator | Keys searched a slot | CPU a slot, s |
|---|---|---|---|---|---|---|
| Before (`4e6e3b3`), 3 slots | 2 × 8 and 14 × 3 cores | 3.5 / 3.6 | 1.9 | 9.9 | 13.0 million | 80 |
| Waiting, with sliced delivery (`0456216`), 5 slots | 15 × 4 cores | 2.5 / 3.0 | 1.3 | 0.8 | | 44 |

The 0.8 is the key list, which one validator on each server looks up if it comes before the proposer's copy. In that run the writes were not yet published, and 91% of validators missed a digest,
since waiting had lined them up. The slowest spent 0.5 to 1.1 s on the client's network.

With the writes published, 60 validators on 24 local servers missed no digest in three slots, where they had missed 108.

## Wrong guesses

- That `will_look_up` was the cause, since it did not look for a published segment at the end of a fork's own. That was a fault, but a new fork stands on the trail's start, where it did look. There was nothing to find yet.
- That a fork on a published segment asks for nothing. It fetched the nodes beside each tree's end, in a young chain. The test of the count found that.
