# A `write` of 0 to slot 0 was acknowledged and skipped

**Found by** an independent model tester (`slot-zero-write-is-skipped`). Rank 1.

**How it showed.** Under a built-in genesis, slot 0 was set to 5 and then to 0. Both commits succeeded, and it read 5.

**Cause.** [The earlier fix](slot-zero-is-not-cleared.md) refused only a view's `put`. A list could still mean the pair as Aztec's padding.

**Rule.** While slot 0 is 0, to skip the pair and to store it give the same state. So a map refuses it only while slot 0 holds another value, counting the earlier items of the same call (`TreeSpec::check_slot_zero`). That needs one more look-up, and only in a call that has such an item.

**How a caller says that it pads.** We had planned a new mark on every request. None is needed:

| Call | What padding does there | So a script or an Aztec connector |
|---|---|---|
| A write, or a sequential insert | Nothing at all | Leaves it out (`Genesis::without_skipped_padding`) |
| A batch insert | It takes a position | Marks the batch `unchecked`, as it already did |

No message, log entry or file changes, and logged blocks replay from steps, which are not checked.

**Siblings.** No digest shows a map's empty item, so a match would hide its refusal. TypeScript sends such a write as it is. Rust first did too, and two tests of padded blocks showed the whole upload coming back. It now tries the item alone, which costs one round trip, and then matches without it. A Rust view no longer accepts it without the server. A view lists slot 0 when such a write is refused, so that a verifying view refuses it too.

**What is left.** A script's `[0, 0]` is still padding, since the conformance cases fix that. A verifying view whose witness lacks slot 0 takes the pair for padding. A client of an earlier release can still hide the pair in a match.

**Tests.** `padding::a_map_takes_the_empty_item_only_while_slot_zero_is_zero_or_its_caller_pads` and `a_view_and_a_verifying_view_refuse_alike`, which had asserted the skip. TypeScript's test of matches now runs on both kinds of genesis. Both connectors are compared with Aztec while slot 0 holds 5. The store's model has the rule, and so has TypeScript's `any steps give the answers and roots of a plain fork, through evictions and cuts`, which failed in CI because it expected the skip, as did Rust's `any_sequence_gives_what_a_plain_fork_gives_whatever_fails`. So did `losing_fork::a_loser_in_use_keeps_its_own_view_past_the_window` and `a_loser_over_the_pin_budget_gets_an_error_and_no_later_data`, which store a value in slot 0 and pad: the model of `chaos` lacked the rule. Their load is unchanged, but a fork's turn that pads is now refused. `limits::a_fork_that_is_revoked_while_it_reads_gets_its_own_view_or_an_error` hung: its padded writes were refused, by the store and the model alike, so its blocks were empty and passed no budget. The model tests' sound writes now leave out the padding that would be refused, which a write had skipped. The conformance runners in Python and TypeScript leave the padding out, as `forkwood run` does.

**Cost.** A program or an older connector that pads its public writes is refused once slot 0 holds a value. Aztec's slots are hashes, so it never does there.

**The independent checker** still expects the skip from its Python clients, so it now reports violations on two new seeds (97 and 231). Those that were read begin with this refusal, after which its model and the fork differ. It needs the rule, from a tester who did not write it.
