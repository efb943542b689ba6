# Limits in the log

## The problem

To change a limit took an edit, a drain and a restart on every host: 12 s for 15 servers when scripted, and hundreds of edits a year. Nothing showed whether the
servers agreed, though a block that one server admits must be applied by all.

## Where they are kept

| Option | Why or why not |
|---|---|
| In the map, beside `copies` | The map ends the stamp in postcard, so each new limit would be a change of format, and every whole cluster would start to carry a map's settings for nothing that the planner reads |
| **In the registry, by name** | It is JSON, so a stamp without them opens as it is. It travels with every state copy and backup already |

The entry is still the map's `Entry::Set`, so `admin set copies=5 forks=100` is one entry with one verdict. Holders have no log. They get the limits in the roster, whose digest is
in each reply to a heartbeat, so a heartbeat's reply does not grow.

## What becomes of `[limits]` in a config

| Option | Fault |
|---|---|
| Refuse it | Every released cluster with a limit would fail to start, and an operator could no longer give one machine a smaller budget |
| Log it at the start, as `revoked` is | Revocations only add up, and limits conflict. The last server to start would win, and a restart would undo an `admin set` |
| Let the config win | `admin set` would report a success that is false on just the servers that were tuned |
| **The cluster's value wins, if there is one** | A config's value can be out of effect. So the command, `admin settings` and the server's log all say where that is so |

## Applying them while running

The applier tells the server before it shows the new position, so a fork of the tip that follows the command on any server is bound by them. A watch channel would have been less code,
and would have left a moment in which a restarted server serves by the old limits. That call must be quick, so it only swaps numbers, and the store's own threads follow.

| Limit | First guess | What it took |
|---|---|---|
| Leases, budgets, counts | An atomic each | One `ArcSwap` of the sizes, since several must change together |
| `hash_cache_bytes` | Needs a restart | The table is replaced by an empty one. An entry is named by its root, so none need be carried over |
| `resident_bytes` | Changing the budget is enough | It was not: a mapping is locked once, when it is opened. Each now sheds or takes its part when it sees another limit. The test reads the kernel's count |
| `scrub_bytes_per_s` | Read the rate at each step | At a rate of 1 a step sleeps for days, and a pass that pauses at 0 keeps deleted layers open. So a rest looks at the rate each second, and 0 ends the pass |
| `leader_lease_ms` | One more key | It stays in the config. The Raft library takes its timers once, a new run of Raft on every voter at once halts a cluster that has one dead, and a lease that is too short leaves no leader to take it back |

## A bad value reaches every server at once

A config with a bad size stopped one server, and the operator went back. The same value in the log would stop all, for good. Three cases had that shape:

- **Sizes that do not fit.** Each status has the server's memory and its config's limits, so the command works out each server's plan and refuses by key and server. That cannot cover a server that is down or joins later, so such a
  server keeps its own sizes and says so. The refusal is fenced in the log, since an earlier copy of the command may have passed while the small server was silent.
- **`connections=1` or `calls=1`** locked the admin out behind one client, and no config could override it. An admin now has four connections and the calls of `admin set` past the limit.
- **`connections` above the limit on open files** would let clients take the descriptors that a commit needs. Each server caps the cluster's value.

## What it costs

A write and a batch of paths each load one more pointer. That was not measured apart from the noise.

A lower `lease_ms` applies to live forks, whose clients renew at the old period. To let each fork keep the lease that it was opened with was rejected, since an operator lowers the lease to get rid of just those forks.
