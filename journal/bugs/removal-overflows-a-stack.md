# `admin remove` overflowed a thread's stack

**Seen** in the tests of a debug build without link-time optimization, where the server aborted. No release build was seen to.

**Cause.** The future that submits an entry is very large, and each layer of callers kept several copies in its frame. Four frames of one removal took over 300 KB each. Boxing single callers had only moved the problem.

**Fix.** `submit_by` boxes it, for all callers. That costs one allocation for each entry.

**Tests.** The removals in `server::revocation` abort without it, under `CARGO_PROFILE_DEV_LTO=off`.
