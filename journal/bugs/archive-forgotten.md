# Restarted servers forgot an archive that was down, and called its blocks pruned

**Found by** three independent model testers: of clients' histories, of the Rust client, and of spread bases and archives.

**How it showed.** With the archive down, a read at an old block was `unavailable`. After the other servers restarted it was `block_pruned`, which tells a consumer to give up.

**Cause.** That a member is an archive was known only from gossip, in memory.

**Fix.** The role is in the log. A member whose store differs from what the log says submits `SetArchive` before it is ready, and the set of archives is part of the position.
So it survives restarts, comes with the state to a server that joins or is emptied, and ends when the member is removed or starts without its archive. The gossip's flag is gone.

| Option | Why not |
|---|---|
| A local file of what was heard | A server that joins or is emptied while the archive is down has heard nothing |
| Clients take any silent follower for an archive | It turns true `block_pruned` answers into `unavailable` |
| A flag beside `AddFollower` | A follower that is made a voter keeps its archive |

The first try still failed: both clients believed the list of archives only for servers that also had a load report, which suited gossip.

**Test.** `an_archive_that_is_down_is_remembered_by_restarted_and_new_servers_until_it_ends` in `crates/forkwood/tests/cli/archive.rs`. An older test there covers removal, and `clients/typescript/test/archive.test.ts` the other client.

**Cost.** A new action in the log and a trailer in the stamp, which 0.2.0 cannot read. A client of 0.2.0 still says `block_pruned` here. An archive of 0.2.0 is known only once it has started under this version.
