# The store as six crates

## The problem

`store` had 38 top-level modules and 42,000 lines. A test kept its imports one way, but nothing kept a module from using any lower one's insides: `pub(crate)` meant "all of it". The list of crates
did not show the design. Four modules were called `store`, `storage`, `stored` and `stopped`, and four kinds of work `tending`, `healing`, `mend` and `repair`.

## The cut

A script listed each module's imports, and each `impl` of a type from another module. The second list mattered more, since Rust allows an inherent `impl` only in its type's crate.

| Crate | Job | Needs |
|---|---|---|
| `sched` | Sharing the cores | |
| `state` | The files of one server | `sched` |
| `transfer` | Reading, repairing and copying state from other servers | `state` |
| `forks` | Reading a block, and writing on top of it | `transfer` |
| `holder` | Keeping extents | `transfer` |
| `store` | Opening, applying commands, and background work | All five |

The proposal that this started from had `transfer` above `forks`, with publishing in it. The imports said the opposite. Forks and proposals call `publish`, which calls nearly all of `forks`. Copies and repairs used one
thing of forks: a donor's session kept a `View`, only to pin its block. That is now a box. So publishing is in `forks`, and the compiler now holds that a holder, a copy and a repair know of no fork.

| In the way | What was done | Instead of |
|---|---|---|
| A holder called a `Store` in a restore, and beside it on one server | The trait `LocalStore`, of four calls | Leaving 2,300 lines in `store`, or changing the callers |
| Five `impl` blocks on another crate's types | Free functions | Extension traits |
| Pieces and the scrub each served two levels | Their local halves are in `state` | |
| Ten unit tests of forks opened a `Store` | `TestChain`, which commits in 25 lines. Their assertions are the same | A dev-dependency on `store`, which gives two copies of each type. Moving them up would have made a trail's insides public |
| Two counters that the store's tests read were `cfg(test)` | `cfg(debug_assertions)` | A feature, with which a build and a test build would compile everything twice |

Once the scheduler's files were top-level modules, the test of imports found a cycle that their folder had hidden: work moves itself to the bulk threads, whose pool ranks it. They are one mechanism, and are now the folder `work/`.

**What is public** was left to the compiler. Every member of a type that had to become public was first made `pub(crate)`, and a loop then widened just what an error named. Members of users' types that only these crates call are `doc(hidden)`.

The conversion from format 1 and the checks of untied volumes are in `state/src/migration/`. The store's own 33 files are in seven folders. `Inner`'s six counters and four kinds of failure are two fields.

## The words

| Was | Is | Because it is |
|---|---|---|
| `Storage` | `Forest` | All the trees of an open store, as its views share them. `storage` is now only an error's code |
| `StoredState`, `Stored` | `DiskState`, `DiskTree` | What is on this disk, read record by record |
| `Stopped` | `OfflineStore` | A store's files, opened without starting it |
| The inner `store` | The crate's root | |
| mend, tend | repair | Replacing damaged data with proved data. A *scrub* looks for the damage |
| An archive's healing | backfill | Fetching blocks that it never had |
| An extent's healing | healing | The cluster making up a lost copy. Status shows this word, and it now has no other meaning |

Five tests keep "mend" in their names, which entries here cite.

## The cost

Code no longer inlines across the new borders without link-time optimisation. Release builds have it.
`forkwood timings --leaves 300000 --txs 1000 --repeats 1 operations` took 26.4, 27.9 and 27.2 s of CPU before, and 26.8, 27.6 and 28.0 s after, run alternately at a load of about 200. That is within the noise. The later build also had half an hour of other changes.
