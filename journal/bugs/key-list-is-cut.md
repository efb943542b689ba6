# Past 262,144 keys a list was cut in silence, and its block could not be verified

**Found by** an independent model tester.

**How it showed.** A block of 100,000 transfers gave a list without its last keys. A verifying view with that list said `unavailable`, and other validators read the rest one by one.

**Cause.** The cache's size also bounded the list, a dry run and `load`, and each just stopped there. Rust's `load` also cut any one entry of a list at 65,536 keys, so it loaded little of a long list that TypeScript had made.

**Rule.** A list is whole, or it is refused. Its limit is 2,097,152 keys, whatever smaller size the cache has. `load` splits long entries as a builder does.

**Options not chosen.** [The design](../large-and-deep-blocks-in-views.md) has them.

**Tests.** `large_views` in Rust, Python and TypeScript, and the test in `keys_read.rs`.
