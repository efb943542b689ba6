# A view may leave the server on which it has published

**Seen** by an independent model tester, in the code.

**Cause.** `leave_if_sluggish` notes a publish, and is called only for ops that were not sent ahead. An executor's view sends its publish ahead whenever writes are in flight. A later call may then move the fork, which publishes again on the new server and closes the first fork.

**Effect.** No answer changes. Validators that still wait for the first server's steps may have to do the work themselves.

**Fix.** The publish is noted whether or not it was sent ahead. `a_view_that_has_published_behind_writes_in_flight_stays_on_its_server` failed without that.
