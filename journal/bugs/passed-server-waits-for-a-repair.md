# A server that the holders had folded past waited 15 s for a repair

**Found by** an independent model tester, in [the last check](../last-check.md). It broke no promise.

**Cause.** A store that cannot get its next layer has 15 s before it is replaced, since damage is far cheaper to repair in place. This store had no damage: its peers had deleted the layer, and the holders had overwritten the leaves.

**Fix.** It copies at once if the holders have not given the leaves, and a peer has refused that layer as pruned. A layer goes only once most holders have folded it, so no wait helps then.

| From a follower's start until `cluster up` returns, in s | Three runs side by side, at a load of about 100 |
|---|---|
| Before, a release build | 21.4, 21.6, 21.6 |
| After, a debug build | 5.9, 6.1, 6.1 |

That is one voter, three holders and 20,000 leaves, and 20 blocks missed with a window of 2. Five of the six seconds are the one read that looks for a usable copy. It stays, since a holder that lags may spare the server its copy.

**A wrong guess.** The first rule asked that the read had failed as `block_pruned`, and gained nothing: 21.2 s against 21.2. A server judges that error by the floor that it has applied, which here is old, and so calls it `unavailable`.

**Rejected.** To copy whenever the holders fail would end a sound server's forks for a short outage of theirs, when the next pull of the layer may succeed.

**Test.** `replica::floor::a_server_that_was_passed_over_…` failed before.
