# A resume that arrived behind a newer one ended the fork

**Found by** an independent model tester of the Rust client and the protocol.

**How it showed.** A connection stalled while it carried a `resume`. The client resumed on another and wrote on. The first then arrived, and the server ended the fork, since it had forgotten the responses that this one asked for.

**Cause.** Any resume replaced the live stream, and one that could not be served meant that its client had missed responses.

**Fix.** The session keeps the highest `acked` that it has had. A resume below that is from the past, and is refused alone. The live stream is dropped all the same, because the signal may have interrupted it in mid-message, and its client resumes once more.
A check before the signal would spare that, but needs the same check after it for the race, so the rule would stand in two places.

**Test.** `server`: `resume::a_resume_that_arrives_behind_a_newer_one_leaves_the_fork_alone`.

**Cost.** One more resume in that case.

**With an equal `acked`** it stayed, for a client that had acknowledged nothing since its second resume. So a resume that cannot be served now ends the fork only if it is ahead of the last one that was.
The test is `a_late_resume_with_the_same_acked_…`. If such a resume was not late, its client is told that the fork is lost, and the fork keeps its memory until its lease ends.
