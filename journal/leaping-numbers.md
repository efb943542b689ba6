# Block numbers leap after `admin lost`

## The problem

One voter lags, one dies, and the third is put back as a whole machine. The two that answer are then exactly as a power cut would have left them, so no check can refuse
`admin lost`. A tester got blocks 2 to 14 acknowledged, and then a second block 2, in 3 of 3 runs. The blocks cannot be saved. But a number that names two blocks
makes every cache and indexer wrong in silence, and that can be prevented.

## Options

| Design | Verdict |
|---|---|
| Leap only if something looks old | The case is that nothing does |
| A `SkipNumbers` entry after the election | Lost if that leader dies first, and blocks can overtake it |
| A fixed leap | Two commands on different parts of the voters [share numbers](bugs/two-overrides-share-numbers.md) |
| A leap from the clock | No answer may depend on a clock, and a restored machine may have an old one |
| **A random leap in the fence's term** | Taken. Every voter has synced it before any goes on, and every later leader inherits it |

A term's low 40 bits count elections, and the bits above are the series that the log has added. The leap at an entry is the difference from the entry before, so there is no new state.
Logs of 0.3.0 leap by billions of terms, at most 429 of them, which fit below. `status` shows only the low bits.

A restore draws from an eighth of the series that are left, which lasts for about 180 draws. This command is used far more often, so it draws from a 256th: at first one of 8,192.
After a thousand uses a restore still has over 10,000 choices. When none is left the command is refused.

## What we got wrong

We took a restore's leap to be all that readers needed. But a leap also forgot the kept events, so a sound `admin lost` would have ended the cursors of indexers that lagged. The test
across the leap found that. So this leap is a command of its own, `SkipSeries`, which keeps them. Keeping them at a restore too changed what an indexer gets there. And a cursor of 0.3.0, which has no tag, was refused after any leap; it is now refused only if the numbers have leapt further than the log made them.

## Costs, and what stands

- Every use leaps, though nearly all lose nothing. Programs that keep 32 bits, or add one to a number, break, as after a restore. The command's question and the changelog say so.
- The chain's version leaps too, so a conditional commit that spans the command is refused once.
- Two commands that know nothing of each other draw the same leap once in 8,192 times.
- Cursors did not leap at first, so a lost event's later named another. They now [carry a mark](bugs/cursor-skips-blocks-after-leap.md).
- An entry at the end of a survivor's log, which the lost history had replaced, is committed before the leap, under a number that the lost history gave to another block. It cannot be renumbered, since after a
  power cut the same entry may have been acknowledged. We thought that this takes a well-timed snapshot. It takes only [a former leader among the survivors](bugs/fallen-leaders-block-precedes-the-leap.md). The command now [drops such entries](chosen-entries.md).

## Tests that changed

| Test | Change |
|---|---|
| `lost::a_running_leader_is_fenced_too_…`, `a_repeated_command_…`, `cli::lost_voters::after_a_power_cut_…` | They asked for the next number. They now ask for the same parent and the next serial or height, and the first two for a later series |
| The checker of `forkwood chaos` | It asked for the next number. It now asks for the next serial, and allows one leap for each command that was sent |
| `cli::migration::one_copy_may_be_dead` | Its one new block must have the released serial, height and roots, where it had the released number |
| `cli::lost_voters::a_data_directory_from_the_last_seconds_…`, which was expected to fail | It is `a_whole_machine_that_was_put_back_gives_no_number_twice`, and passes |
