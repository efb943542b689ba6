# A commit waited again for a builder's server that was known to be silent

**Found by** an independent model tester. It takes a builder's server that freezes just after it has published. It cost time only.

**How it showed.** Validators gave the server up after a second, and one of them committed the block. The other servers had it 2.5 to 2.9 s after the freeze, where a frozen builder's server is to cost at most 1.5 s. That was in 20 of 37 freezes, on five servers and four holders.

**Cause.** A server whose validators retrace a block runs its publication, and that run outlasts its origin's silence, for the forks that may still follow it. Only forks looked at the silence. A commit, a squash and the copying of a proposal each gave the run 1.5 s of their own, and the proof of a copied proposal waited for it with no limit.

**Rule.** All four wait through `Drafting::wait`, which ends when the origin falls silent. Ending the run itself was the other way, but after a short pause of the origin no later validator there could then have followed the block.

In 21 more freezes every server then had the block within 1.3 s.

The witness of a published block needs its steps, and still waited 3 s for them. It now ends that wait by the same rule, and takes the committed block.

**Test.** `faults::extents::checkers::a_commit_does_not_wait_again_for_an_origin_that_a_validator_has_found_silent` in the store failed before.
