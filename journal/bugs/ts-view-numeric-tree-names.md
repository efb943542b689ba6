# TypeScript: a view swapped two trees' roots if one's name was a number

**Found by** an independent model tester of the clients.

**How it showed.** With the trees `notes` and `1`, each had the root and size of the other until it was written.

**Cause.** The order of an object's values was taken for the genesis's, and JavaScript puts keys that are integers first.

**Fix.** The roots are looked up by name.

**Test.** `call-order.test.ts`: "a view tells a tree whose name is a number from the others".

**Cost.** None.
