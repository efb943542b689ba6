# A block that a stopped archive had was called pruned

Found by an independent model tester of spread bases and archives, with clean restarts in place of kills. It is [archive-forgotten](archive-forgotten.md), which has the account.
