# Three tools trusted a config over the cluster

**Rank 3. Found by** an independent model tester, who followed the tutorial and the manual.

| How it showed | Fix | Test, in `cli` |
|---|---|---|
| `cluster up` left a removed holder running, and counted it. A removed voter without data copied the state before it was stopped | Such a holder is stopped. A voter without data is started at first only if the newest voters file lists it, and later if the cluster does | `membership::nor_does_it_start_…` |
| A waiting voter said that it could not reach a voter that was long out | It still asks every voter of its config, but reports only those that it waits for | `membership::a_waiting_voter_…` |
| `issue server --zone b` made a fourth zone beside 1, 2 and 3 | A zone that no other holder's config has needs `--new-zone` | `hosts::a_zone_that_no_holder_…` |

**Not done.** A removed holder, or a removed voter with data, still runs for the moments until the cluster answers. Only the log knows who is out, a server may need the holders to apply it, and a voter whose removal was cut short is needed for the survey.
A note in the cluster's directory would be a second record, and `admin remove` does not know that directory.

**Zones.** The tester asked only for a warning. But the zone is in the certificate, and an id is never given twice, so the command refuses before it writes. To refuse only a fourth zone would spare a growing cluster the option twice, and miss the mistake in a cluster of two zones.
