# A failed publish took effect

Found by an independent model tester who checked clients' histories, with a link that delayed requests by 3 s. It is the same bug as [failed-publish-publishes](failed-publish-publishes.md),
which has the cause, the fix, the test and the cost.
