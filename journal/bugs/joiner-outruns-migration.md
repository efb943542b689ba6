# A server that joined during a migration could read nothing

**Found by** an independent model tester, with the script `joiner-outruns-migration`, before any release had holders.

**How it showed.** It was ready, but once blocks had left the window its reads were `unavailable` and its forks were lost, until the migration ended.

**Cause.** Its config has no `[migration]`, so it copied a top alone. That obeyed the floor, and dropped layers which the old parts, standing still, had not folded.

**Fix.** A top alone obeys the floor only once the base is spread.

**Test.** `migration::a_server_that_joins_meanwhile_keeps_the_layers_that_the_old_parts_need`.
