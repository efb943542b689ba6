# `grow` never ended while an older server was drained

Found by an independent model tester of the tools. [grow-stops-a-degraded-cluster](grow-stops-a-degraded-cluster.md) has the cause, the fix and the test.
