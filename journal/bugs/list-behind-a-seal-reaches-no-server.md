# A key list that was published behind a seal reached no server

**Found by** an independent model tester, before any release had named lists. It takes plain use, by a builder that builds ahead. It cost only time.

**How it showed.** A builder sealed a block, executed the next without waiting, and called `publish_named_keys` before the seal was answered. Each validator's `load_named` then waited 0.42 s and loaded nothing, in 5 runs of 5. Without a dry run, each of its reads was a round trip.

**Cause.** Servers keep a list under its parent, and a seal that is under way has no name yet. Rust and Python then sent nothing, and TypeScript sent the list for the parent before. That was harmless while every validator had the list and could send it. [Two changes](../building-through-a-view.md) made it matter: a proposal may carry only the name, and a view now reads while its seal is hashed.

**Rule.** The list is sent once its parent has a name, in the background as before. If that seal is refused, there is no such parent, and nothing is sent.

**Tests.** `building_views::a_list_that_is_named_before_the_last_seal_is_answered_reaches_the_servers` and its twin in TypeScript's `building-views.test.ts` failed before.
