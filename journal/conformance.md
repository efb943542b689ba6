# Checking the answers against Aztec

**The cases.** The first run of the 14 cases on the embedded store passed 11. The three random ones differed in one way: a rewind
`from` a number that was never given out answered `block_not_found`, and the cases expect `stale_base`. No root, path or witness differed.

**New scripts.** Twenty generated scripts (seeds 9100 to 9119, 30,463 lines, half on each profile, four with a full block) were answered
by Aztec's world state 4.1.2. After that fix Forkwood gave the same answers to all of them, embedded and on three servers.

**A tiny window.** The cases stay within the default window, so they never read folded state. Running them unchanged with a window that
is just wide enough does little better: the random cases read up to 13, 22 and 30 blocks back, of chains 9, 19 and 44 high, so only one
would fold anything. Accepting `block_pruned` for any answer would pass a store that prunes too much.

The test instead finds the smallest window in which every commit and rewind of a case still applies, and leaves out only the lines that
name a block which may be pruned by then, and the forks made from such blocks. Every line that is left must match exactly, and more than
half must be left.
