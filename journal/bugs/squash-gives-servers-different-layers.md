# A squash gave the servers different layers

**Found by** an independent model tester. The script is `squash-gives-servers-different-layers`.

**How it showed.** On a spread state a sub-block set a slot back, and another server than the builder's squashed. The block's layer had 33,201, 33,201 and 32,285 bytes on the three servers. After one flipped bit the third could not use a peer's, and copied the whole state.

**Cause.** A merge leaves out a group that ends as it began, and tells that by the old hashes which a body keeps if it was made here. A body that was fetched has none, so the merge kept the group. It marked its result as unproved, but the squash logged its digest all the same. A server with a validator made the smaller layer, and stored that in spite of the digest.

After [a copy had to prove its own steps](copy-is-committed-on-a-peers-layer.md), the script and its two siblings passed with no fix. The bug still showed once a validator on the squashing server had run the first sub-block, in a request of 700 keys, before it was sealed. The first version of the test lacked that too, and passed with the fix turned off.

**Fix.** The server that squashes reads the groups of which its bodies cannot tell, and hashes them to the base's root (`View::prove_merged`). Those are the old groups of a map that two sub-blocks write, the first of which it had only fetched. Other servers merge by guess, and pull if the digest differs, as before. Every server now takes the logged layer from a peer before one of its own with another digest. Its own counts only if no peer has the logged one, since a log of 0.5.0 may name a layer that the steps do not give. A mirror pulls nothing, and keeps its own.

**Cost.** A squash through such a server takes a round or two to the holders, and the hashing of those groups' paths. That was not timed.

**Tests.** `extents::squashing` and `unequal_layers::a_store_takes_the_layer_that_was_logged_…`, in the store's `faults`. `forkwood chaos --set-backs` builds such blocks, and compares the servers' layers.
