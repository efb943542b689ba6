# Four more small faults of the tools

**Found by** an independent model tester of the tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A certificate that root renewed in place could not be read by its server | The new file was root's, with mode 600 | It keeps its owner and mode, as do the configs that `upgrade` and `grow` edit | `a_renewed_certificate_keeps_its_owner_and_its_mode` |
| Two `grow`s at once left holders that neither recorded | No lock | `grow` locks `--dir` | `a_growth_names_a_dead_follower_that_it_waits_for_and_keeps_another_growth_out` |
| Beside a dead follower, `grow` waited without a word unless it had a terminal | Only its progress bar said so | It names the server on standard error | The same |
| A backup's message hid an archive's gap | It gave only the first block | It names each gap | `a_history_that_is_damaged_or_gone_is_neither_verified_nor_left_out` |

**Cost.** None.
