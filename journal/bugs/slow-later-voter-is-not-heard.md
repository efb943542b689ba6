# A new client believed an earlier voter if the later one was a second late

**Found by** an independent model tester (`slow-later-voter-is-not-heard`). Rank 1.

**How it showed.** A config listed a removed voter's snapshot and its successor. The successor was paused for 1.5 s as the client connected. Seconds later the client still got block 0 as the tip, and a commit on it was acknowledged.

**Cause.** The clients waited `liveness_ms` for each configured address, and then dropped the silent ones. The earlier voter's list does not have the later one, so nothing asked it again.

**Fix.** An address that has given no description is asked until it does, with pauses from 0.25 to 8 s, for as long as the client lives. Its answer raises the membership that the client sends, which bars the earlier voters, and its list replaces theirs. Addresses that the list has are asked too, since a later voter may have an earlier one's address.

**Not chosen.** To wait for every address before the first call: one dead server would stop all new clients.

**What is left.** Until the later voter has answered, the client cannot know of it. That is the standing [earlier-voters-lead-again](earlier-voters-lead-again.md).

**Tests.** `former_voters::a_new_client_leaves_an_earlier_voter_once_a_later_one_that_was_silent_answers`, and the end of the second test in TypeScript's `former-voters.test.ts`.

TypeScript's `reads at one block share a request, however often its view is asked for` then failed once in CI, with an upload of -1,969 bytes. It counts the bytes of the open connections, and one had closed in between. By reading, that was the question to a seed that had been late. Its client now has one seed, and its assertion is the same.

**Cost.** A client dials a configured address that stays dead once in 8 s.
