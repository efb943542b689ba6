# A fork whose writes were all acknowledged could not be rebuilt

**Found by** an independent model tester of the Rust client, on servers of 2 GiB.

**Cause.** The record keeps a submit's changes without its reads. The cut at 1,024 ops then packed four times as many inserts into a request as any server had taken, though a comment said that this could not be.

**Fix and cost.** Those of [submit-not-cut-to-fit](submit-not-cut-to-fit.md): a replay is cut like any submit, to fit any server.

**Test.** `small_server::a_replay_is_cut_to_fit_though_it_leaves_out_the_reads`.
