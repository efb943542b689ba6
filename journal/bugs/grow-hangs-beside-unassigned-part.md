# `grow` never ended while some copy had no holder for a part

**Found by** an independent model tester of the fix of [moved-part-is-never-fetched](moved-part-is-never-fetched.md), which caused it. No release has it.

**How it showed.** A lost holder was removed, and three were added. All had their parts after 2 s, and the command went on waiting.

**Cause.** `missing_parts` had come to list other copies' gaps too, and the command did not count a part that was listed there. I had looked at that line, and thought only of gaps that the new holders would fill.

**Fix.** The command counts the parts that a holder has. Whether it can search them is tested later anyway, before any older server lets go. The tester also saw that the plan left the gap as it was, so a new holder now takes its copy's unheld parts first.

**Test.** `growing.rs`: `a_growth_ends_beside_a_lost_holder_and_gives_its_parts_to_a_new_one`.

**Cost.** None.
