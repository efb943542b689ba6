# A view's seal failed if the view was dropped first

**Found by** an independent model tester of the Rust client: `let s = view.seal(); drop(view); s.await` gave `fork_not_found`, 20 times of 20.

**Cause.** The view's writer stopped as soon as its queue was closed, though the seal's future still held an interest in it.

**Fix.** It stops only when nobody has an interest. A seal, a commit and a publish queue one behind themselves, as on a plain fork, so they run even if every future is dropped.

**Tests.** "a seal outlives its fork's handle" and "a commit is not taken back with its future" in `crates/client/tests/call-rules.txt`. Without the fix the second failed; the first
depends on a race with the writer, and passed in that run. **Cost.** None.
