# All copies of new extents went to one zone, with no warning

**Found by** an independent model tester.

**How it showed.** Two zones were full, and `status` asked for room without naming a zone. Holders were added to the third, the warning went, and the loss of that zone took every copy of the new extents.

**Cause.** The health summed room over all zones, and counted copies without their zones.

**Fix.** No zone counts for more than its share of an extent's [lasting copies](../lasting-copies.md), so a crowded extent is short, and the alert on short extents fires. Room is judged by zone too. A warning names the zones that lack it, before any extent is crowded, and for as long as the planner cannot mend one. The planner still seats a copy in a crowded zone, since no copy would halt the chain, and moves it once there is room.

**Cost.** A cluster whose zones are too uneven for their shares now shows short extents. The simulation's operator therefore ends by starting holders in the zones that are named. The health takes one placement more to work out.

**Test.** `lasting_copies::copies_that_share_a_zone_…` in the planner's simulation, and `cli::failing_holders::copies_that_crowd_a_zone_…`.
