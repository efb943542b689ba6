# `verify` passed a flipped bit in a span's key index

**Found by** an independent model tester of the tools. `restore` then refused the backup. It has [one account](verified-backup-lacks-index-and-cannot-be-restored.md) with the backup that lacked the index.
