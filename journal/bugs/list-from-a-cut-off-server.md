# A client kept the list of servers that a cut-off server gave it

**Found by** an independent model tester.

**How it showed.** A client's favourite server was cut off from its peers, and a follower joined. The client's other calls were sent on, but it never learned of the follower, and could not reach a proposal there.
`Client::refresh_servers` likewise listed a server that had been removed. The header `forkwood-membership` guards only changes of the voters.

**Cause.** `Describe` was the one call that ignored `forkwood-max-lag-ms`, and TypeScript did not send it there.

**Fix.** `Describe` obeys the header, and both clients send it when they look again. `refresh_servers` first asks the same server for the tip, so its list has every earlier change.

| Not chosen | Why |
|---|---|
| `Describe` always waits for the leader's confirmation | A client that follows the tip looks every 2 s, so 4,000 would add 2,000 such waits a second |
| The header on a client's first call too | Without a leader it would go round the servers up to five times, and delay `status` in every outage |

**Cost.** Without a leader, a look takes those rounds, and then any server's list. A Rust client of an earlier release sends the header on its first call too.

**Tests.** `faults::sending_on::the_list_of_servers_is_not_taken_…`, and `a client whose first server is cut off…` in `lasting-clients.test.ts`.
