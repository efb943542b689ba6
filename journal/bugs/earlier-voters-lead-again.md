# All voters of an earlier set lead a second chain

**Found by** an independent model tester.

**How it showed.** A voter that had once been alone ran again as the whole machine of that time. A client that had just started took its tip, though the client's config also listed the true voter.

**Cause.** A client believed the first server that answered, and learned of the others only from that one.

**Fix, in part.** At its start a client also asks each configured address that the first answer leaves out. Earlier voters cannot list a later server, and that server's membership then bars them. The Rust, Python and TypeScript clients do so. Voters also [wait](k6-all-voters-put-back.md) if one voters file or one follower that they know is further, and [stop no follower](old-majority-stops-a-follower.md).

**What else was considered.** A least membership in `client.toml`. It would need the same update of that file as the new address does, and a number that nobody can check by eye.

**Cost.** A client whose config lists a silent address that is no member takes `liveness_ms` longer to connect. One that knows the servers by other names makes one more round of calls.

**Closed since.** A client now asks [every configured address](reused-address-hides-later-voter.md), so any silent one costs that time. Earlier voters also wait for [a holder, a mirror or a followed backup](../evidence-of-old-voters.md) in reach that has seen more.

**Why the rest has no fix.** Take the cluster at the moment of the snapshots, and cut its power. It must start again and serve a client that knows only its servers. Now take the snapshots, run later, cut off from every later server, with that same client. Each process has the same files and gets the same messages in both cases, so it does the same. Only something outside them could differ: a clock, on which no answer may depend and which a long power cut moves too, or a service that never goes back, which Forkwood does not have. So [no change makes such a set a minority](../earlier-voters.md), and the rest stands.

**Tests.** `cli::membership::a_new_client_that_reaches_a_later_voter_does_not_believe_an_earlier_one`, and its twin in TypeScript's `former-voters.test.ts`. `replica::later_voters::founders_that_hear_of_nothing_later_give_no_old_tip` is expected to fail.
