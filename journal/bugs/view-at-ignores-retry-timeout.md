# A view that was opened from a header in an outage ignored its `retry_timeout`

**Found by** an independent model tester of the clients.

**How it showed.** With 60 s allowed and an outage of 8 s, it failed for good after 5 s.

**Cause.** Only a branch's opening was retried.

**Fix.** Both open through `open_within`.

**Test.** `a_view_of_a_header_goes_on_opening_through_an_outage` in `crates/server/tests/server/view_edges.rs`.

**Cost.** None.
