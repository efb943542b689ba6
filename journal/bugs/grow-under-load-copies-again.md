# Under load, new holders copied the state again and again

**Found by** an independent model tester of the fixes, as a lead.

**How it showed.** At 20 to 60 blocks a second and a window of 4, the first `grow` of a tiny state took 28 to 68 s. The holders logged "it is at block N by now", and copied the state again. With 15 ms added to each sync it had not ended after 150 s.

**Cause.** A server without parts cannot hash a block, so it needs the layer of each block after its copy. Nobody kept those. It sent no report until its store was open, and a whole base waited for holders only once a majority of them
had every part. So one that was a window late, at the end of its copy or at any time while it fetched, had to copy again and lost what it had fetched. By the code, its last report then held the other holders back for 30 s, which made
the whole bases refuse it as being ahead of them.

**Fix.** A server of a spread base reports from the start of its copy, and permits what its donor permitted then (`spread/notice.rs`). Until the holders have every part, a whole base folds no further than each permits.
One that trails for longer than a pin lasts is passed over, as among holders.

**Tests.** In the store's `faults/spread/moves.rs`: `whole_bases_keep_the_layers_that_their_first_holder_needs_to_catch_up` fails without either half, and `holders_keep_the_layers_that_a_new_server_needs_to_catch_up` without the first.
[The bounds](full-new-holder-fills-whole-voters.md) have a test of their own.

**Cost.** While a server copies a spread base's top and layers, the others keep their layers as for a pin, and for half of `lease_ms` more if it dies. The copy begins up to 0.5 s later if a server is silent.
