# A backup in shares cannot be exported

**Found by** an independent model tester.

**How it showed.** `export` says that it holds no store. `restore --data` makes one that can be.

**Cause.** Only `restore` and `verify` know shares.

**Fix.** `export` opens the shares as `verify` does.

**Cost.** None.

**Test.** `cli::inventories::a_backup_in_shares_is_exported` compares the files with an export from the cluster.

**What stands.** It [fails on shares that were written while blocks were committed](shares-cannot-be-exported.md).
