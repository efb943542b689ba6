# With a very short lease, followers of an idle cluster were often `cut_off`

**Found by** an independent model tester of the core.

**How it showed.** With `leader_lease_ms = 50` and no fault, a follower was unready in 79 of 200 polls.

**Cause.** A relay answered an idle poll after a fixed 250 ms, and a follower is out of touch after three leases.

**Fix.** A relay answers at least once in a lease.

**Test.** None in the suite: with so short a lease it would depend on how busy the machine is. The tester's script shows it.

**Cost.** More idle polls with a lease under 250 ms.
