# `revoked` ignored letter case only in ASCII

**Found by** an independent model tester of access and limits.

**How it showed.** `revoked = ["électricité-7"]` was accepted, and `Électricité-7` went on committing.

**Cause.** `eq_ignore_ascii_case`.

**Fix.** Unicode's compatibility caseless match, from the `caseless` crate. Lowering both names would still miss an accent that an editor saved as a letter and a combining mark, and `ß` against `ss`.

**Test.** `credentials/revoked.rs`: `an_entry_is_one_whole_name`.

**Cost.** Three small dependencies.
