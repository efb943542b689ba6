# A subscription ended once the servers that it first knew were replaced

**Found by** a model that reviewed release 0.2.0. `tip --watch` exited with "connection refused" after three voters were replaced one by one.

**Cause.** Only a new call refreshed the list of servers, and an open stream makes none.

**Fix.** A subscription keeps the list fresh with a task of its own, also between calls of `next`. The period is 2 s, for events too: a script replaces three voters in well under the usual 30 s.
An open fork refreshes it every 30 s.

**Test.** `lasting_clients::a_subscriber_learns_of_new_servers_without_making_a_call`.

**Cost.** One `Describe` every 2 to 3 s for each client that follows the chain. A client that is paused while every server is replaced still needs a configured name that leads to a new one.
