# New holders could not serve a pin, and got the parts all the same

**Found by** an independent model tester of the spread base.

**How it showed.** A fork on one server had a base that had left the window. After `grow`, that fork was lost at its first read of a moved part, and its server failed reads of those parts at the tip too.

**Cause.** A part answers a reader only if it has folded at least as far as the reader's base, and has *started* no fold past the reader's permit. Reports had only the first number. Donors lent pieces as of their own
server's permit, which another server's pin does not hold back, so a new part began past the pin. The old holders saw that it had folded far enough, and deleted theirs.

**Fix.** Three changes.

- A report has both ends of each part, and `Report::serves` tests both. A holder gives a part up only when the taker serves every reader that it serves itself.
- A donor lends a piece as of the part's own fold (`Base::intact_from`), so the new part usually does serve the pin.
- `readable_from` uses `started`. A pin that no holder can serve, as when all copies of a part were rebuilt under it, ends, and its server reads on.

**Wrong first idea.** The first change alone is safe, but `grow` then waits up to ten minutes for any pin, and a client that always has one would keep it waiting for ever.

**A trap.** A stripe's proof needs the top's nodes too, and the top's manifest cannot say how new those are: its `started` is the server's permit, and a top that was copied from a peer really is that new. So the base keeps the
last block folded into the top in memory, beginning at `started`. A donor that has restarted since the pin's block left the window therefore lends newer pieces, and the first change takes over.

**Considered.** Counting a part as missing while it cannot serve every permit. A server that is catching up has an old permit, so every holder would report all its parts.

**Tests.** The store's `faults`, `spread::moves`: `new_holders_serve_a_pin_that_is_older_than_they_are` and `a_part_is_kept_while_its_taker_cannot_serve_a_pin`.

**Cost.** The peers' report has a new form. In the second test's case `grow` waits for the pin.
