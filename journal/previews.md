# Running a block ahead of its validators

[Publishing](publishing.md) has since replaced the offers and marks described here.

## Problem

A slot is two chains of 296 round trips: the proposer's, and then that of the first validator on each other server, which had
nobody to follow. On five 8-core machines the second took as long as the first, 2.1 s, although the proposer's server held the
whole block by then. With a spread base each of those writes also waits twice for other servers.

## Options

| Design | Verdict |
|---|---|
| Send every validator to the proposer's server | On paper: 18 s of CPU on 8 cores |
| Send the proposer's hashes too | On paper: 25 MB to every server, where the steps are 1.5 MB, and validators still need hashes at their own cuts |
| Push the steps to all when a second fork follows a finished trail | Not built. Two forks of one client would make 200 servers work, and nothing happens if the proposer's server has no validator |
| **Offer every finished trail by a few marks; fetch where a fork starts along it** | Kept (`b62a790`) |

The first step alone cannot name a trail, since real builders start with the same best-paying transactions. So the marks are
samples at change 16, 32, 64 and so on, and a server fetches only when one offer is left that fits. A check at every mark also
covers an offer that arrives after the validators have started.

Validators then only follow, but a path read still needs the top levels hashed at the fork's own cut. If a fork's last two writes
had the same number of steps, an idle core hashes where its next one would end (`a5e5b0d`).

## Measured

Each switch was tried in one build. Five 8-core machines, 2.5 ms round trips, 100 million leaves, p50 of four or five slots:

| | Validation | Server CPU a slot |
|---|---|---|
| No previews | 2.15 s | 73 s |
| Previews, three runs with other switches changed | 1.58 to 1.76 s | 70 to 74 s |
| Four batch sizes with jitter: without; with | 3.0; 2.9 s | 90; 89 s |
| A later pair with a full window: previews alone; with the next write hashed early | 1.80; 1.66 s | 65; 69 s |

One idle 32-core Zen 3, three servers on loopback, 15 builders and 300 validators, three runs each:

| | Build | Validation | Server CPU a slot |
|---|---|---|---|
| Before shortcuts, pieces and the fix to the trail's queue (`3073b3a`) | 4.0 to 4.3 s | 2.74 to 2.86 s | 120 to 123 s |
| No previews | 3.0 to 3.3 s | 1.44 to 1.48 s | 117 to 119 s |
| Previews | 2.9 to 3.1 s | 1.56 to 1.62 s | 120 to 123 s |
| Previews, but no hashing early or in pieces | 4.8 to 5.0 s | 1.66 to 1.76 s | 110 to 115 s |

So **previews lose 0.1 s on loopback**, where idle cores hash a write as fast as the next can arrive, and win 0.5 s on a network.
They were kept for the network, which is where a cluster runs. With jitter they gain nothing, because the validators with the
smallest writes make 800 round trips and those set the time.

**Wrong guess:** that validation would fall to its 0.74 s of round trips. Under load a round trip takes 3.9 ms, not 2.5, which is
1.15 s. The preview itself and the commit add about 0.2 s each.
