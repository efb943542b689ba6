# The drain of a paused holder was approved and forgotten

**Found by** an independent model tester.

**How it showed.** `admin drain` approved a paused holder, which went on unmarked. Its twin was then approved too, and the chain halted without both.

**Cause.** The mark lives in the holder's process, and a failure to deliver it to a silent holder passed for success.

**Fix.** `drain` and `undrain` fail unless the holder has taken the mark. A mark in the log was not chosen, since it would have to be ended at the holder's restart.

**Cost.** The drain of a dead holder is refused. It needs none before its removal.

**Test.** `cli::operating_holders::a_holder_that_does_not_answer_…`.
