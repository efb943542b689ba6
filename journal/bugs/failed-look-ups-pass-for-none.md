# Failed look-ups passed for missing files on the way to a deletion

**Found by** a search of the servers' and the tools' source for errors that become `None`, `false` or an empty list.

**How it showed.** Only in the tests below. A process that is out of files would meet these:

| Look-up | Was taken for | And then |
|---|---|---|
| Listing `archive/` | No history | A copy deleted the only layers of the window |
| A span's tape, once its manifest was lost | The span's end | A new manifest cut off all later blocks |
| A copy's marker `checked`, or its chain | No checked copy | The half-installed copy was discarded |
| The old store, beside a resumed copy | Not newer | An older copy replaced it |
| An old part's manifest | None | The part was cut short for room, or kept unproved |
| A holder's own files | No holder | It was created anew, or a restore passed it over |

**Cause.** `Path::exists`, `ok()` and `unwrap_or_default()` drop the error.

**Fix.** Each passes on every error but that of a missing or damaged file. The other matches only choose a donor, show a status or lead to a retry. See [the inventory](../inventories.md).

**Cost.** Those operations now fail, and are tried again.

**Test.** The store's `failed_look_ups::` has the first three rows. The others have no test.
