# TypeScript: a view that was used within its lease lost its fork

**Found by** an independent model tester of the clients, with no fault.

**How it showed.** Under a lease of 20 s, a `get` 17.4 s after the one before was `fork_not_found`, once the base had left the window.

**Cause.** [The first fix](ts-view-lease.md) renewed only during a call that came over a quarter lease after the last renewal. A call within that quarter was followed by none. The Rust view never had this.

**Fix.** Such a call sets a timer for the quarter's end, which keeps no process alive. It sends an empty request, which needs no answer.

**Test.** `call-order.test.ts`: "a view's last use is followed by a renewal".

**Cost.** One more small request after a view's last use. If its stream is broken then, none is sent, and the view lives for at least three quarters of a lease.

**A first fix** made an ordinary call from the timer, and [lost idle views to outages](ts-idle-view-lost-in-outage.md).
