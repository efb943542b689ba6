# A broken copy fetched again the pieces that it had

**Seen** as a failure of `a_slow_copy_that_keeps_breaking_fetches_about_one_state`, in 5 of 76 runs on a busy machine. The copy was right, but took over twice the state's bytes.

**Cause.** A copy fetches up to 256 stripes as one batch, in any order. Its progress was one count from the right, so a failed stripe undid all those to its left, though they were proved and written.

| Option | Verdict |
|---|---|
| Fetch in order, and stop at a failure | Still undoes what the other workers fetch while one waits for its timeout |
| Ask again within the batch | Nothing for a link that stays down for a while |
| **Save which stripes beyond the count are done** | Kept |

**Test.** `the_pieces_that_arrive_beside_a_broken_request_are_not_fetched_again`. Before the fix, three or four breaks cost 11.6 to 12.4 MB for a state of 9.6 MB.

**Cost.** The file of progress has a new form, so a copy or a backup that an earlier release left unfinished starts again.
