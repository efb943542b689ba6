# `witness check` called a double spend valid

**Found by** an independent model tester.

**How it showed.** A forged witness called the indexed trees append-only, and appended the hash of a spent nullifier. The command showed the true parent's roots, and "Valid".

**Cause.** With no trees given, the command took their kinds from the witness.

**Fix.** It takes the default profile, as `proof check` does. The verdict names the trees, and says whether the roots are a block's or the witness's own claim, in JSON too. To pick whichever built-in profile fits would still let the witness choose.

**Test.** `cli::witnesses::a_saved_witness_shows_its_roots_with_no_server_and_a_bad_one_exits_1`, whose checks of an Aztec witness now name that profile.

**Cost.** Users of other trees must name them.
