# Servers that had an archive's state lacked the holders' layers

**Found by** an independent model tester, in four ways.

**How it showed.** An archive folds past the floor. Its state reached other servers by a copy while holders were being added, [by a backup](voters-filled-from-backup-lack-layers.md), or [by ending the archive](ended-archive-cannot-read.md). Each was ready, deleted its base, and [failed reads](laggard-from-archive-cannot-read.md). With two such voters, one lost disk left acknowledged leaves on no voter or holder.

**Cause.** Only a copy in a cluster that was already spread refused an archive. Nothing compared a store with the floor.

**Fix.** Once the state is spread, a member that is no archive takes a store that is folded past `drop_to` for damaged when it opens it, however it came by it. It then copies from another donor, and is neither ready nor a donor until then. Before that it [holds the spreading up](read-of-stopped-voter-damages-it.md), and a store always keeps its base while it is past that floor.

**Not chosen.** To fetch the missing layers. The store's top is folded past them too.

**Tests.** `cli::restoring_from_several::a_server_that_is_filled_from_an_archive_…`, and `extents::copies::a_base_that_is_folded_past_the_holders_…` in the store. Both fail without the fix.

**Cost.** Such a server copies the top of the state once more.

`a_cut_while_a_base_is_dropped_…` dropped a base without telling the store its floor, and now tells it.
