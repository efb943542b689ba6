# A server that also holds took no orders after a restart, if a later voter led

**Found by** an independent model tester, on c0a5318a.

**How it showed.** With `--parts`, a voter was added and led, and another server restarted. That one logged "the leader's orders could not be taken: server 7: no address is known" every second. Its extents counted as short, and after a rolling restart the floor stood still.

**Cause.** The holder's side asks the leader for the roster through links of its own. After a start those know only the config's members, and learn the others from that very roster.

**Rule.** Before it passes a briefing on, the fork server tells its holder every member's address. That covers the charter of an emptied server too.

**Option not chosen.** To take the roster from its own fork server fails while that is still copying the state, and has none.

**Test.** `cli::readiness::a_server_that_also_holds_takes_orders_from_a_leader_that_its_config_lacks`.
