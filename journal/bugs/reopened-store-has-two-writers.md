# A closed embedded store went on writing

**Found by** an independent model tester. Rank 1.

**How it showed.** On a slow disk a program timed a commit out, dropped the store, opened it again and committed another block. The first commit then wrote over that block, and the store never opened again.

**Cause.** The end of a commit cannot be cancelled, and runs on a thread of its own. Closing the store released the directory's lock without waiting for that thread.

**Fix.** The disk that a directory's lock hands out has a fence. Releasing the lock closes it: that waits for the calls under way, and fails all later ones. To the next user it looks like a crash. The rule is in the one function through which every change of the disk goes, so it covers rewinds, folds, staged layers and holders too.

**Not chosen.** To wait for the writer's mutex, which covers only commands. To let the thread keep the lock, which would refuse an opening right after the close.

**Not covered.** A server's copy of the state writes through the disk of the server's own lock, which has no fence.

**Test.** `embedded::a_dropped_commit_changes_no_file_once_the_store_is_closed`, in the store.

**Cost.** One uncontended read lock for each write or sync. Closing a store waits for a write that hangs, as it did for a fold's.
