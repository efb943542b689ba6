# A proposal that was called lost could be read again

**Rank 3. Fixed.** The manual promises that a published proposal that was `fork_not_found` to any call is served by no server that has caught up. [The design](../who-has-a-proposal.md) admitted three exceptions, which an independent model tester held against that promise. None gave wrong data.

| Case | Verdict |
|---|---|
| A server that is cut off serves its copy until it hears of the loss | It has not caught up, so the promise holds |
| A sub-block that a squash has absorbed left the table without being given up | **It broke the promise, with no fault at all.** A wallet kept a fork of it on a mirror. The cluster said `fork_not_found` after a lease, and the mirror went on forking it. Without the squash the mirror refused too |
| A copy that is being made was in no heartbeat | **It broke the promise** if the proposal was not listed yet, and all that had it restarted and were heard before the copy was done. We showed only that the report lacked it |

## Absorbed sub-blocks

| Option | Against |
|---|---|
| Hold a roll call before it leaves the table | Mirrors, and servers that are out, answer none |
| Give it up only when someone asks for it in vain | A mirror cannot log that, and readers' entries are rationed |
| **Give it up like any other proposal that has lost its last keeper** | One small entry and verdict for each published sub-block, as for each block that loses |

The last removes two special cases. A commit of the sub-block is still `stale_base`, since the chain looks for a squash before it looks for a loss.

## Copies under way

A server now owes the log word of a proposal from the moment that a keeper offers it, and not from the end of the copying. So a roll call lists it, and nobody is told of a loss before it is given up. A finished copy already looked for that entry.

## An offer on the wire

That left the time for which the offer travels: its sender and both spares could restart, and a roll call end, before it arrived. Now a server that has sent any inventory since it asked notes the id and then asks again. Only the second offer counts.

To note the id before asking would have a mere question end a secret. To compare the sender's run with the table would fail on a server that is behind.

**Cost.** One more round trip for a copy whose first question a heartbeat overtakes.

**Tests.** `server::mirrors::an_absorbed_sub_block_that_was_called_lost_…`, and the report in `a_committers_copy_does_not_wait_…`. For the last case, `an_offer_that_a_roll_call_has_overtaken_…`.
