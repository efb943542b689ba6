# `verify` passed a flipped bit in an archive's manifest

**Found by** an independent model tester of the tools.

**How it showed.** It was the only file of an archive in which `verify` missed a flip.

**Cause.** Opening works a span's end out again from its tapes, and said nothing of that.

**Fix.** `verify` reads each span's manifest itself. A server writes a damaged one again as it starts or scrubs, so the fault does not last.

**Test.** `forkwood/tests/cli/backup.rs`: `verify_finds_a_flipped_bit_in_a_spans_manifest`.

**Cost.** None.
