# An archive that started before its volume was mounted lost blocks

**Found by** an independent model tester of the tools.

**How it showed.** With `archive/` a link that led nowhere, the server replaced its sound store with a copy of the newest state. With an empty mount point it
began a second history on the root disk. Either way the blocks in between were gone once the volume was back.

**Cause.** A directory that could not be listed counted as having no history, the copier took the failure to open as leave to copy, and nothing recorded that
there had been a history.

**Fix.** A volume that cannot be listed is an error. The empty file `has-history` makes an empty `archive/` one too, and so is an empty `base/` beside a chain.
If `archive/` is gone altogether an operator deleted it, which is the documented way to end an archive, and the file goes too. See [what a directory
is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/directories.rs`: `a_server_does_not_start_before_its_volumes_are_mounted`.

**Cost.** After a volume is really lost, an operator must delete a file, which the message names. An archive of 0.2.0 gets the file at its first start, so an
empty mount point at that very start is not noticed.
