# A server started on a followed backup or on a share

**Seen** by an independent model tester. A server of the same cluster took such a directory for its own state, and marked it as its own. It would then move the store on, away from the backup's log and the other shares.

**Cause.** Only `found` looked for a log or a share's manifest.

**Fix.** `serve` makes the same check before it changes anything. The test is in `cli::followed_backup`.
