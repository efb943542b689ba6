# A voter's replacement was refused for lack of the room that the newcomer had

**Seen** in `cli::operating_holders::a_voter_that_holds_is_replaced…`, with 15 ms added to each sync.

**Cause.** `cluster add --replace` retired the old voter at once. The newcomer needs one heartbeat to enter the map, and another to report its room.

**Fix.** The command waits until the newcomer is in the map. The leader's refusal is not final while a holder has yet to report its room, so the client asks again.
