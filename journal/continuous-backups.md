# Continuous backups, and backups in shares

**Problem.** A backup was one process's copy of the whole state. 10 million leaves took 39 s of CPU and 1.1 GB, so 2 billion take about 35 minutes and 20 billion 6 hours and one disk of 2.2 TB. All that came after it was lost with the cluster,
and there was no way back to a final block.

## What follows the copy

| Option | Bytes a block at peak | A restore | Against |
|---|---|---|---|
| Layers | 25.6 MB, or 15 GB an hour | Folds them | Eight times the target of 2 GB an hour |
| Slices, for each share | Several times the log, since a changed leaf brings its group | Each holder alone folds its own | Only final blocks have slices, so the backup would trail by a window, and lack dropped blocks. Every writer must run for ever |
| A follower that is no member | No history at all | None | It has one block, and needs a server's cores |
| **The log's entries** | The steps | Hashes every block again, beside all leaves | That work, which [restoring from survivors](restoring-from-survivors.md) already did |

The log also has the rewinds, finalizations, verdicts and revocations, so a restore is the same state machine over the same entries, and stops early. Only committed entries are sent, so a change of leader needs no rule.

The voter adds the block that each commit became. So a restore knows before any copying whether N is covered, and a gap is named in blocks. It also checks each verdict against that.
A refused commit loses its steps, so racing builders cost nothing. Each entry carries the cluster's founding digest, since a segment of another backup has the same name.

A log that has lost its last file looks like a shorter one, which would be a false success. So `followed`, outside the log's directory, names the newest segment.
A gap after N refuses too: the revocations beyond it would be lost without a word.

## One state from several writers

No piece can be had as of an old block, so each share ends at whichever final block its writer has reached. To apply the log, all leaves must be readable as of one block.

| Option | Against |
|---|---|
| Pin one block for all | A pin ends after ten minutes or 4 GB, and for good reason |
| Each share is a whole copy but for the leaves | Every writer fetches the window, 6 to 9 GB, and all must still end within one window of each other |
| Shares follow slices until a block that is agreed at the end | They must all run until then, and a killed one undoes the agreement |
| **The first writer keeps the layers from its start until the last share is written** | It stores those layers. The writers must hear of each other |

A share is then just a stopped holder, and the first writer's store is a fork server's. So fetching, proving, verifying and restoring are the code that holders and [survivors](keeping-holders.md) had.
The extents' size is the backup's own, chosen for an even deal, since pieces and slices do not depend on a cut.

No floor waits for a share, and a whole base deletes each layer as it leaves the window. So a writer pins its donor's oldest block, and moves the pin every five seconds.

**How they hear of each other.** A shared directory would rule out separate disks. The log would keep for ever what matters for minutes. So each writer posts a note with every voter, in memory, four times a second.
The first draws a *round* for each of its runs, and counts only fresh notes of that round. A share is durable before it says so, and no command succeeds before the first has said that the round is complete.
After that a share never changes, so the next day's command cannot overwrite it.

The lag goes the same way. A metric in the backup's own process would vanish just when it matters, and would need another port and certificate.

## Where a restore works the blocks out

A store without leaves cannot fold, so it keeps a layer of each block. A whole one folds, and needs the disk for all leaves. The restore takes whichever is smaller.
Having the new holders fold while the log is applied would need neither, but it would need the cluster running before it is founded.

Each host applies the whole log, unless it is given a restored voter's data. That is the price of the small log.

## What it costs

The [figures](figures-before-0.4.0.md#backups) are from a busy machine. The roofline of both commands is hashing each leaf once, since no donor is trusted: about 3.8 µs of CPU a leaf there, against 107 bytes of disk.
Twelve writers spend 76% of their CPU in the hash kernel, and about a tenth more in all than one writer. The servers' relaying adds a sixth. The log takes 1.54 MB a block, where the leaves alone are 1.536 MB.

Applying the log runs at only nine times the chain's own speed, one block after another. So a day-old copy costs nearly three hours, and the age of the copy, not its size, sets the time of a restore.
Hashing the next block while this one is linked and written would be the first thing to try.

We tried to count missed slots beside twelve writers. Other work took the machine's load from 225 to over 450 during that run, and the control before it had barely kept the clock, so it shows nothing.

## Wrong guesses

- We expected the log's entries to need cutting into chunks, as layers do for a backup. A reply may have 255 MB, which is more than any entry.
- We took a share's floor to be one block. A holder spools slices only for extents that have reached `drop_to`, so that must stay at the previous pin.
- The log's directory was first `log/`. An operator may well have such a directory in a `data_dir`, which would then have passed for a backup.
