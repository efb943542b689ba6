# A survey ignores holders, mirrors and backups

**Found by** an independent model tester, also as `survey-ignores-mirrors-and-backups`.

**How it showed.** All voters crashed and were put back by seconds. They went on from tip 6, though running holders had folded later blocks, whose leaves then could not be read. A mirror or a followed backup that called them did not stop them either.

**Cause.** A [survey](k6-all-voters-put-back.md) asked only voters files and followers.

**Fix.** A survey and `admin lost` also hear holders, followed backups and mirrors. A mirror counts only with a voter's own receipt. [The design](../evidence-of-old-voters.md) has the options, a wrong guess and the costs, of which the largest is 1.5 s at a restart of all voters.

**Tests.** The five `cli::lost_voters::voters_wait_…`, and `a_mirror_is_believed_only_in_what_the_voter_has_sealed`.
