# Waiting calls kept lists of keys in nobody's account

**Found by** an independent model tester.

**How it showed.** A reader named known lists in `GetWitness`, and read no answers. A server of 4,096 MiB used 5,002 after 25 s.

**Cause.** A call took its lists from the cache, and its block's writes, and then waited for memory. The cache dropped the lists and stopped counting them.

**Fix.** A call that must wait lets go of all that, and looks it up again once it has the memory. If a list has gone by then, the answer is `keys_unknown`, and the client sends it.

**The other calls.** `Read`, `Events` and `Changes` take their snapshot after their memory. A known write counts in its cache while a request holds it. `CommitProposal` holds its proposal while it waits, under the caller's lease.

**Test.** `a_call_that_waits_for_memory_keeps_no_list_…` in the server's `waiting_witnesses.rs`.

**Cost.** A call that has waited reads its block's writes twice.
