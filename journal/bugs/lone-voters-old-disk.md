# A voter with a disk from when it was alone led a chain of its own

**Found by** an independent model tester of the replication. This is the full account for
[first-voter-forgets-the-others](first-voter-forgets-the-others.md) and [two-first-voters-old-disks](two-first-voters-old-disks.md) too.

**How it showed.** A cluster of one was grown to three, and acknowledged block 2. Voter 1 came back with a disk from before the
growth, was ready at once, gave block 1 as the tip, and acknowledged another block 2.

**Cause.** The survey took "all members" from the longest log that it heard. Its argument was that every change is on a majority
of the old set. That proves nothing once the whole old set is a minority of the present one, since all of it may then forget: one of three, two of five,
three of seven. The model missed it, because it began with three voters whose first entry already named the newcomer.

**Fix.** Nothing in an old data directory can tell, so the knowledge has to be elsewhere. Each voter writes the newest members that it knows
to be committed to a *voters file* beside its config (`raft/voters_file.rs`), and reports them in its standing. No survey ends while an answer has recorded
a change that no log heard reaches. A newcomer gets its vote only after a majority of the present voters has recorded it as a learner
(`raft/witnesses.rs`), so the record always comes before the change, and a change never has to wait half-way.

**What we weighed and dropped.**
- *Wait for every voter in the config, and refuse `add-voter` until the configs name the newcomer.* It rests on the same assumption, that a file outside the
  data directory is not rolled back. But it costs an edit and a restart for each addition, a config that names a removed voter makes a restart wait for ever, and
  it has no answer for three grown to seven, or for [replaced voters that run again](old-disk-stuck-beside-removed-voters.md).
- *Wait a moment for callers.* A partition defeats it.
- *Refuse to start without a writable file.* It would stop clusters that never change their voters. Only an addition is refused.

**What this left.** If the file goes back in time with the data on every server of an earlier set that had the change, those servers are bit for bit the
cluster as it was, and no rule that lets that cluster start can stop them. We took that to be unfixable, and later
[refused the growth](../earlier-voters.md) that makes them a minority.

**Tests.** `replica::former_voters`: `a_voter_with_a_disk_from_when_it_was_alone_waits`, `the_first_two_of_five_with_old_disks_wait`,
`the_first_three_of_seven_with_old_disks_wait`, `no_voter_is_added_until_the_others_can_record_it` and
`a_damaged_voters_file_is_not_taken_for_none_and_is_written_again`. All failed before the fix.

**The model** can start before the newcomers are named, lets a lone voter elect itself, and lets removed servers lose anything. Without the fix it finds this bug, the one of two in five, and
[removed-voter-vouches](removed-voter-vouches.md); with the file rolled back it finds this one again, and not the last. It grows a cluster by several voters in one step, and has no room for seven.
It showed two more things. A new machine that has caught up but not yet written the newest voters to its file, and then gets the old machine's data, is unprotected; the model assumes that moment away. And if half of the old voters or more leave in
one step, and only they and the leader have the last step when the leader loses it, nobody can be elected: they refuse every shorter log, and cannot campaign. That takes a replacement among two
voters, or two commands that merge into one step. It loses nothing, and has [its own fix](leaver-blocks-election.md).

**Cost.** One small synced file for each change of members. Its directory must be writable before a voter can be added, so the systemd unit and the compose file
allow that. Founding anew under the same name, after a change of voters, needs the file deleted. `Standing` has a new field. No stored format changes.
