# The answers of small calls were charged to nobody

**Found by** an independent model tester of the limits.

**How it showed.** A reader made 8,000 `Events` calls and took no answer. With `memory_bytes` of 1 GiB the server reached 2.4 GiB, while its account showed 250 MiB. Untaken answers
of reflection did the same, by less.

**Cause.** A call was charged a flat 32 KiB, and a page of events is up to 275 KB. Only `Changes` reserved for its page, and gave that back while HTTP/2 still had it queued.

**Fix.** One rule for every call but `Fork` and `Read`, in `server/src/answers.rs`. An encoded answer is charged to its connection until it is written, or the call ends as `overloaded`.
A call hands HTTP/2 one answer at a time, so a `WatchTip` with a wide window and a deaf socket cannot queue 256 KiB. An answer that is made on another thread (`Events`, `Changes`, `BackUp`)
first waits for its memory. Answers of up to 8 KiB come with the call, so a change is never refused after it has taken effect. The reflection library works two answers ahead on a task of its own,
so those calls pay for that at their start.

**Test.** `untaken_pages_of_events_…` and `untaken_answers_of_reflection_…` in `crates/server/tests/memory.rs`. Before the fix the process grew by 1,895 and 649 MiB.

**Cost.** A page of events has only those that existed when it asked for its memory. A reflection call counts as 270 KiB.

**Rejected.** Reserving a whole page for each `Events` call: all subscribers wake at each block, and 4,000 of them would have asked for 4 GB at once.
