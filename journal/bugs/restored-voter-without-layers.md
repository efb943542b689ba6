# A restored voter beside its backup was refused, or misled its fellows

**Rank 3. Fixed.** A restore may name the first restored voter's data beside the backup, so as not to work the log's blocks out again. That voter keeps those blocks' layers only if they are smaller than the state.

**How it showed.** A test met the first of these under slow syncs, where its log grew to 596 blocks. The others came from asking the same of a whole backup, which no test had done. Nothing was lost, and the backup alone always restored.

| The voter | The backup | Result |
|---|---|---|
| Kept no layers | In shares | "no holder has extent" |
| Kept no layers | Whole | A holder's restore failed with "there is no block 59" |
| Kept its layers | Whole | Every restore reported success, and the new cluster never served |

**Cause.** `restore` started from the furthest state, and only then looked for its leaves. It also took any state without leaves for a lost cluster's, whose holders are to be kept. So the later hosts were founded on another map than the first.

**Fix.** The start is chosen first. A state that lacks leaves is passed over for the followed backup if its layers do not reach back to the backup's copy, and the logs lead as far. If they do not, it has newer blocks, and the refusal says so and how to give them up.
Blocks that the first restore had renumbered are as much in doubt on that way, and get the same numbers. A restored state keeps holders only if its own restore did.

| Option | Result |
|---|---|
| Try, and on failure try again without that source (8656fe47) | It mended the first row, and only with `--block`, since it could not tell whether the others lead as far |
| Never start from a state without leaves if there is a backup | Simpler, but every host would work all blocks out again |
| Judge a server that has run by its layers too | Whether the old holders are kept would depend on how lately it had folded. So it is always passed over, as before |
| **Pass over what does not reach the backup** | Chosen. It also serves `--block`, where a surviving voter at just that block used to win and then fail |

**Tests.** `cli::restored_voter`. Those of the three rows and of the refusal failed before.
