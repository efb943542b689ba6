# A killed `grow` left half of a server's directory

**Found by** an independent model tester of the operator's tools.

**How it showed.** `grow`, `issue` and `cluster up` then failed on a `node-K/` without a config.

**Cause.** The directory was filled in place, and every such directory counts as a server's.

**Fix.** It is made aside and renamed, for every command that writes one.

**Test.** `hosts::a_server_whose_issue_stops_halfway_leaves_no_directory`.

**Cost.** The killed command's id is skipped.
