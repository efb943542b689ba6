# A builder's `load` made its keys public

**Found by** an independent model tester that read the documents.

**How it showed.** The manual warned never to call `load` in a builder, and nothing enforced that. A reader that named the list by its digest learned that somebody had loaded it.

**Cause.** When the server lacked a list, the view sent it as a shared read, whoever its client was.

**Fix.** A client that may build still asks for the list by its digest, but reads an unknown one privately. That is every client whose role may publish, unless it has called `expect_no_building`, and any that has called `expect_building`.

**Test.** `a_builder_s_load_makes_no_list_public_and_a_validator_s_does` in `crates/server/tests/server/digests.rs`, and its twin in `clients/typescript/test/executor-view.test.ts`. That file's test of round trips had an admin stand in for its validators. They now call `expectNoBuilding`, and the counts are the same.

**Cost.** Validators with a builder's role that do not call `expect_no_building` each send a list that its builder did not publish.
