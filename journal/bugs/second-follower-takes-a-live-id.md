# `issue server` gave a live follower's id again, and the newcomer pushed it out

**Found by** an independent model tester of the tools.

**How it showed.** An archive's directory was moved to its host. The next `issue server` gave its id to a new follower, which took its place in the list. The archive still said that it was ready, and its blocks were called pruned.

**Cause.** The next id was the highest `node-K` directory plus one, and a follower that joined overwrote the address of its id.

**Fix.** `authority/last-id` keeps the highest id issued. That cannot help two operators with a copy each, so a follower whose id is listed elsewhere first asks that address, and exits if a server with another address
of its own answers to the id. One that is displaced anyway, because it was out of reach, exits when it applies that entry. Refusing every change of address would have been simpler, but followers do move.

**Tests.** `cli::server_ids`. The exit of a displaced follower has no test.

**Cost.** A follower that has moved waits up to 3 s for its old address. There is a new peer request. An id that 0.2.0 issued, and whose directory is gone, has only the second guard.
