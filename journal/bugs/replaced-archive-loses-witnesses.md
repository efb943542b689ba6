# A replaced archive took the old blocks' witnesses with it

**Seen** by an independent model tester. A second archive copied the history, and `admin remove` let the first go. No block from before the second one's start had a witness any more, and the refusal blamed an old release or a backup.

**Cause.** A history is copied as layers. The order of a block's writes came from a peer only when its witness was asked for.

**Fix.** An archive fetches the orders that it lacks in the background, from the tip back to the first block of which no peer has one. The test is in `cli::witnesses`.

**Left open.** A backup still lacks them. `admin remove` [came to wait for them](removal-outruns-the-orders.md).
