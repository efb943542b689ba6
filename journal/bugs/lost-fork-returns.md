# A lost replayable fork came back, and committed with a hole

**Found by** an independent model tester of the Rust client.

**How it showed.** Write 2 was answered `fork_not_found`. The server then paused, write 3 and the commit succeeded with no `rebuild()`, and the block had writes 1 and 3.

**Cause.** Every replayable fork races a rebuilt fork against a silent server, and nothing noted that it had reported its loss.

**Fix.** The fork keeps its loss, and only `rebuild()` clears it. It is lost once it has said `fork_not_found`, or a change has failed for any reason but its content. The loss is a field beside the
commit's standing and not a standing of its own, because a lost fork whose commit is in doubt still owes the verdict. Siblings:

- A dropped `submit` that had never been polled left no trace, and a fork that rebuilds by itself silently left out one that had. Both gave a block without a change that was called before the
  commit. Either now loses the fork. A dropped commit starts when it is called.
- A fork that rebuilds by itself said `fork_not_found` to a read when no server could take the rebuild, and came back later. It says `unavailable`. The reason of a failed rebuild, `corrupt` too, is in the message.

**Tests.** "a fork that said it was lost stays lost when its server falls silent" in `crates/client/tests/call-rules.txt`, and `replay::no_block_lacks_a_change_whose_future_was_dropped`.

**Cost.** A program that drops a change on a fork with `rebuilding_when_lost` must call `rebuild()`.

**Considered.** Letting a dropped `submit` take effect, as on a plain fork. The API's docs say that it loses the fork, so programs rebuild and submit again, and would have written twice without a word.
