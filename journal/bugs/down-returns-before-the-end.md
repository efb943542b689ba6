# `cluster down` returned before its servers had ended

**Found by** CI, which refused a change because `cli::directories::reading` failed once. Its output was not kept, so this cause is inferred: that test stops a holder, and starts it 0.2 s later.

**How it showed.** The test itself passed 354 runs, on few cores, with syncs of 15 to 150 ms, and with its processes paused at random. A loop of `cluster down` and `cluster up` on 30 clusters at once then failed 12 times in 360: the holder's `extents` was "in use by another server".

**Cause.** `down` waited for the lock on the pid file. A server frees that before it ends, but a holder's directory stays locked until its last thread has gone, which takes long on a busy machine.

**Wrong guesses.** That the stop ended the test's pin, and so let the floor rise; and that the test's own store kept its lock after it was dropped.

**Fix.** `Process::ends_by` waits until the process has no thread left, for a stop and for a kill. To keep the pid file until the end would only have narrowed the gap, since the kernel frees that kind of lock first.

**Beside it.** One `cluster up` of the loop failed with "the server went silent". It waited patiently for a server to serve, and then asked it for the members just once. Both questions now wait alike.

**Tests.** `cli::local_cluster::down_returns_only_once_…` and `up_outlasts_a_call_…`.

**Cost.** `down` takes as long as the servers do.
