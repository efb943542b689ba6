# An archive vouched for orders that a peer had got back

**Found by** an independent model tester.

**How it showed.** An archive's volume came back, and its successor copied the blocks. `admin remove` then passed, and 37 of 50 witnesses were lost.

**Cause.** A round of gathering was doubted only after a lost order or a new peer.

**Fix.** The removal subtracts inventories, and an archive that lacks any order asks for its peers' each second. See [the inventory](../inventories.md).

**Cost.** An archive whose orders do not reach back to block 1 sends each fork server a small request every second.

**Test.** `cli::inventories::a_history_that_comes_back_goes_only_once_its_witnesses_are_copied`.
