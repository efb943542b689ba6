# What a directory is

**Problem.** Some twenty bugs had one cause. "Is there a store?" was `chain.exists()`, which is false for a stranger's directory, a lost file, a volume that is not mounted and any error alike,
and false was taken as leave to create or to copy. Only an open store held the lock. Each command read only its own marker.

**Rule.** Whoever uses a directory locks it first (`Claim`), and keeps the lock until it is done. One fallible function says what is there (`Inspected`). Every way to a store's files goes through both,
in `store/src/directory`. Work of several steps writes a marker before the first and removes it after the last.

## Choices

| Question | Chosen | Why, and what lost |
|---|---|---|
| How a store works under its server's lock | `Options::claim` is a weak pointer to it | A table of the process's locks would have changed no signature, but lets in any caller of the same process. A strong pointer would let a leftover fork keep a stopped server's lock |
| Whether one lock is enough | The claim is lent to one store or copy at a time | The copier relies on failing to lock until the old store's last handle is gone |
| Which lock | `flock` on the directory, shared for readers | Both releases take the same, so they are kept out too. Several hosts can restore from one backup at once |
| How a server knows files without a readable chain for its own | An empty file whose name has a hash of the cluster's | Content could be damaged, and `verify` would have to check it. It is written when there is a store or a copy begins, so a follower that only waited can still be founded |
| How a creation is marked | `chain.new` comes first | The rename that makes the store also removes the mark. With a separate marker, `if !Store::exists { create }; open` of the manual would be stuck after a crash between the two |
| Whether `Store::exists` becomes fallible | No | Programs call it. A wrong "no" is harmless once `create` looks for itself |
| Whether a store may be made beside other files | Yes, if none has a store's names | It always could, and nothing is deleted. `backup` and `restore` still want an empty directory |
| Whether `restore` takes a stopped follower's directory | Yes, as before | With all voters' disks gone it is the only way back: `backup` needs a majority to confirm the tip |
| How a restore or an import resumes | It deletes its own work and starts again | The source is local, and its path may lead to another backup by then |

## Costs

- A start reads the chain's tail twice: once, without writing, to learn whose it is.
- A follower of 0.2.0 whose `chain` is lost or damaged before its first start with this release is refused until an operator empties its directory. A voter is known by its log.
- A `base/`, `layers/` or `archive/` volume that was really lost, and replaced by an empty one, needs an operator. Nothing tells it from one that is not mounted.

## What is left

A mount point in place of the whole data directory [looks like a new disk](bugs/empty-mount-point.md).

`forkwood/tests/cli/cut_short.rs` kills `backup`, `restore`, `import` and `found` at each step, and runs every other command on what is left.
