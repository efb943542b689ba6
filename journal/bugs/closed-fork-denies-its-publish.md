# Python denied a publish that had happened, once the error had left `with`

**Found by** an independent model tester.

**How it showed.** A fork's publish landed, and its server died before the answer arrived. The `OutcomeUnknownError` left the `with` block, and its handler made the same call again. That said `fork_not_found`, though another identity had fetched the witness.

**Cause.** What is left of a closed object in Python kept only its commits' fate. Looking for siblings gave two more. A publish whose call was cancelled left no doubt, in Rust too, since a doubt was noted only as an answer passed. And TypeScript denied a publish that succeeded while its fork was being closed. Rust had three flags for this, one in each layer, and TypeScript two.

**Rule.** A publish is in doubt from its *call* until its caller has another answer than `outcome_unknown`, or a later one succeeds. Behind a doubt a publish fails only as `outcome_unknown`, unless it is refused for its content and the fork goes on. A closed fork takes a success for a doubt too, since the timeout that closed it may have hidden that. One type, `Publishes`, holds the rule in Rust and Python, and one in TypeScript. It replaces the flags.

**Options not chosen.**

- To keep the doubt after every success, also on a fork that is merely lost. Its caller has heard of that success, and `fork_not_found` is what tells it to rebuild.
- To answer a closed fork's repeat with success. Its witness may be gone by then.
- To have a client remember each `publish_proposal` that is in doubt. There `fork_not_found` is about the proposal: no server has it, so the builder must build again. That answer does not say that nobody has seen it.

**Tests.** Five cases under "Publishing" in `crates/client/tests/call-rules.txt`, from "nor is it once the fork is closed" on.

**Cost.** A cancelled publish that was in fact refused leaves a doubt as well.
