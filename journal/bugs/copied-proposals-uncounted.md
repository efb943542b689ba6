# Copying large proposals took a server past `memory_bytes`, and ended others' forks

**Found by** trying [padded-proposal](padded-proposal.md) again with real leaves.

**How it showed.** Four committers on four servers of 1 GiB each published four proposals of 200,000 notes, and a reader named them all on a fifth. That server reached 1,370 MiB. It also closed the connection
of a committer whose fork had ten notes, and ended that fork. Four publications of 260,000 notes at once did the latter too.

**Cause.** A proposal was charged only once it had arrived. Until then it filled the account in nobody's name, so the largest client gave way, however small. A publication was admitted by what the server held
at its announcement, when the segments of those just before it had yet to grow.

**Fix.** A peer says what a proposal costs when it says that it has it. The copy waits for that memory as a write does, in the name of its publisher or of whoever named it (`Options::admit_copy`), or is refused as `overloaded`.
A holder encodes one proposal's steps at a time. An announcement gives the size of its segments, which counts against the spare memory until they exist.

**Test.** `a_proposal_is_copied_only_for_an_identity_that_has_room_for_it` in `crates/server/tests/memory.rs`, and `publications_that_come_at_once_…` in `store/src/publish/mod.rs`. The same loads now peak under 700 MiB, and the small fork stays.

**Cost.** Two peer messages have changed. A copy needs about 1 KB for each note and 1.8 KB for each key while it runs, so a proposal that is well past the largest block gets no spare copy, and its publish is `outcome_unknown`.
While large copies fill the account, that server may refuse new connections.

Publications and their layers [are charged too](publications-uncounted.md).
