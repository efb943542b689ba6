# The scripts of the bugs that stand

**The problem.** Each bug that stands is to have a test that is expected to fail. Independent model testers had shown about fifty with scripts on real processes, and the project had none of them.

**The choice.** `tools/standing` has those scripts and their harnesses, as their finders wrote them. Several harnesses are near copies of each other. They were not merged, since each goes with its last script.

| Option | Why not |
|---|---|
| Rewrite each as a Rust test | Most need Python, TypeScript, a packet switch or a shim. The fix of each brings its own test |
| Run all in CI, strictly | They took 33 minutes in all on a busy machine, and some need a race or judge by the clock. One chance pass would refuse a change |

So CI runs the nine that take seconds and use no clock. Each failed in 20 of 20 crowded runs. The others run by hand, and may pass.

**One run of each,** on a debug build at a load of about 100:

| Result | Scripts |
|---|---|
| Showed its bug | All but those below |
| No verdict in 150 s | `view-outgrows-a-map`, `squash-outgrows-memory`, `slots-pile-up-after-a-pause` |
| Passed, with no fix known | `stuck-origin-stalls-validators`, `long-named-list-stalls-validators`. Both judge by the clock, so they stay listed until a quiet release build passes them |

The controls were not run, so the load may have caused some failures of those that judge by the clock.
