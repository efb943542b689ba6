# The socket made the wrong genesis for Aztec 6.0.0

**Found by** an independent model tester, from Aztec's source. The script is `aztec-6-genesis-differs`.

**How it showed.** The archive had another root than the one that Aztec publishes, and block 1 was refused.

**Cause.** 6.0.0's header has `tx_effects_tree_root` in front of the global variables, so its hash has 24 inputs. The socket hashed 23, as the older server of our tests does. Both are started with the same kind of options.

**Fix.** The socket makes the longer header if there are prefilled nullifiers, which by Aztec's source every production node of 6.0.0 passes, and the older server cannot take. `FORKWOOD_AZTEC_HEADER` overrides that.
A state with blocks keeps its header, so what 0.3.0 stored opens. An embedded store that 0.3.0 made for a node of 6.0.0 has no blocks, and is made anew.

**Considered.** Always the longer header, with a setting for the older one: every node that worked with 0.3.0 would need that setting. Waiting for the first block to tell: the node reads the genesis root before it syncs.

**Test.** `genesis.test.mjs`. Its first test failed on 0.3.0. No program of 6.0.0 could be had, so the place of a timestamp other than 0 is from reading the header's type.

## Three more, from reading

| Fault | Fix | Test |
|---|---|---|
| A status gave the node's own mark as the oldest historical block, though the window had passed it | It gives the later of the two, and at most the node's tip | `the oldest block in a status can be read`, which failed on 0.3.0 |
| The default window of 512 was too short, and only a warning said so | The socket's geneses get 2,048, and a shorter window is refused | `a window that is too short is refused…` |
| The error advised `rewind --to N`, which drops newer blocks if it is run later | It advises `--from` too | `a node that lags on an orphan which the cluster never held…` |

Later source sends the genesis in an `Init` request. That is not served: there is no build to test it against, and the socket refuses such a start for its missing options.
