# `cluster grow` hung when it was run again after a kill

**Found by** an independent model tester of the spread base. It also made `faults::growth` fail now and then.

**How it showed.** The command was killed between stopping a voter and starting it. The second run never ended, and the voter stayed stopped.

**Cause.** The command decided once, from one round of statuses, whether a server needed its restart: yes if its config was still whole, or if its status said
that its base was. A stopped server with the new config was neither, so nobody started it, and the wait for it had no end. A server that was still shutting down, or
had not opened its store yet, fell through the same gap.

**Fix.** `release` in `commands/grow` is one loop that looks at the statuses afresh in each round, and does the next thing that they call for: start a stopped local
server once, restart the next whole one, or wait. Nothing is remembered across a kill but the list of servers. A run that goes on also starts the older servers before it
connects, since with one voter there might be nobody to connect to. A server that stops again after the command has started it ends the command, with its log's path.

**Considered.** A field `restarting` in `growing.toml`. It covers the command's own restart, but not a server that somebody else has killed, which the fault test does.
`LocalCluster::up` at the start of the second run fails if the server is still shutting down: it sees a process, starts none, and then reports that one's end.

**Tests.** `growing.rs`: `a_growth_that_was_killed_in_a_restart_starts_that_server_when_it_is_run_again`. `faults::growth` keeps its kills, and now also fails if a server's log has
a panic or a fatal error, since the command would otherwise start a crashed server again unnoticed.

**Cost.** None. `growing.toml` has one more key, which an older file may lack.
