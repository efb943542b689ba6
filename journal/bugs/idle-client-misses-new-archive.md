# After an archive was replaced, an idle client asked only the removed one

**Found by** an independent model tester of the archives.

**How it showed.** Its read of an old block was `unavailable` after 5 s, with every member up.

**Cause.** The list of servers was fetched again only if it had no archive at all.

**Fix.** It is fetched, at most once a second, whenever a call turns to the archives after a refusal.

**Test.** The tests of an idle client in `clients/python/tests/test_surroundings.py` and `clients/typescript/test/archive.test.ts`.

**Cost.** One more round trip for such a call, at most once a second.
