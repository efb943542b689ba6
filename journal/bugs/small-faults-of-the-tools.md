# Four small faults of the tools

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup` of an older cluster said only "malformed message". `cluster up` failed once all founding voters were removed. `cluster down` on a directory from `init` exited 0 and stopped nothing. `forks` printed the escape codes in a certificate's name.

**Cause.** `backup` never compared releases. `client.toml` named only the founders. A server without a `pid_file` was taken for stopped. Tables printed their cells as they came.

**Fix.** `backup` refuses before it writes, and names the program to use. `cluster up` gives `client.toml` the present servers once all that it names are out. `cluster down` fails for such a server. Every table escapes control characters.

**Test.** `a_server_of_another_release_is_refused_with_the_program_to_use`, `local_cluster::a_cluster_comes_up_without_any_of_its_founding_voters`, `hosts::cluster_down_does_not_claim_to_stop_servers_that_it_cannot_find` and `a_table_shows_control_characters_as_text`.

**Cost.** None.
