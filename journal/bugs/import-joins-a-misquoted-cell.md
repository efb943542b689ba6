# `import` took the cell `"0x1"2` for 0x12

**Found by** an independent model tester (`import-joins-a-misquoted-cell`). Rank 3.

**Cause.** The CSV parser joins text after a closing quote to the cell, and only open quotes were refused.

**Fix.** Only a comma or the line's end may follow a closing quote, in any row.

**Test.** `leaves::rows::only_a_comma_may_follow_a_closing_quote`.
