# When a proposal's server is waited for no longer

**Question.** While a server that may have a proposal cannot be asked, the answer is `unavailable`. After enough silence the proposal is given up in the log. Each server
judged that silence from its own table of gossiped load reports, and so needed two more timers to tell [its own deafness](bugs/waker-gives-up-live-proposal.md) and its own start from a
peer's silence. Now that every server sends the leader a heartbeat, who should judge?

A wrong judgement costs a needless loss or a longer wait. It never gives a wrong answer, since the log decides. None of these options was timed.

| Option | For | Against |
|---|---|---|
| Load reports, as before | No message | A second account of who is alive, with its exceptions |
| The reply to each heartbeat lists the silent fork servers | No message | It is old after a cut, which is that bug again. The two limits, 3 s and a lease, need times and not a set |
| **Ask the leader after a peer has failed to answer** | No state on the asker. The leader's clock stands still while nobody leads | One small call for each failed peer in a search. Nobody is silent during an election |

The search asks voters and followers only, since a holder has no proposals. Three things were missing from the heartbeats:

- **Archives sent none,** though they take forks.
- **The first came a second after the start,** and until then a server counted as silent for as long as it had been away. It now sends one as it catches up.
- **A new leader's copy of the table is up to 10 s old.** For its first 5 s it therefore counts only the time for which it has led.

**A test was replaced.** `a_server_that_is_just_back_in_touch_takes_nobody_for_away` checked one of the deleted timers. Its promise is now checked on running servers, by
`a_home_that_refuses_the_asker_keeps_its_proposal_while_the_leader_hears_it`.

**Since then** [the leader logs its verdict](who-has-a-proposal.md), and nobody asks it.
