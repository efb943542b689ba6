# The Python package

## The problem

Python had an example on generated gRPC code. An independent model tester who did a rollup team's work from the manual found the plain path easy, but a correct client
also needs 21 rules of failure, resuming, commit outcomes, replay, a view and Poseidon2. TypeScript spends 5,500 lines on those, and several files in [bugs](bugs) are the same bug in both clients.
So the package binds the Rust client, and has no rule of its own.

Only the chosen designs were built. The others below were rejected by reasoning.

## Blocking and asyncio calls, written once

| Option | Why not |
|---|---|
| Two sets of Python classes over one native layer | Every signature and description twice, and a Python frame in each `get` |
| Each call gives an object to `await` or `.wait()` | One set of types, but blocking code reads `view.get(..).wait()`, and a forgotten `.wait()` fails silently |
| **One set of classes, whose objects know how they wait** | Chosen |

Each method makes one Rust future and hands it to `Waiter::wait`. The hints are also written once: a class is generic in `Blocking` or `Async`, and a descriptor
in the stub gives a method the type `T` or `Coroutine[T]`. mypy then reports a missing `await`. A test compares the stub's names and parameters with the module's.

## Who polls

The usual bridge spawns the future on tokio and completes an asyncio future from there. That would break a rule: a commit must fail behind a refusal that its caller has not *heard*, and
a spawned future hears it at once. So the Python thread that waits polls the future itself, and cancelling drops it. The cases of `call-rules.txt` that need `cancel` or `late_hearing`, which TypeScript leaves out, pass.
One is left out for views, whose `revert` raises at once.

Tokio's threads thus never take the GIL. A busy interpreter cannot delay pings, and nothing calls into one that is shutting down. A waker writes a byte to a socket that the event loop watches, one for each loop.
A blocking call looks for signals every 50 ms. A child of `os.fork` lacks tokio's threads and would hang, so inherited objects raise an error, and `connect` starts a new runtime.

`dry_run` calls back into Python, perhaps into an `async def`. Rust still decides on the passes: it runs with one dummy transaction, whose execution hands the scratch view to Python for a whole pass.

## The replayable fork

In Rust its calls borrow it mutably, so they cannot overlap. Python has no compiler to say so.

| Option | Why not |
|---|---|
| A task owns the fork and runs the calls in order | The task would hear each refusal at once, so the binding would need its own ledger of unheard ones |
| A second call waits for a lock | In `gather(write, commit)` the commit would start after the write's refusal, and pass it |
| **A second call is refused as it is made** | Chosen. It is the Rust rule, checked later |

The Rust method is called at once and its future polled only by whoever waits, so a dropped commit goes on and a dropped change loses the fork, as there. The table's cases for `replayable`
and `rebuilding` run in Python, but for one that restarts a server: a new process may seem silent on a busy machine, and the fork then rightly moves.

## Values

A field is an `int`, since executors do arithmetic on it. Records are named tuples, so they compare and pickle, and a proposal goes through JSON.
The first version took a bare key for a map as `(key, 0)`, as Rust's `Item::from` does. The conformance cases refuse that, rightly: it would zero a slot. `bytes` are refused where a list belongs, since they iterate as 32 small leaves.

## The build

The TypeScript addon is a workspace of its own, which is cheap since it needs no tokio, TLS or gRPC. This module needs them all, so it is a member of the main workspace. PyO3 adds six crates and changes no other's features.
With `abi3` and `extension-module` it needs neither an interpreter nor libpython.

maturin builds one package, whose dependencies then get other features and are compiled again. In CI, `.ci/workspace-cargo` stands in for Cargo and hands it the workspace's library, so the tests run on a real wheel at no further compilation.
I had not expected PyO3's build script to depend on `PATH`, which differs between CI's steps. `PYO3_NO_PYTHON` ends that.

## Speed

`clients/python/examples/timing.py` and the Rust example `timing` run the same transfers, of three reads and three writes with new 248-bit keys, against one local voter. Release builds, CPython 3.11, and 32 cores at a load of about 120.
Each figure is in ms, and is the range of three alternating runs' medians, of 101 small or 7 large blocks.

| Step | 10 transfers: Rust | Python | 8,000: Rust | Python at first | Python now |
|---|---|---|---|---|---|
| Builder: dry run | 0.6 to 0.8 | 1.0 to 1.2 | 90 to 128 | 190 to 267 | 170 to 249 |
| Builder: execute | 0.01 | 0.05 to 0.06 | 11 to 24 | 57 to 70 | 46 to 64 |
| Builder: publish, mostly the server's | 3.5 to 4.7 | 4.0 to 4.7 | 663 to 766 | 625 to 838 | 665 to 946 |
| Validator: load | 0.3 | 0.3 to 0.4 | 2 | 14 to 30 | 12 to 16 |
| Validator: execute | 0.01 | 0.06 | 12 to 14 | 80 to 147 | 70 to 144 |
| Validator: roots | 0.2 | 0.3 | 7 to 9 | 4 to 7 | 5 to 13 |

The worst gap is the cost of each call that needs no server, which a builder pays three times over. Wall times at that load hide what a change gains, so these are the calling thread's CPU time in ms, the best of nine, in three alternating runs:

| | Execute 8,000 | Its dry run | 24,000 cached `get`s | The same under asyncio |
|---|---|---|---|---|
| At first | 43, 47, 49 | 96, 98, 104 | 20, 22, 24 | 53, 67, 68 |
| `int.to_bytes` and `from_bytes` are looked up once | 31, 37, 41 | 79, 79, 96 | 15, 21, 23 | 52, 66, 71 |
| And a value at hand skips the waiter: two boxes, the runtime's guard, and under asyncio the driver | 25, 30, 35 | 67, 72, 79 | 12, 14, 17 | 19, 22, 28 |

**The roofline** for executing is about 23 ms: the same Python code on a class around a `dict` takes 8 to 14, and the Rust view 11 or more. The stable ABI of 3.11 has no direct way to an integer's digits, so each field still costs a call of `to_bytes`.

I had guessed that key lists would be the worst gap. They are by ratio, but cost only 5 ms to make and 6 ms to load. Packed bytes would save that, and would no longer go through JSON, so they stay lists of `int`.

### The validator

Its execution seemed to take twice the builder's. That was mostly the load: alone, its thread takes about 40 ms of CPU. `perf` put a third of that in `int.to_bytes` and the tuple and `bytes` of each such call.
A transfer made eight: three keys twice each, and two small balances. These are callgrind's instructions for executing 8,000 transfers after `load`, and the thread's CPU time as the medians of 31, in three alternating runs
at a load of 74 to 85. Neither side had LTO.

| | Million instructions | ms |
|---|---|---|
| Before | 160 | 40, 40, 43 |
| An `int` below 2^64 is compared and read directly | 155 | 37, 34, 28 |
| And the last 61 keys are remembered by their objects' addresses, so a `put` finds the key of its `get` | 124 | 33, 38, 31 |
| And a view's `get` borrows nothing, so a hit needs no box and no clone of the view | 115 | 32, 31, 31 |
| The same code on a Python class around a `dict`, with no view | 66 | 9 to 15 |

The Rust validator took 15 ms at a like load, so the roofline is about 25 to 28. What is left of the conversions is one `to_bytes` for each key, and one more in `load`, which takes 8 ms against Rust's 3.
Only `_PyLong_AsByteArray` or an integer's own digits would be cheaper, and both are outside the stable ABI. I had expected more from the small values: comparing first costs each wide one most of what it saves.

## A signal just after a call

A signal's handler can raise in your own code, just after a call has returned. To be exact
there, compare your count of changes since the last seal with the one that `rebuild()` gives, and
resume a stream from the cursor of the last event that you handled.
