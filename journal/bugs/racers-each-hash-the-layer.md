# Validators that race to commit stall their server

**It stands, and has no test.** Rank 2: it needs no fault, and one fork's work delays others. No release has it.

**Found by** an independent model tester, in [the fourth run at the full peak](../where-the-time-goes-4.md#the-failures), with `racers = 30` among the neighbours.

**How it showed.** The 29 losing commits were refused after 3.7 s at the median and 16 s at worst, where the third run had 0.75 and 6.8. One validators' server was 80 to 90% busy in its bulk threads meanwhile, and its validators took 7 to 19 s.

**Cause, by reading only.** It came with [the second hashing](layer-rests-on-one-hashing.md). A server that runs a peer's publication has hashed that layer once, so a commit from there hashes it again, in `View::confirm`. That checks a flag at its start and sets it at its end, so racers that come together each hash the whole layer. They are the first validators to finish, and so mostly on one server. A racer that comes after the block has committed may also find no layer left, and make its own.

**What to try.** Let one fork confirm a layer while the others wait for it. If that is not enough, a commit on a base that is no longer the tip could be logged with no layer, so that it can only be refused.
