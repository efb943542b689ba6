# The TypeScript client could read no voter's status

**Found by** the Aztec adapter's tests. No release had it.

**How it showed.** `status()`, `chain()` and every sync of the adapter failed with "a malformed response".

**Cause.** [`admin lost`](../lost-voters.md) put each voter's run into its status. That was 64 random bits, and the client refuses a message with any number of 2^53 or more.

**Fix.** A run has 53 bits, as server ids and cursors do. To read this one field as a string would have left the trap for every other JavaScript reader.

**Tests.** Over 40 of the adapter's failed without it.
