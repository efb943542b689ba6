# A restore left out a source whose `chain` it could not look at

**Found by** an independent model tester, who failed each of 400 calls of a restore in turn.

**How it showed.** One failed `stat`, or a link that led nowhere. The restore was "verified" with 5 of 15 acknowledged blocks.

**Cause.** `Store::exists` was `Path::exists`, which calls any error "no". The source was then taken for a holder.

**Fix.** One function, `may_exist`, is false only if the name is known to be absent, and whoever then opens it meets the error. We went through every `exists`, `is_dir` and `is_file` of the source, and changed those whose "no" leaves something out or lets it be replaced: a followed backup's log, a share, `import`'s roots, an authority, a part in an upgrade, and a span's new base.

**Test.** `cli::restoring_from_several::a_source_whose_chain_cannot_be_looked_at_is_not_left_out`, which fails on the program before the fix.

**Cost.** None.
