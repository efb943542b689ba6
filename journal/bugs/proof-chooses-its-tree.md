# A proof chose the tree by whose rules it was checked

**Found by** an independent model tester.

**How it showed.** A nullifier's proof, renamed to `notes`, was valid against the nullifiers' root for a value that they lack.

**Cause.** `proof check --root` took the tree from the file.

**Fix.** Whoever gives the root names its tree.

**Test.** `cli::one_off`, whose checks by root now name the tree.

**Cost.** `--root` needs `--tree`.
