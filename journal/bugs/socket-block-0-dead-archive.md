# The socket could not fork block 0 while an archive was down

**Found by** an independent model tester of the clients.

**How it showed.** On a cluster that had pruned block 0, with its archive dead, the fork was refused after 21 s, and the node's other chain calls waited behind it.

**Cause.** The local store of block 0 stood in only after `block_pruned`. With an archive, the code is `unavailable`.

**Fix.** It stands in after either, if the cluster itself answers. A sync forks the cluster alone, so that no block can be committed to the stand-in.

**Test.** `block 0 is read and forked while the archive that has it is down`, in `nodes.test.mjs`.

**Cost.** One request for the tip each time that the stand-in is used.
