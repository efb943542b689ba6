# Does the new spread base meet its targets on one machine?

`deploy/holder-trials.py` has the trials, and [the manual](figures-before-0.4.0.md#holders-on-one-machine) their latest figures. This entry has the other runs, and the comparison with the strided design.

## Against 0.3.0

Commit 5caefd9a and 0.3.0 ran in turn on a separate machine of 32 cores, at the full peak, with 8 million leaves, a full window of 8 and four flat slots. Its slots take twice as long as with IFMA. Its host was busy in the first pair.
A limit of 200 s cut every run of 0.3.0 short, and the first of ours, hence the gaps.

| Slot p50 in s; the servers' CPU in s | 0.3.0 | 5caefd9a |
|---|---|---|
| Five whole bases, `key_skew=0.7` | 5.66, 4.64, 4.58; 135, 119, 120 | 5.78, 4.58, 4.59; 132, 120, 118 |
| The same, skewed transfers | 2.80, 2.07, 2.13; 68, 55, 61 | 2.50, 1.98, 2.35; 67, 58, 62 |
| `--voters 3 --parts 8`, `key_skew=0.7` | none, 8.11, 7.98; 206, 206 | 10.76, 7.24, 7.93; 250, 195, 221 |
| The same, skewed transfers | None | none, 3.38, 3.60; 99, 104 |

A whole base is no slower, and its commit in the default workload takes 10 to 11 ms in place of 15 to 18. That also answers [one pair of runs](round-trips.md) in which the growing windows seemed to cost 9%.
With both roles on every server the new design is no quicker either, as expected: all 24 still get every layer. Validating transfers on a whole base takes 520 to 650 ms, against 550 to 650, so the target of half is far off.

## Runs that went badly

- **1,000 holders on a machine with a load of 150** missed every slot, by 30 s, and lost their leader. Each key goes to 133 holders of its tree at that width. The reads were then [given threads of their own](holders-as-servers.md). The next run was also on a quiet machine, so what that gained by itself is not known.
- **The first run with a destroyed holder** missed two of 22 slots, at 6.1 and 6.3 s. Those were the 15th and 16th, and the healing had ended by about the 11th, with no slot over 3.8 s. Other work shared the machine, and the cause was not traced.

A holder's bytes are counted on a zone that was down and catches up, so that they leave out the reads. The first plan was to subtract those, but a holder has one counter for both.
