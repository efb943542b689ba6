# A live proposal was lost to a server whose id ends like its own server's

**Found by** an independent model tester of the clients, from a lead. With servers 1 and 65537, a proposal sealed on the second could never be published or committed.

**Cause.** A proposal's id holds 16 bits of its server's. The client took the first server with those bits for its home, and that one's `fork_not_found` for final.

**Fix.** Each such server is searched as its home, and the proposal is lost only if all lack it. A release goes to all of them. **Cost.** None unless ids collide.

**Test.** `lasting_clients::a_proposal_is_found_on_a_server_whose_id_ends_like_another_s`.
