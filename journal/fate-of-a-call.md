# What a client may say of a call

## The problem

Testers found twelve ways in which a client lost a fork, or misreported a write, a commit or a publish
that the servers had answered rightly. Most were siblings of bugs that had been fixed in one language.
Each client kept several accounts of a call: flags of doubt in the pipeline, two ways to fail a change,
and a view's failure that overwrote its calls' own answers.

## The rules

| Rule | Rust and Python | TypeScript |
|---|---|---|
| Only a server's reply ends a commit that was sent. `close` and a failed dial do not | `fate.rs`, `open.rs` | `transport/socket.ts` |
| An id that was read stays until its refusal has been heard | `attempts.rs` | `refuseCommitsIn` |
| A record has a change only if the caller got its answer | `Undo`, `Provisional` | Calls cannot be cancelled |
| Any failure of a change but for its content ends the fork | As before | `Refusable`, `#endIfLacking` |
| What outlasts the fork is refused behind an unheard refusal, and keeps its own answer | `pipeline/publish.rs` | `Publish`, `Writer.act` |
| Reads and renewals fail alone | `pipeline/renewal.rs` | `Renewal`, `#mayReturnAfter` |

The cases are in `crates/client/tests/call-rules.txt`, which all three clients already ran against real
servers. It gained publishes, loads, saved ids and closed forks. What only one language can do, such as
a signal or a forked process, is tested in that language.

## The options

| Option | Why not |
|---|---|
| Bind TypeScript to the Rust client, as Python is | It would end the siblings, but replaces a whole transport, and makes the addon a need of every user |
| A second table for these rules | It would need three more runners |
| Let a publish wait for the answers before it | A seventh round trip in each slot of six |
| Block signals around Python's calls | Ctrl-C could then end no wait |

## What is left

No native call can know whether Python delivered its result, since a handler may raise at the next
instruction. `rebuild()` therefore says what it kept, and an event has its cursor.

A verdict does not keep its command. A server checks a commit's or a rewind's success against the
chain, and logs the chain's settings under ids of their own. [Two cases](bugs/reused-attempt-gives-other-success.md)
of a reused id remain.
