# `bench` did not wait for a returning server, which takes forks

**Found by** a model's reading of what had changed in the generator since f2ffe7c2.

A slot ends when its block can be forked on every server that takes forks, and [a joining server is excused](../live-servers.md). The generator's rule had not changed. But `joining` [had grown](../returning.md) to cover a server that makes up for a pause or a partition, for which f2ffe7c2 waited. So the slots of a return were timed more kindly. Whether a slot is missed was not affected.

Such a server sends on the clients that have another. It still opens forks of the blocks that it has for those that have none, and to refuse them would weaken a promise.

**Fix.** `joining` has its old meaning. The status says `returning` for the rest, which a server that is about to stop counts as before.

**Cost.** With the leader paused for 5.8 s, twice, the slots that waited for it took up to 2.9 and 3.0 s. A usual one took 0.9. With 883fae50's servers, five slots of such a run had not waited. That is one run each, on a busy machine.

**Test.** `a_woken_server_refuses_forks_while_it_gathers_its_layers_from_several` now forks an old block on that server, and asserts that it is not joining.
