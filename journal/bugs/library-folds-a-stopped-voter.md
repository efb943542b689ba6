# `Store::open` folded a stopped voter past the floor

**Found by** reading, as a sibling of [the same fault in commands](read-of-stopped-voter-damages-it.md).

**How it showed.** A Rust program opened a stopped voter's directory with the default options. If that had a whole base, as a voter with a history always has, the store folded and deleted layers that the holders had yet to fold.

**Cause.** The commands passed a floor for a cluster's store, but the store itself had no such rule.

**Rule.** A server's directory that is opened with no floor folds nothing. The commands' own rule is deleted.

**Not chosen.** To refuse such a directory. A crashed server's store must be opened for writing before it can be read.

**Test.** `cli::directories::reading`.
