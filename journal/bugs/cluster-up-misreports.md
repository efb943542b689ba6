# `cluster up` on a copy of a running cluster reported the original's servers

**Found by** an independent model tester of the tools.

**How it showed.** Every server of the copy died on its port, and the command said that three were up. A rewind that was meant for the copy then dropped the original's block.

**Cause.** Any answer at a server's address counted. A copy has the same addresses, certificates and cluster id, so nothing in the answer could differ.

**Fix.** A status has the server's process id, and a local server counts as serving only if that is the process which holds its pid file.

**Test.** `local_cluster.rs`: `up_on_a_copy_does_not_take_the_originals_servers_for_its_own`.

**Cost.** One more field in `ServerStatus`. A server of 0.2.0 that still runs gives none, so `cluster up` of a later version refuses it until `cluster down`.
