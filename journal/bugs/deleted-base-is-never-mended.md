# A base that had lost a part's directory was never mended

**Found by** an independent model tester, beside [a related bug](deleted-file-still-counts.md), whose file has more.

**How it showed.** The voter stayed ready beside two sound peers. Once those were removed, the one directory left did not verify.

**Cause.** Every repair began by putting the files back, which failed for ever without their directory.

**Fix.** The part's own directory is made again, but none further up.

**Test.** The store's `faults::extents::lost_files`.

**Cost.** None beyond that of the first fix.
