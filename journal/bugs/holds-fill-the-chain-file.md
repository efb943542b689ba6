# Each move of a hold saved all holds, for good

**Found by** an independent model tester. Our [holds in the log](../holds-in-the-log.md) caused it.

**How it showed.** With 200 Aztec nodes, every fork server's `chain` file grew by 6 MB a block, which is 87 GB a day. Nothing frees that file.

**Cause.** A record saves the log's position up to its last changed byte. The holds are near its end, and a moved one goes to the end of their list.

**Fix.** A record whose changed start is over 512 bytes leaves out the runs that the position before it has. That covers every large field, the holders' map too.

| Option | Verdict |
|---|---|
| Put the newest holds first in the position | On paper. It mends one field, and each rise of the floor would still save them all |
| A library's delta | Replicas mend each other's files by offset, so every build must write the same bytes |
| Drop the records that later ones outdate | The offsets would differ in the same way |

**Tests.** `cli::directories::chain_file`, with 60 holds: 5,770 bytes a move before the fix, and under 300 after. `chain::delta::any_edit_is_undone`.

**Cost.** The format has a further field, and old records read as before. A server that applies a large entry of 0.4.0 only after the upgrade has other offsets than its peers, so damage to its `chain` then costs a copy of the state. Each move of a hold still takes a record for good.
