# A new holder knew only the voters of the first holder's time

**Found by** an independent model tester.

**How it showed.** Once those were all replaced, no new holder ever joined.

**Cause.** `issue server --holder` copied the newest holder's config, members included.

**Fix.** The members come from the newest fork server's config.

**Test.** `cli::operating_holders::a_holder_joins_though_…`.
