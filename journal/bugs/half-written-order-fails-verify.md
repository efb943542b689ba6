# A half-written order failed `verify`

**Found by** the test that fails each call of a fold, which excused it.

**How it showed.** An archive could neither write an order into its history nor remove the stub. `verify` then failed, though the whole order lay beside the layer.

**Cause.** It judged each file, and not each block.

**Fix.** It fails only for a canonical block that has no sound file.

**Cost.** None.

**Test.** `failing_disk::whichever_call_of_a_fold_fails_…`, without the excuse.
