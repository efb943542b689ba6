# Validators that stayed stalled after the leader lost power

It was seen once, [on 48 servers](../scaling-out.md#a-stall-that-outlived-its-cause), and four causes that were read from its figures were mended in 0.2.0. It has not been seen since, and so nothing shows that it is gone.

**The attempt.** An independent model tester of the core ran `bench` with transfers, racing commits, rewinds and bulk writers on 24 servers of 1 GiB, on one machine. Each fault of the leader lasted 14 s and sent no reset.

| Base | Validators | Transactions | Faults | Late validators |
|---|---|---|---|---|
| Spread | 120 | 1,500 | Loss of power, a freeze, a cut | None |
| Whole | 200 | 3,000 | The same | None |
| Spread | 200 | 1,500 | Loss of power twice, and a copy frozen for 25 s | None |
| Spread | 200 | 4,000 | The same | No verdict: the machine was overloaded before any fault |

The same tester found that [a server without power slowed others for as long as it stayed off](silent-follower-stalls-running-servers.md). That ends with the fault, so it is not this.

It did not recur on 500 machines with 2 billion leaves either. In [that run](../large-run.md#failures) the leader lost power under the full peak, and none of 16,000 validators' runs was late.

## One more attempt, on one machine

An independent model tester ran 48 servers of 1 GiB on nine cores: three voters and 45 followers, as three copies of 16, with 200,000 leaves. `bench` ran transfers with 144 validators, three builders and 30 racing commits. Whoever led was stopped by SIGSTOP, for 14 to 70 s.

| Load | Stops | Result |
|---|---|---|
| 110 slots of 100 transactions back to back, a bulk writer and 7 rewinds | 4 | No slot was missed, and none of 15,840 validators' runs was late |
| 22 slots of 5 s | 3 | None of 3,168 was late, but the stops fell between the slots' work |
| 400 validators and 250 transactions | 3 | No verdict: the cores were overloaded before any fault |

So it did not recur. These servers never came near their memory, as those of the stall did, and a stopped process's kernel still acknowledges packets.
