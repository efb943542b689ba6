# A dead run's late hold can outrank the next run's

**Found by** an independent model tester of [the random leap](cloned-sockets-share-a-hold.md), which caused it. Rank 3.

**How it showed.** A named adapter's first hold stalled on its way, and arrived after the node was killed and restarted. The new run's reorg then waited for that hold, until finality or an operator's `rewind`. No block was dropped. The socket's hold could be outranked in the same way.

**Cause.** Both runs leap from the same `seq`. Half of the time the dead run's leap is larger, so the live one took a new id.

**Fix.** In both connectors, a run leaps again as soon as its first hold is logged, by a constant that exceeds any first leap. The second request names the same head, so it releases nothing. It outranks a dead run's first request by that constant, and its second by the live run's first leap. Two runs that start together keep their order, so the lower still takes a new id. The socket notes the second request beside its directory, since the release of a cleared directory counts from the note.

A leap that rises with the chain's version would not fit the adapter's 53 bits.

**It stands** if the late hold arrives between the next run's question for the `seq` and its first hold. For the adapter that is one round trip, and for the socket the rest of its start. The run cannot tell that hold from a live twin's. It could leap over it, but would then move a hold that the twin relies on, so we left it.

**Tests.** `the late hold of a dead run bars no reorg of the next`, in the adapter's `reorgs.test.ts` and the socket's `reorgs.test.mjs`. The adapter's was expected to fail until now. `expected to fail: nor does one that arrives just before its first` shows the rest.

**Cost.** One more log entry at each start. An adapter's name now lasts for at least 4 million starts, and not 8.
