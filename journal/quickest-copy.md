# Choosing the quickest copy, and asking a second

## The problem

A round waits for its slowest holder. With extents, a server left its own copy only when a reply was overdue by four of *that holder's* round trips. So a holder that was always three times
as slow was never left, and a stall of three round trips was never hedged. With bare messages on separate machines, asking two copies took a builder's chain from 2.7 s to 2.0 and gained validators
little. In [an earlier trial](slow-holders.md#what-was-tried) it gained nothing, for a sixth more CPU. So neither can be a fixed setting.

## What was chosen

| Question | Choice | The other way, and why not |
|---|---|---|
| Slow beside whom | The next two copies of the same extents | Beside the median of the holders in use, as the strided base did. A busy tree's holders then all look slow, a holder in the same process makes all others look so, and a distant copy looks well |
| Which copy | The first in the server's own order that no rival beats by a fifth and 0.5 ms | The quickest of all twelve is the same for every server, and they would all go there |
| How an unused copy's pace is known | One round in 32 messages goes to it too | A ping does not meet the holder's disk or its queue. To send a round *only* there makes that round slow. A timer would double the traffic of a quiet server |
| When two are asked | While a holder's late replies add a sixteenth to its mean, over 64 messages | Always: twice the messages in every row below |
| When not | If one of the last 32 messages had several rounds, or for a long list | Such a server is limited by its packets. Its own load makes tails, and overload would feed itself |

None of the other ways was built. A holder that answers within 0.6 ms cannot be beaten, so it causes no trials.

## Measured

Only in simulation: `spread/routes/tests.rs` runs the real choice on a simulated clock, and prints these figures. There are twelve copies of 13 holders, a reply takes 2.5 to 3.5 ms, and each round needs
all 13 extents. Each row is the mean of 3,000 rounds, the change included. Messages cost no time there, and no delay is long enough for the old hedge. The own copy alone takes 13 messages.

| Holders | Own copy alone, ms | Now, ms | Messages | Of those, to the own copy | By |
|---|---|---|---|---|---|
| All alike | 3.43 | 3.42 | 13.4 | 13.0 | |
| All become 6 ms slower | 9.43 | 9.42 | 13.5 | 13.0 | |
| The own copy is 0.5 ms further | 3.93 | 3.91 | 13.5 | 13.0 | |
| One is 6 ms slower | 9.00 | **3.44** | 13.4 | 12.0 | The choice |
| So is the next copy of its extent | 9.00 | **3.43** | 13.4 | 12.0 | The choice |
| Both are well again | 3.43 | 3.42 | 13.4 | 12.9 | |
| The own copy is 3 ms further | 6.43 | **3.44** | 13.5 | 0.3 | The choice |
| One holder stalls for 8 ms in a tenth of its replies | 4.20 | **3.53** | 14.2 | 13.0 | The second |
| All do | 9.20 | **5.14** | 24.5 | 13.0 | The second |
| The stalls end | 3.43 | 3.42 | 13.5 | 13.0 | |
| All stall, and messages carry 15 rounds, as for validators | 9.18 | 9.16 | 13.4 | 12.3 | |

So the choice costs 3% more messages, all the time. The second copy costs about a message for each holder with a tail.

## Wrong guesses, and what is left

- That trials were the only cost when all holders slow down alike. For about 30 messages the step looks like a tail, so that row has 4% more messages and not 3%. Tails that are the asker's own
  are doubled in the same way, for no gain, unless its rounds queue.
- Only small messages give samples. A server that sends nothing but long lists keeps to its own copy until a reply is overdue.
- Three slow copies in a row hide a quick fourth.
- A trial's message has one round, and so flatters its holder a little. The margin is meant to cover that. It has not been tried on separate machines.
