# A client's unread requests kept the server from reading them

**Seen** as the one run in 150 that [an earlier fix](window-narrows-too-late.md) left failing. No answer was wrong.

**How it was made certain.** A client 200 ms away opens 28 forks half a round trip after a large request, so the server has just widened the window and cannot narrow it again. That took 41 s and 55 resumed forks. With twice the share, 40 forks passed, which is why the old test so seldom met it.

**Cause.** Bytes that have arrived count against their client's share, and may pass it. A large request was read only if it fitted under that share. So once the unread bytes alone filled it, nothing could free them, and after 12 s the server hung up. The window only decided how soon that happened: enough streams fill a share at the narrowest window too.

| Option | Verdict |
|---|---|
| Narrow all the way at once | The earlier fix. It cannot help while a change is unacknowledged |
| Start no call until the narrowing has been sent | Costs a round trip, and misses a client that sends before its fork is open |
| **A client's only upload may use the headroom of large messages, at the client's own level** | Kept |

The limits for all readers and for the whole server are unchanged, and the client could already hold that headroom in unread bytes. So the server's bound on memory is the same.

**Tests.** `round_trips::forks_that_open_while_the_window_widens_…`, and the ledger's `unread_requests_that_fill_a_share_…`.

**Still so.** Unread requests that fill the limit of the whole server are ended by its rule for stalls, as before.
