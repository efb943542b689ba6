# The adapter reported a dropped and replaced block as synced

**Found by** a model's review of the fix of [adapter-lagging-node-drops-chain](adapter-lagging-node-drops-chain.md).

**How it showed.** 0.2.0 documents `stale_base` for such a block. That fix made the call succeed, and replaced the assertion.

**Cause.** A node that is refused A3 is never given the A4 that proves a return. But the new assertion was weaker: a program that takes success to mean that the cluster has its block was no longer told otherwise.

**Fix.** The call is `stale_base` again, each time. The head moves to the block all the same, so Aztec's next round brings its child. 0.2.0 also moved the head on this refusal, to the replacement, so syncing the replacement without an unwind still works.

**Test.** The old assertion is back in `a reorg unwinds the cluster once`. `each dropped and replaced block…` in `reorgs.test.ts` is new. The tests' `poll` now makes another round after a refusal that moved the head, as Aztec does.

**Cost.** A node that lags logs an error, and needs a round, for each dropped block. After the refusal it reads the dropped block, where 0.2.0 read the replacement.

**Considered.** Refusing without moving: a return would need an operator after every restart. Refusing only the first time: a retry would be the same false success.
