# Two overrides gave one number to two blocks

**Found by** an independent model tester, with the script `two-overrides-share-numbers`.

**How it showed.** Voter 3 was down, so voters 1 and 2 skipped their catch-up, and acknowledged block 20,000,002. Later voter 1 was down, and voter 2's machine was put back to before that. Voters 3 and 2 skipped, and acknowledged another block 20,000,002.

**Cause.** An override let a cluster go on under its own name after it had lost a majority. It chose its leap from what the voters that it heard remembered.

**Fix.** The override is [gone](../lost-voters.md). One silent voter and one that was put back are a lost majority of three, and the cure for that is `restore`, which founds a cluster with another name. `admin lost` refuses if a voter's log is shorter than its voters file says.

**Test.** `cli::lost_voters::a_second_command_beside_a_restored_data_directory_gives_no_number_twice`. Without the entry in the voters file, the second command is accepted.

**What stands.** If the voters file goes back too, as in that script, voters 2 and 3 are in the very state that a power cut would have left. An operator who confirms `admin lost 1` there, against its question, gets a number twice. That is outside the assumption that only a minority has lost data. The model shows it in `an_old_disk_beside_a_named_voter_is_a_lost_majority_of_three`.

**Cost.** Each voter writes one small file after an election, and every 10 s while blocks come.
