# A command that had succeeded could end with SIGSEGV

**Found by** an independent model tester, whose checker gives every failure without a fault as a violation. It happened once in some thousands of commands, at a load of 140 on 32 cores.

**How it showed.** `admin hand-over` moved the leader, and then failed with no message. The kernel's log put the crash 28 bytes into `pthread_detach` of glibc 2.36, on the main thread.

**Cause.** That function marks a thread as detached and then reads its descriptor, which lies on its stack. If the thread ends in between, it frees that stack.
Every command ended with tokio's `shutdown_background`, which tells all workers to end and detaches them at the same moment.

**Fix.** The command leaves its runtime to the end of the process. Nothing could rely on the shutdown, which was never waited for.

**Test.** `cli::logs_and_signals::neither_a_command_nor_a_server_crashes_as_its_threads_end`, with a `pthread_detach` that always loses the race.

**Servers too.** One that stopped ended its threads for Raft and control in the same way, after its store was synced, and so did every test that drops a replica. We saw no such crash by chance, but five in five with the test's `pthread_detach`.
Those runtimes must really end, and may be dropped on their own threads, so they can be neither leaked nor joined. `Workers` instead keeps its threads from ending until all are detached.
