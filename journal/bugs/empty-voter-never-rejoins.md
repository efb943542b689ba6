# An empty voter never rejoined once the others in its config were replaced

**Found by** an independent model tester of the tools.

**How it showed.** After voters 2 and 3 were replaced, voter 1 on an empty directory said for ever that no peer with a state had answered, while the leader called it five times a second.

**Cause.** It asked only the voters in its config and those that they named. A call taught it no address. The copy of the state and the feed had the same short list.

**Fix.** A probe carries its sender's address, and a voter that has not caught up surveys its callers too. `relay::upstream`, which every other part asks for peers, includes
the newest voters that any answer names.

**Test.** `replica::former_voters::a_new_machine_rejoins_though_its_config_names_only_replaced_voters`. It has no voters file either, so only the callers can help it.

**Cost.** `Request::Probe` has a new field.
