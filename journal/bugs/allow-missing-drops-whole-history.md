# One damaged block makes a backup leave out the whole history

**Found by** an independent model tester.

**How it showed.** With a flipped bit in the only archive, `--allow-missing-history` left out every old block, and said so.

**Cause.** `Choice::donors` drops an archive that has any fault.

**Fix.** Such an archive lends what it can, and the backup names what its own copy lacks. Blocks after the damaged one in the same span still stay out, since they cannot be checked without it.

**Cost.** None.

**Test.** `cli::inventories::a_backup_leaves_out_only_the_damaged_part_of_a_history`.
