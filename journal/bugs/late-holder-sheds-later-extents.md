# Kept holders whose disks are late are removed with the only leaves

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

**Rank** 1 by the promise, but remote. **Takes** several faults: a restore from a survivor that lagged, and holders that start on empty mount points. Their files stay.

**Promises** OP32, OP34.

**What came** (2 of 2). With every extent unreadable, `admin remove` let all three holders go without `--drop-copies`. With their disks, each is refused. One late holder beside two mounted ones also went (once).

**Cause** (read). c1352d80 refuses only if `report.is_none()`. An empty report is believed, so a holder that answers from an empty directory is protected less than a silent one.

**Rule.** While a needed extent has no readable copy, no kept holder retires without `--drop-copies`, whatever it reports.

**Sibling** (read). A later extent that is `Unusable` after a failed read does not count as `Foreign`.
