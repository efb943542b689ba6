# A verifier ignored its own cgroup's limit

**Found by** an independent model tester, with the script `traced/verifier-misses-its-cgroup`.

**Cause.** `verifier_memory_bytes` read only the root cgroup, where a server also reads its own.

**Fix.** It takes the least of the machine and both cgroups. The client shares no crate with the server that may do I/O and read this, so these lines exist twice.

**Test.** Only that script, which needs root to show the program other cgroups.
