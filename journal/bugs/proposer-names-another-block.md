# A proposer could have a block committed that nobody had voted for

**Found by** an independent model review of the manual.

**How it showed.** `commit_proposal` and `commit_squashed` checked no roots, and the manual's examples used them. A script could not name sizes at all.

**Cause.** The safe form was only advice.

**Fix.** A proposal remembers that its fork was opened without the right to commit, and its copies do too. A commit or a squash with such writes must name every tree's root and size. To demand that of all proposals would have broken sequencers that commit their own.

**Test.** `server::proposers::no_write_of_a_proposer_is_committed_unless_all_roots_and_sizes_are_named` and `cli::scripts::a_commit_takes_roots_with_their_sizes_as_a_script_prints_them`. `server::squash` and `chaos` now name the roots, and are otherwise as they were.

**Cost.** Such committers must name the roots.
