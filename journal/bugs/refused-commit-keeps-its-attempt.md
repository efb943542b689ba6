# A commit was `not_committed` with no fault

**Found by** `forkwood chaos`, once at release 0.2.0, where it stayed unexplained, and again while [chaos-false-alarm](chaos-false-alarm.md) was being checked. It took about fifty runs of 8 s to catch one with its history.

**How it showed.** A fork's commit was answered `not_committed`, and nobody had asked about that attempt.

**Cause.** The history had, just before it on the same fork, a commit that the client had refused by itself, since it was called ahead of a write's refusal, and then a question about that commit. The client drew a new attempt id only after a server's verdict. So the question barred the id that the next commit used.

**Wrong guesses.** A pin's deadline in mid-commit, and a replayable fork that tried again under an old id. The spread base and the archives, on which it had been seen both times, have nothing to do with it.

**Fix.** A refusal in the client ends its attempt too. The TypeScript client had the same.

**Test.** `server`: `refused_changes::a_question_about_a_commit_that_was_never_sent_does_not_bar_the_next`, and its like in `call-order.test.ts`.

**Cost.** None.
