# Revocations are in the log

**The problem.** Each server read `revoked` from its own config. A follower that was down during the edits [let a revoked client commit](bugs/revocation-is-per-server.md).
`grow` merged the hosts' lists by hand, and `issue server` asked the operator to.

**The choice.** `admin revoke` logs a name, and the set is part of the stamp, so state copies and backups have it. The set only grows. That one rule lets a server take names from its log,
its config and any peer's roster, in any order. The entry needs no attempt id, and an old state copy cannot let anybody in again. The gate sees only a watch of that set, so a server without a log can be handed it.
The price is that a revocation cannot be undone, as an edit of the config could. A new name costs one `issue client`.

## A server that has not heard

| Option | Cost | Verdict |
|---|---|---|
| Confirm with the leader before each call | A round of heartbeats in each of a chain's 296 requests. A cut-off server would serve nothing | No: a block that a server has needs no peer |
| A lease: serve nobody after some seconds out of touch | A timer, and the loss of a majority ends all reads | No, for the same reason |
| Confirm before each commit | One more round of heartbeats in every slot | No |
| Name the client in each log entry | A new format for commits, and a new verdict | No: it differs from the next only for a commit that is already under way |
| Name the client in the message to the leader, which checks it | The name's bytes. A commit that meets an unapplied revocation is offered again after 50 ms | **Chosen** |
| Serve nobody from a start until the first catch-up | A server that restarts without a majority no longer serves its old blocks | **Chosen** |

These costs are counted from the code, not timed. What is left is that a server which is cut off while it runs goes on serving what it has. Entries apply in order, so it shows no block from after the revocation.
Status, and the commands that end a wait, must work before the catch-up. They go by the revocations on the server's own disk and those that peers have told it. So does replication.

## Guards

An admin cannot revoke itself, and the entry names its author, so of two that revoke each other the second has no effect. One admin is thus always left.

A member cannot be revoked, or two commands could end the majority for good, and one could shed the last copy of a part. An authority may give servers any names, so each member's name is read from
the certificate that it shows. A silent member is taken to be `node-ID`. One that is silent and has another name is not protected.

## Old configs

A start refuses the names in `revoked` at once, and logs them before the server is ready. The file is no longer watched: that would be a second way to revoke, without the guards.
To have `upgrade` move the list was rejected, since it runs on a stopped server, which cannot log anything.

**A wrong guess.** A removed voter that is left running gets no more entries, and nor does a server whose disk hangs. The log alone would never have told them. Both already ask their peers for the roster, which now has the set.

## Tests that changed

| Test | Change |
|---|---|
| `a_revoked_client_loses_its_connection_...` | It uses `admin revoke`, and demands the refusal at once and not eventually |
| `a_revoked_server_gets_no_block_...` | The voter is revoked by a follower's config at its start. It waits for the revocation in place of a sleep. The demands are the same |
| `a_growth_keeps_what_was_revoked_...` | It demands that all four running servers refuse both names, where it compared their configs |
| `a_donor_that_restarts_behind_the_voters_...` | A restarted donor now lends nothing, since its caller may be revoked, so the copy never began. It begins on a donor that was paused, and resumes after the restart. Both must end `unavailable` |
| The scripts `revocation-is-per-server`, `revoked-voter-keeps-replicating` and `revoked-letter-case` | They edit the configs of running servers, which no longer revokes. They are replaced by `server::revocation`, by the second test above, and by `a_copy_of_the_state_has_the_revocations` with `an_entry_is_one_whole_name` |
