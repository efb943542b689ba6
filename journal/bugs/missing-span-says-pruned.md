# An archive that lacked one of its spans called those blocks pruned, verified, and was restored in silence

**Found by** an independent model tester.

**How it showed.** One of two span directories was absent, as after a copy that was cut short. Its blocks were `block_pruned`, `verify` called the directory sound, and `restore` said "verified" with no word of them. So it did for a survivor that had last run without its volume. Only `backup` and `admin remove` missed them.

**Cause.** Those two went by what the log lists. Reads left out the log's entry for the archive's own history, and `verify` and `restore` never looked at the stamp.

**Rule.** There is one account of what a server may have, `Position::may_have`, and all five go by it. A block that it lists and the store lacks is `unavailable`, and fails `verify`. It also fails the restore of a history, unless another source has it or `--allow-missing-history` is given. Any other restore names it, as one from voters alone names all that the archives have.

| Not chosen | Why |
|---|---|
| A list of the spans in the history's directory | It goes with the volume, and a copy that was cut short may lack it too |
| `restore` only names the blocks | A script sees success, and the operator may then wipe the disk that has them |
| `restore` has no option | A span that is lost for good would bar every restore from that archive |

**What stands.** A history is believed about where a range ends, since a replaced store leaves a true gap there. So a later span that directly continues an earlier one is not missed, nor is the end of a history that was put back from an old copy.

**Test.** `inventories::an_archive_that_lacks_a_span_or_its_volume_says_so`.
