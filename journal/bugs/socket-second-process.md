# A second socket process deleted the running one's socket

**Found by** an independent model tester of the clients.

**How it showed.** A second `forkwood msgpack run` with the same options was refused, and the first then had no socket. On a cluster it was not refused, and both wrote the same node's file.

**Cause.** The socket was replaced before anything was locked, and only an embedded store had a lock.

**Fix.** The scratch directory in the data directory is locked first, in both modes, and a socket that answers is not replaced.

**Test.** `a second process takes neither a running one's directory nor its socket`, in `nodes.test.mjs`.

**Cost.** None.
