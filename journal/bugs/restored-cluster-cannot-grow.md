# A whole base that was restored from a spread one could not grow

**Found by** an independent model tester of the tools.

**How it showed.** The new holders exited with "the base has 8 parts, but the settings say 4".

**Cause.** "Whole" was tested as "has one part", in three places. A copy without `[spread]` keeps its donor's cut, and so is whole in eight parts.

**Fix.** A donor says what it is (`DonorKind`), a server's status says whether its base is whole, and a base is given up if it has all of its parts and another cut than the settings. Reports carry their cut, so that a mistyped `parts` can never find
a majority, and delete a base on its word.

**Considered.** Restoring with one part, as the tester suggested. Clusters that 0.2.0 has restored would have stayed unable to grow.

**Test.** `growing.rs`: `a_whole_base_that_was_restored_from_a_spread_one_grows`.

**Cost.** Two peer messages have a new form.
