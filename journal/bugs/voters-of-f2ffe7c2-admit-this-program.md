# Voters of commit f2ffe7c2 admitted this program

**Found by** an independent model tester (`prior-voters-take-this-program`).

**How it showed.** An emptied voter got this program, beside two of f2ffe7c2. It copied the state from them and voted, but never got ready, since it refused their calls.

**Cause.** That program takes any call whose envelope has 6 in its first field. That field had since become the cluster's version, which is 6 too, though several messages had changed.

**Fix.** The version has a field of its own, and the first is reserved. Every earlier program finds 0 there, and refuses the call.

**Test.** The line `Envelope` in `crates/replica/golden/messages.txt` holds the bytes. Only the tester's script runs the two programs together.
