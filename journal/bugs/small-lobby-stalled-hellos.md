# With few open files, one address's stalled hellos held up the others

**Found by** an independent model tester of the fix of the small lobby.

[The account of the small lobby](small-lobby-blocks-other-addresses.md) has it.
