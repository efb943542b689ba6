# The holder: a store with no chain

## The problem

A store's top gives its base a name, sizes and a block, and its chain and layers let it read around a fold, lend a piece and repair one. A holder has none of those, and must still come back from
any crash, lend, and never serve a bad page.

## What was chosen

| Question | Choice | The other way, and why not |
|---|---|---|
| The hashes above the stripes | Each extent has a *crown*: its stripes' roots and its path to the tree's root, 131 kB. One file has them all, and is replaced after each fold | The plan was to hash them from the files at each start. Then one bad page takes away the root by which that page would be repaired |
| The journal | One file, with the one checked slice that is being folded | A queue of accepted slices would let extents differ in what they have pulled, checked and folded, and gains nothing: the floor rises every 8 blocks |
| Extents at different blocks | Those that are served fold together. Any other is *aside*, catches up alone, and joins when it is level | A `folded` for each extent in each reply. They share an index, whose block is one number |
| Headers | The holder asks a fork server for them, and is told only the floor's numbers | A header in each heartbeat would not cover the ends of shortened runs, or the blocks of pieces |
| A long fetch | The taker keeps the extent's slices on disk meanwhile, unchecked until it has every piece | Holding `drop_to` back, as first planned, lasts only as long as a pin. A slower fetch would start again for ever |
| Lending | At the holder's own block, and never during a fold | Reading around the fold needs the journal as a layer with links |
| Both roles | A `Store` and a `Holder` side by side, with one function that hands each request to one of them | |

## Repair with no layers

A twin has only the block that it has folded. A holder that finds lost leaves while it checks a slice is usually behind its twins by just that slice. So it accepts their stripe at the slice's last block, after it
has saved that this fold has begun. To a reader that is a torn record like any other. If no twin has either block, that one extent becomes unusable, and the others go on.

## What a start believes

An extent is served only if the file of crowns, or the journal, has its salt and its block. That one rule covers an old manifest, an old file of crowns, and a copy that was fetched and never proved.
Each of them is proved afresh by the next slice. A start cannot know whose chain its extents are of. It answers reads, which carry a digest that the reader checks, and reports them as unconfirmed until a fork server has given the same digest.

## Measured

`examples/slices.rs` ran once with 41 million leaves in extents of full size, as a test build on one core of a busy AMD EPYC. The fork server was in the same process, and the files were in the page cache.

| One holder of the whole state | CPU | The process's most memory, without mapped files |
|---|---|---|
| Follows 8 peak blocks, of 10.2 MB each | 1.1 s a block | 620 MB |
| Takes all 4 GB | 95 s to lend and fetch; 22 s to fold 8 blocks and index | 800 MB |

No run had less memory than data. A holder reads cold pages by the same code as a base, and asks for a slice's siblings 1,024 at a time.

## Wrong guesses

- The check of a stopped holder took a journal whose fold had not begun for one that had ended. The test that cuts the power at random calls found that at once.
- A test destroyed leaves, took the twins away, and still saw them repaired. The repair of an earlier fault was under way, with the proved stripe in memory.

## Not done

- Folding waits while an index is widened, and that takes time in proportion to the tree's keys on this holder.
- The slices of a fetch are merged in memory up to the newest block of its pieces. For a tree's newest extent at peak, that is about 1.4 MB a block, times six.

## The files

A holder keeps extents of the folded state. It has no chain, layers or top, so it keeps beside each
extent what is needed to prove it.

```
DIR/holder                   what the holder is; it is called being-created until its creation has finished
DIR/crowns                   the crown of each extent that is proved
DIR/folding                  the journal of the one fold that is under way
DIR/extent-T-N/              a part: manifest, ages-N, T.leaves, T.nodes and T.short
DIR/extent-T-N.incoming/     a copy that is being fetched, with its progress in `copying`, or has yet to be proved
DIR/extent-T-N.slices/A-B    that copy's slice of the blocks after A up to B, and a checksum
DIR/extent-T-N.leaving/      a copy that is being deleted
DIR/keys/T/                  the key index of tree T, for the extents that are served
```

An extent's *crown* is its id and level, a block, the tree's root and size at that block, the root
of each of its stripes, and the siblings on the way from its own root to the tree's. The first three
files are each replaced as a whole. Each has a magic, a version in 4 bytes, its content in
postcard, and a checksum.

| File | Magic | Content |
|---|---|---|
| `holder` | `FKWDHOLD` | A random name, which the key indexes have in place of the top's salt; the level; the genesis; a few bytes of the server's own |
| `crowns` | `FKWDCRWN` | For each extent, its manifest's salt and its crown |
| `folding` | `FKWDFOLD` | The same for the extents that take part, as they will be afterwards, and the body of a layer with their records |

**A slice** is what a run of up to 128 final blocks has changed in some extents. In postcard it has
the last block and each tree's root and size there. Then, for each extent that was asked for, it has
the newest leaves of each changed group by position, and the siblings of the extent's crown. A leaf
is 1 for padding, or 2 and its key, followed in an indexed tree by the next key and 8 bytes of next
index, and in a map by the value.

**A holder folds** in five steps:

1. Hash the slice's leaves, with the extents' own unchanged siblings, up to the roots. This gives
   the records and the new crowns.
2. Write `folding`.
3. Fold its layer into the extents, as [a whole state](../docs/reference/formats.md#the-folded-state) does.
4. Write `crowns`.
5. Delete `folding`.

A start repeats it from step 3. It serves the extents that have the newest block among those with a
crown. Any other has to catch up first, and one without a crown is proved by its next slice. A
fetched copy takes the place of an old one only when it has been proved in that way. So a damaged or
lost `crowns` or `folding` costs no extent, as long as the fork servers have its layers.
