# The HTTP port named the clients that hold heads

**Found by** an independent model tester of [holds in the log](../holds-in-the-log.md), before any release had them.

**How it showed.** `/status.json` needs no certificate on loopback, and listed each hold's identity, host and directory.

**Cause.** The status gained the holds, and the monitor took out only the revoked names.

**Fix.** It takes out the holds too.

**Test.** `held_heads::the_monitor_names_no_client_that_holds_a_head`, in the server.

**Cost.** None.
