# A repeated publish denied what had happened

**Found by** an independent model tester.

**How it showed.** A fork's publish landed, and its answer was lost with the fork. It said `outcome_unknown`, but its repeat said `fork_not_found`, though the block was public.

**Cause.** Only the unanswered request knew of the doubt.

**Fix.** A fork keeps the doubt until a publish succeeds. Meanwhile a publish that finds it lost says `outcome_unknown`, in all three clients.

**Test.** The case "nor is its repeat" in `call-rules.txt`.

**Cost.** A plain fork can never settle that doubt, so a program must not repeat it without limit.
