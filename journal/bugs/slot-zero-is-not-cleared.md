# Setting slot 0 to 0 was acknowledged and dropped

**Found by** an independent model tester, who built a rollup on a genesis of their own.

**How it showed.** `put(0, 5)`, commit, `put(0, 0)`, commit. All succeeded, and slot 0 read 5. Its sibling: key 0 is in every set, and yet adding it succeeded any number of times, each taking a position.

**Cause.** The empty item is Aztec's padding, and every genesis had Aztec's rules.

**Rule.** An indexed tree refuses the empty item, in `write` and in both kinds of `insert`, unless its genesis has `aztec_padding`. A map skips padding, so `put` cannot mean it, and is refused under every genesis. A view's `insert` of key 0 does pad a set, so it follows the genesis. Servers, views and witnesses call the same two checks in `trees/src/rules.rs`; TypeScript's views have their own. A match is not tried for such a write, since it would pass unseen. An append-only tree stores its zeros, and is unchanged.

**What keeps working.**

- A genesis is stored with postcard, and the flag takes a third value of the seed's tag. So every earlier state has padding, with its bytes unchanged. Blocks replay from steps, which are not checked.
- Earlier clients refuse a genesis file with an unknown key, so the description carries the flag beside the text. The founders' digest is unchanged for a padded genesis.
- Exports and clusters' directories have files without the key. One with a name that Forkwood gives pads by default. One with a user's name still fits the padded state that it once made, but a new state from it has no padding.

**Not chosen.**

| Option | Why not |
|---|---|
| Store it | The empty step means padding in trails, digests, layers and witnesses. All four formats would change, for one slot |
| Refuse only while slot 0 is not 0, with no flag | Aztec's own blocks could then be refused, and existing states would answer differently |
| Take five trees with Aztec's names for Aztec's | A user's rollup is likely to have just those |
| No padding in `ledgerline` | Its roots and answers are defined as Aztec's, and programs that follow the manual pad it |

**Tests.** `cli::padding`, `old_data` for an earlier state, `bad_input` in the trees crate, `padding.test.ts`, and `test_a_put_that_would_pass_for_padding_is_refused`.

**Cost.** Slot 0 cannot go back to 0. Under a padded genesis a `write` still skips that pair, as Aztec does.
