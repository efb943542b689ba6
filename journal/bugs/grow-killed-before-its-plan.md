# A `grow` that was killed before its plan left unused holders

**Found by** a model reading the command.

**How it showed.** Some `node-K/` were there without a `growing.toml`. The next `grow` made others, and `cluster up` started them all.

**Cause.** The holders' directories were put in place one by one, before the plan.

**Fix.** They are made in `unfinished-holders/`, with the plan last. The next `grow` moves them into place if the plan is there, and otherwise deletes them.

**Tests.** In `growing.rs`: `a_growth_that_stops_before_its_plan_leaves_no_holder` and `a_growth_that_was_killed_while_it_put_its_holders_in_place_goes_on`.

**Cost.** The killed command's ids are skipped.
