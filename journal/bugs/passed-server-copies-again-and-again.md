# A server that the floor has passed may copy the state again and again

It stands.

**Found by** an independent model tester, in one run of `faults::lost_holders::a_zone_is_lost_…` on a debug build, at a load of 580 on 32 cores.

**How it shows.** A voter came back below the floor, waited 15 s, and copied the state in 17 s. Within 8 s the holders had folded past it again. That repeated until the test gave up.

**Likely cause.** Layers are kept for a copy only within `pin_deadline_ms`, which that test sets to 4 s, and the budget for pins. It is the price of [the promise that changed](../tests-of-the-strided-base.md#promises-that-changed). With the default deadline it was not seen.

**Test.** None that fails reliably.
