# A restored archive whose volume was late at its first start was believed to have no old blocks

**Found by** an independent model tester.

**How it showed.** After `restore` and `found`, the archive's first `serve` met an empty mount point. Block 5 was `block_pruned`, `backup` said "verified" without blocks 0 to 16, and `admin remove` let the only archive go without `--drop-history`.

**Cause.** The founders logged the archive but no history, and "may have every block" held only until it had told of any history. The new, empty one did.

**Rule.** No history ends the doubt about another. The founders log `ExpectHistory`, which gives the archive a history that may have every block, as an archive of 0.2.0 has. `found` gives the restored history the id 0, and only that id ends the doubt. The entry also counts if the archive was quicker, and has enlisted already.

| Not chosen | Why |
|---|---|
| The founders log the restored history's id and ranges | They are restored on other hosts, perhaps from sources without the history |
| Change what `ExpectArchive` does | A server that replays a log of 0.5.0 would doubt for ever what the others believe |
| End the doubt only once a history has every block | One that began at a later block never would |

**Cost.** An archive that is issued before the founding, and then started empty, cannot be told from one whose volume is late. It must be restored and founded, or issued after the founding. Otherwise its refusals say to replace it, which `restoring_from_several::one_that_was_issued_before_the_founding_and_started_empty_is_replaced` does.

**Tests.** `restoring_from_several::so_it_is_until_it_has_run_with_the_history_that_it_was_founded_with`, and for both orders of the entries `histories::a_first_history_is_expected_whether_or_not_another_has_spoken`.
