# An upgraded Aztec socket behind a link lost its hold

**Found by** an independent model tester, in the fix of [cloned-sockets-share-a-hold](cloned-sockets-share-a-hold.md). It was never released. Rank 3.

**How it showed.** A socket of 0.5.0 whose `--data-dir` went through a symbolic link was upgraded in place. It took a new hold, and its next reorg waited for its own old one.

**Cause.** The old note has the path as it was given, and was compared with the real one.

**Rule.** An absolute path as given counts too. A relative one does not, since a clone that is mounted elsewhere has the same. The changelog gives that step.

**Test.** `an_id_of_an_earlier_release_is_kept_behind_a_link`, in `aztec/src/chain/hold_files.rs`.
