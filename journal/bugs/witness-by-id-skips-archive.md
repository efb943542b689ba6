# A witness that was asked for by a proposal's id never went to an archive

**Found by** an independent model tester of the archives.

**How it showed.** It was `block_pruned`, though the same witness by its number came from the archive.

**Cause.** For an id, the clients turned to the archives only after `fork_not_found`.

**Fix.** They also do so after `block_pruned`.

**Test.** `test_an_archive_gives_a_witness_by_its_proposal_s_id` in `clients/python/tests/test_surroundings.py`, and the test of a committed proposal in `clients/typescript/test/archive.test.ts`.

**Cost.** None.
