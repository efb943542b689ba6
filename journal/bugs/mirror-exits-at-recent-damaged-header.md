# A mirror exits for good at one flipped bit in a recent header

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 2.** Takes one disk fault and a restart. It is not behind.

**Promise.** Guarantees, Disks that fail: a flipped bit in the headers is repaired from a peer. operating.md: a mirror exits only for "damage that no server can repair".

**What came.** Each start ends with "cannot go on…: its store is damaged", and the advice to give up all that it has proved. The voter and the archive both have that record. 3 runs of 3. The same flip in an older header is repaired from a peer in 5 s.

**Cause (read).** A record that is read at opening keeps the store shut. `repair_store` mends layers and the base, but not the chain, which only the open store's scrub does. Members then copy the state, which a mirror may not.

**Rule.** `repair_store` should fetch damaged chain records as `scrub_chain` does.

**Siblings.** A late mirror without its window's layers also exits (seen once), though a proved copy needs only its headers.
