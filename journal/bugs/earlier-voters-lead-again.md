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

## A second reading

A model that wrote none of the above looked for a fix, and found none. The argument holds step by step:

1. Let S be the voters at some moment. In run A they lose power and start again. The contract has them serve with no operator, once all of S have been heard, however long they were off.
2. In run B their machines are copied at that moment. The cluster changes its voters and commits. Then the copies start, and the network, which may lose anything, keeps every later server from them.
3. The copies have A's files and get A's messages, since all that was written later is on other disks. So they serve, as in A.
4. A client whose config is from that moment, and which has just started, cannot tell either. It gets an old tip, and a block number a second time.

So a fix must break step 1, or make run B impossible.

| Rule | Why it fails |
|---|---|
| Wait for an operator after each restart of all voters, or after a reboot | It breaks step 1. A snapshot with its memory does not even restart: it looks like a pause |
| Wait only after a long stop | No answer may depend on a clock, and a voter can be replaced in seconds |
| Bind the data to its machine, by name, inode or firmware | The snapshot runs on that machine |
| Wait for a follower, a holder or a backup | A cluster may have none, a dead one would stop each restart, and its snapshot can run too |
| Leap the block numbers at each such restart | No number is given twice, but the tip is still old and there are still two chains |
| Have a removed voter destroy its key, or revoke it | The snapshot has the key, and neither it nor the client hears of the revocation |
| Short-lived certificates for servers | A clock again, and the authority would have to be online for each restart |
| Have clients save the newest membership | A new client has none, and nor has one that was stopped throughout |
| Refuse more changes of voters | Any replacement leaves an earlier set. To bar even those with under half of the present voters, a lone voter could never be replaced, nor a second one of three |
| Stop a cluster that 0.3.0 grew, until a founder is replaced | That founder's snapshot still runs, now as a removed voter's |

**The test** used only a cluster that 0.3.0 had grown, which today's rule of growth refuses, so it did not show that the case is still open. `nor_does_a_voter_that_was_replaced` now does, and is expected to fail too. It first has the voter serve from the very files of its snapshot, which is run A.
