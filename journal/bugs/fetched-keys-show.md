# An insert's rounds showed which keys a builder was writing

**Found by** a test of the look-ahead's secrecy.

**How it showed.** On a spread base, an insert made no round to the holders if another identity's write of the same key had been prefetched and had yet to end. A client can ask for that count.
The moment lasted one request. A look-ahead would have made it a hundred.

**Cause.** Fetched searches were found by key alone. A write always asks for itself, but an insert takes what is at hand first.

**Fix.** A search is found only by the client that it was fetched for.

**Test.** `store/tests/faults/extents/look_ahead.rs`: `another_client_s_rounds_do_not_show_which_keys_a_builder_has_queued`.

**Cost.** Eight bytes a search.
