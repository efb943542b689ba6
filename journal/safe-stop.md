# A plain stop is a safe stop

## Problem

Supervisors send SIGTERM, and do not run `admin drain`, which needs an admin's key. A server that got the signal waited at most 6 s, and only for forks that had been used in the last second. It handed the leadership over last.
So a rolling restart lost every plain fork that was idle for a moment, as a validator's is between its vote and the commit.

## Choices

| Question | Options | Taken, and why |
|---|---|---|
| Who drains | `ExecStop=admin drain` in the unit, or the server itself | The server. The unit would need an admin's key on every machine, and each other supervisor its own hook |
| Which forks count | Those in use; those whose client is connected; all | All. A broken stream may be resumed, and an idle fork cannot be told from an abandoned one. A crashed client thus costs one stop its full time |
| When all stop at once | A second kind of signal for `cluster down`; peers' load reports; asking the peers | Asking, four at a time, until one answers and is not draining. `systemctl stop` on every machine sends no special signal, and a server that exits at once leaves a last report that says "ready". With no other server, waiting for an idle fork is an outage for every client, so the old rule holds then. That includes a lone server |
| A fork that is being opened as the last one ends | Ignore it; check the mark twice; close the table | The table closes under its own lock once it is empty. The late fork is refused and opens elsewhere, where it would have been opened and lost |
| The next voter is stopped before the last is back | Nothing; refuse; stay | Stay, while the chain runs and would have its majority with a voter that is still joining. A signal cannot be refused, and a dead voter is not waited for |
| A server that only holds | Mark it and wait for a heartbeat; exit | Exit. Its connections close, and rounds go to a twin at once |
| The time | One setting; two | Two. The fault harness abandons forks on purpose, so it needs a short wait. But with one short deadline, closing the files on a busy machine would count as a hung disk |

An `admin undrain` during a stop is refused. [A short silence](bugs/stop-gives-up-at-a-short-break.md) of the peers ends no wait.

## Figures

Three voters, a follower and three holders on four cores, with 2 builders and 8 validators on plain forks in 2 s slots. Half of the forks are held idle for some slots. Each server is restarted once the one before is ready. One run each.

| | Before | After |
|---|---|---|
| Forks lost | 28 | **0** |
| Slots missed, of 22 | 0 | 0 |
| A fork server's stop | 0.1 to 0.7 s | 8.0 to 10.8 s, which is the held forks' life |
| A holder's stop | Under 0.1 s | Under 0.1 s |
| All seven at once, under that load | 1.3 s | 1.2 s |

A server that runs pays one atomic load for each fork.

## What stands

- An idle view learns of the stop only at its next call, so it holds the stop as a plain fork does.
- An unpublished seal whose fork is closed is lost with its server, as before.
- A holder does not wait for a twin that is not ready. `admin drain` checks that.
