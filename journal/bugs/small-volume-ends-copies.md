# A small volume for the log ended peers' copies of the state

**Found by** a model, reading the code.

**How it showed.** In a test. With `raft/` nearly full and much room for the layers, a donor dropped every layer that it kept for a copy, which must then start again.

**Cause.** The [limit on those layers](failing-copy-fills-voters.md) followed the fullest volume.

**Fix.** It follows the volume of `layers/`, where they lie.

**Test.** `replica::room::the_layers_that_are_kept_for_a_copy_that_fails_give_way_to_blocks`.

**Cost.** None.
