# Cutting the base by extent, and reading it

## The problem

A strided base deals the stripes of every tree in turn to at most 1,024 parts. So every part grows with the state, every holder has every tree and gets every key, and the
number of parts is fixed for good. An *extent* is a run of one tree's leaves. New ones start empty, and 20 billion leaves make about 1,200 of them.
The code that folds, indexes and answers had to serve whole, strided and extent bases alike, with no byte of a whole base changed.

## What was chosen

| Question | Choice | The other way, and why not |
|---|---|---|
| A part's id | 64 bits, with the tree above the number. Postcard stores it as it did the 16 bits, and the manifest's count of parts became a `Cut` in the same way | 16 bits with the trees interleaved end at 4,096 extents a tree, which a test with small extents reaches |
| A set of parts | The words of a bitmap that are not zero. Two billion leaves take five words, and no allocation | A dense bitmap of 20 billion leaves is over 1 kB in each reply. A sorted list costs each reply a pass over all 1,200 |
| What a holder shares with a base | `HeldParts`: the parts of a directory and their indexes. `Base` adds the top and the remote reads | A base with a sham top would have kept a manifest that speaks for extents at different blocks |
| Key indexes | One for each tree on a holder | One for each extent needs no merging. But a holder of 18 GB of notes would search 22 indexes for each key, and searches are already a quarter of what spreading costs |
| An extent's arrival | The old index's segments are merged, as sorted runs, with the new leaves' entries. An empty extent only joins the index's scope | Building from the leaves reads 18 GB where this reads 1.5 GB and the new extent. Adding the entries as a fold does would rewrite each about 20 times |
| Choosing holders | Walk the holders in order of preference, until every needed part is covered | Walking the groups of parts with equal holders takes time for each extent, once moves have made every group different |

The figures in this table are computed. The speed of a whole base was not measured again. Its reads lost two divisions and a comparison of 128 bytes, and gained a match on the cut.

## Where the plan was wrong

**Which extents a search must cover.** The plan was all below the tree's size at the asker's `started`. But a leaf that is newer than the asker's `folded` is in its layers, so the extents below that
size are enough, and a new extent whose holders are not ready holds up no read. The danger is only in keeping such an answer until the layers have gone. So an answer now expires when the asker deletes any layer.

**A fork server must not wait for the floor.** If it accepted replies only up to the `fold_to` that it had applied, a holder that heard first would be refused at every rise.
It goes on raising its own `started` to what its pins allow, and reports that. The floor follows behind.

**The floor is needed before it is known.** A store prunes from the moment that it opens, and the map can only be read from the open store. A whole base would have deleted layers that holders
need. So `Options::floor` holds it still until it is told. A file of its own was the other way, but then a setter could fail.

**A whole base keeps its pins.** The plan had every fork server end those below `fold_to`. Starting the first holder would then have ended pins that need no holder.

**A fork server need not know the size of the extents.** Its base has a part 1 that is never here, and only the reader maps records to extents. So dropping a whole base changes no layout under running reads:
it names the holders, and then takes the part away. A search loads the index before it asks whether it is alone, and so never finds neither.

## Tests

The model test found one fault in widening. The builder had never met one leaf in two runs, so it took two runs that shared only their last and first entry to be apart, and wrote that entry twice.

`tests/faults/extents/fork_servers.rs` and `tests/model/extents.rs` are new. The loop that commits on every replica moved from `model/spread_base.rs` to `model/world.rs`, with the same draws in the same order.
No test times the dropping of a base to fall inside the run of a publication. That run now takes "proved" from the way that it took, so it has no such moment.
