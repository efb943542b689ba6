# A survey ignores holders, mirrors and backups

**Found by** an independent model tester, also as `survey-ignores-mirrors-and-backups`.

**How it showed.** All voters crashed and were put back by seconds. They went on from tip 6, though running holders had folded later blocks, whose leaves then could not be read. A mirror or a followed backup that called them did not stop them either.

**Cause.** A [survey](k6-all-voters-put-back.md) asks only voters files and followers.

**It stands.** Holders could be asked for their newest block. A mirror is not trusted, and its word must not halt the chain. No attempt has been made yet.

**Tests.** `cli::lost_voters::voters_wait_while_holders_…` and `…_a_followed_backup_has_later_blocks` are expected to fail.
