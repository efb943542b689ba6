# The socket guessed the version of the genesis header

**Found by** an independent model tester.

**How it showed.** A node with the header of Aztec 6 and no prefilled nullifiers got a wrong archive root. Once it had a block, `FORKWOOD_AZTEC_HEADER` was ignored without a word.

**Cause.** Any prefilled nullifier stood for 6, and none for 5. But that option is older than the longer header, and a network may prefill nothing.

**Fix.** The socket chooses only on evidence: the six nullifiers that 6.0.0 publishes, requests without ids (which came before the longer header), or a state that has blocks. Otherwise it asks for the variable, at its start or in answer to every request. A variable that contradicts a state's blocks is refused.

**Considered.** Always demanding the variable would stop 6.0.0, which is known.

**Test.** `a node that may have either header…` and `a state with blocks is refused…` in `genesis.test.mjs`. The comparisons with ids now name header 5.

**Cost.** Some nodes that were guessed right must now set the variable. The order of those changes in Aztec is from reading its source. A state that 0.4.0 guessed wrongly, and that has blocks, is found only by naming the header.
