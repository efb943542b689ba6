# A restore that was cut short in the history passed for complete

**Found by** an independent model tester of the tools.

**How it showed.** After SIGTERM the same command was refused, while `verify` and `found` took the directory. The archive served without blocks 1 to 296.

**Cause.** The store is installed before the history is copied, and nothing marked the time between.

**Fix.** `unfinished-restore` goes only after the history is there and compared. `import` got such a marker too: after a killed one, `found` made an empty
state. See [what a directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/cut_short.rs`: `a_restore` and `an_import`.

**Cost.** The repeated restore starts from the beginning.
