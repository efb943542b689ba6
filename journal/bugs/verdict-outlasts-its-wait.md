# A call gave up on a proposal's verdict just before it came

**Seen** in the soak, in `forkwood chaos` and in fault tests, all at loads over 170 on 32 cores. With no fault, a call about a proposal that had just ended was `unavailable`: "not all have told the leader yet". Clients ask again, so no answer was wrong.

**Cause.** The call waited 3 s. The verdict needed the keeper's next heartbeat, the leader's next tick, and two log entries. Each timer takes up to a second, which left the entries one between them. In the failures a commit took 1.1 to 1.7 s. Six runs that passed had waits of 1.2 to 3.1 s.

**Fix.** The leader plans at once when a proposal's last copy has gone, and the call waits 4 s. That leaves the entries three seconds. The test is `the_end_of_a_proposals_last_copy_is_news_once`.

| Not chosen | Why |
|---|---|
| To wait for as long as a commit may take, 10 s | Clients give up on a server after 5 s, and a commit would then end in doubt |
| To plan whenever any copy goes | Each keeper's heartbeat would cost an entry, for a verdict that nobody can get yet |

## A log that is slower still

Entries that took over 1.5 s each still caused the error. We had guessed wrongly that clients give up after 5 s: they wait for any server that shows signs of life.

**Fix.** The call goes on waiting, for up to 20 s, while it hears from every member. With a silent one it fails after 4 s, as before. A mirror hears from none, and always waits. The cost is that a call about such a proposal can take that long.

**Test.** `server::proposals::a_call_waits_for_the_verdict_of_a_slow_log_while_every_server_answers`. The [parent that had gone](offered-proposal-lacks-parent.md) is fixed too.
