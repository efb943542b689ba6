# A server that the cluster refused raised its version

**Found by** an independent model tester, with the script `stray-founder-raises-the-cluster`.

**How it showed.** [A late founder](late-founder-never-joins.md) gave its version to a voter with an empty disk, which passed it to all. The chain halted, or the disks were barred to the old program.

**Cause.** Foundings are compared only if both sides have one, but anyone who passed that check was believed.

**Fix.** A caller's word counts only if both show the same founding. A server without a state hears the version from the replies of those that it calls, and until then refuses calls of a later one. Its own replies and refusals name no version that another would take.

**Not chosen.** To leave the version out of an empty server's calls. A program that has left the first version behind would refuse them for ever.

**What stands,** by reading. An empty server still believes the voters in its own config. If one of those was founded at a later version, as by restores from two sources, the server records that, and repeats it once it has a state.

**Test.** The replica's `no_word_on_the_version_counts_unless_both_show_the_same_founding`. A test with real processes passed without the fix too, and was dropped.
