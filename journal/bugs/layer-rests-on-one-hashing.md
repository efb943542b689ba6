# A saved block could rest on one hashing

**Found by** reading. It was a lead, and was never shown on real processes, since that takes a bit that flips in memory.

**What it was.** [Checkers](flipped-bit-reaches-other-servers.md) hash a block a second time only if it is published in one piece on a spread state. In every other case a commit proved the *old* leaves and siblings, and logged the root and the layer's digest of a single hashing. That is a block that was never published, an extension, and any block of a whole state, whose commit does not wait for the other servers' runs. A squash logged the digest of a single merge. Other servers then pull such a layer on its digest.

**Fix.** No digest is logged unless the layer's own bytes have been hashed to its roots again (`proof/confirm.rs`): every leaf, every node and the list of keys. For a published block the origin does that after it has opened the block, beside the validation. Otherwise the commit does. A failure ends the base's forks, as a failed proof does. A squash merges twice, and compares.

| Other options | Verdict |
|---|---|
| A second machine must confirm the layer before it is logged | On paper. It is a new message and a wait in every commit, and a lone voter's commit would need an exception. The checkers are not waited for either: after 20 ms the origin checks their shares itself |
| Hash only the leaves that changed | On paper. The others are copied from memory that the proof read earlier, so a flip there would pass |
| Do it in a store that stands alone too | Not done. Nobody takes its layers on trust, and its commits would hash half as much again |

On a whole state, [another server's equal layer](../second-half-of-a-slot.md#the-second-hashing) has since come to stand for it, if that is there before the commit.

**What stands.** The second hashing is on the same machine. It finds a bit that flips once, and not a processor that makes the same mistake twice.

**Cost.** Nothing for a block whose shares are dealt, as in the peak's slot. Below are three servers with a whole state of a million leaves, one builder, six validators and 1,000 transactions, in six slots. All shared three cores of a machine whose load was 90 to 120, in a test build, so only the CPU is steady. The runs alternated, and no answer was wrong.

| Median, without and with | Servers' CPU a slot, s | Commit, ms | Slot, ms |
|---|---|---|---|
| Transfers | 0.80, 0.77, 0.75; **0.89, 0.89, 0.80** | 258, 31, 21; **107, 82, 72** | 362, 232, 207; **292, 309, 273** |
| Batches | 1.06, 1.02, 1.06; **1.12, 1.11, 1.17** | 23, 38, 22; **67, 69, 52** | 378, 436, 395; **421, 416, 398** |

So it costs about a tenth of the servers' CPU, and with no core to spare the commit waits 30 to 50 ms for it. Separate machines and larger blocks were not measured. Since those runs the trees and levels take turns, and so do the two merges, to hold less memory.

**Tests.** Two of `proof::tests` in `forks`: a wrong root, and a flip in each word of each record. None flips a bit in a merge.
