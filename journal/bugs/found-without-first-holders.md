# `found` took a restored server without `first-holders.toml`

**Found by** [the drill](../operator-generator.md), in 0.5.0 too. Rank 1, by its second form.

**How it showed.** The file was not copied to one host. A restored archive of a spread cluster was founded, and then waited for ever, since its founding state differed from the voters'. A voter of a whole state did not learn of the restored archive, and called its blocks pruned while its volume was late.

**Cause.** A missing file meant "no holders and no archives".

**Rule.** A state that has blocks is not founded without the file.

**Test.** `cli::kept_authorities::a_restored_state_is_not_founded_without_the_list_of_its_fellows`.
