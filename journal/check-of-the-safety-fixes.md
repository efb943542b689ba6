# An independent check of the safety fixes

An independent model tester, which wrote none of them, checked the fixes from 143983ac to 1df28497.

## The tests that they changed or deleted

It read the hunks of `git diff 143983ac 1df28497 -M --diff-filter=MDR` that take a line from a test, compared the names of all Rust tests, and read the replacements in `replica::lost`.
It did not run the old tests again. **No promise that still stands has lost its test, and no limit, timing or seed was eased to let a fault test pass.**

| Change | Verdict |
|---|---|
| 16 names are gone | 13 went with the override, and each has its row in [lost-voters](lost-voters.md#tests-that-were-replaced). Where the old test accepted a dropped block, the new one demands a refusal. Two were renamed. One was expected to fail, and its growth is [now refused](earlier-voters.md) |
| `servers_with_blocks_that_an_override_dropped…` | Weaker in one point, as the product is: numbers no longer leap after a wrong word of the operator. The manual says so |
| The command line's tests became one program | All 31 modules are in it |
| Two more expected failures, and the Aztec open cases | Plain tests now. The test of a late mount no longer waits for its server to rest, which is stricter |
| `--keep-going` in the conformance cases, the old data and the pile | They need the old behaviour. `cli::scripts` tests the default |
| Revocations | The client must be refused at once, not eventually. A sleep became a condition |
| The model | Its restarts and its assumption are the same. Two new large cases are ignored by default, like the three before them |
| The seeded Aztec runs get a third round of polls, and some cases an operator's rewind | Looser, by [design](aztec-held-heads.md): a reorg waits for every node. New cases assert that wait, and its end |
| `golden::a_stamp` lost its assertion that an election after a leap skips no numbers | Not listed anywhere. It is back, as `only_a_leap_of_the_terms_skips_numbers` |
| `restore` from a running server says "in use", and `assert_all_at` walks numbers from 0 | Not listed either. Both follow from the design, and are as strict |

Another such tester read the same hunks up to fa687d42, and found each promise's test as strict. Neither compared the deleted [tests of the strided base](tests-of-the-strided-base.md) with their replacements.

## Attacks that held

All ran on real processes of 48e09599, through the command line.

| Promise | Attack |
|---|---|
| A follower of the chain is never misled | 888 events, read a few at a time by cursor from a random server, among 40 rewinds and 10 restarts with a window of 4. `--changes` through a pause, a power cut and from nine blocks. Seven invented cursors were refused |
| A proposal that was called lost never becomes a block | 16 rounds, published or not, with and without a commit on its way, while its server was killed, restarted or paused, or all were. Seven were called lost, and stayed so |
| Earlier voters give way | Three of five came back as whole machines. Beside running later voters they caught up. After leading they all stopped |
| A server that was down has a revocation | A revoked admin read nothing there, and its four commands changed nothing. Most were told `outcome_unknown` |

Not attacked: the TypeScript client, a spread base, and cut links.

## What it found

[A removal](bugs/removal-sheds-unshown-history.md), [`admin lost`](bugs/lost-ignores-followers.md), [a kept authority](bugs/authority-kept-from-an-old-directory.md), and restores
[beside an archive](bugs/restore-lacks-an-archives-window.md) or [a gathered state](bugs/log-applied-to-renumbered-blocks.md). Earlier voters also [stopped a later one](bugs/earlier-voters-stop-a-later-one.md).

One small thing was fixed later: a restore from a gathered directory [named the wrong missing block](bugs/gathered-restore-names-wrong-block.md).
