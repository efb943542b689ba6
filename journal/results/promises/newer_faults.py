"""Sick links, safe stops, faults in the middle of a publish, and mixed versions."""

import signal
import threading
import time

from common import now, serial
from slots import PUBLISHING

FULL_PACKET = 1400  # Bytes, with TCP's header.
GOES_ON_S = 30  # With a connected majority, blocks must be committed within this.


class NewerFaults:
    OF_LINKS = (
        "sick_leader sick_leader sick_voter sick_other sick_clients one_way one_way "
        "dead_connection dead_connection dead_connections slow_links"
    ).split()
    OF_STOPS = "safe_stop_leader safe_stop_forker safe_stop_forker safe_stop_any".split()
    OF_SLOTS = (
        "origin_in_publish origin_in_publish checker_in_publish checker_in_publish "
        "holder_in_publish"
    ).split()
    OF_VERSIONS = "swap_program swap_program swap_leader_program".split()

    def links_of(self, victim, others):
        ways = self.rng.choice([(1,), (-1,), (1, -1)])
        return {(victim, other)[::way] for other in others for way in ways if other != victim}

    def mend(self, links, may_linger=True):
        """TCP's retransmissions back off, so unless it is reset, a link is down for twice as
        long."""
        self.c.network("lose", {})
        if may_linger and self.rng.random() < 0.3:
            time.sleep(now() - self.began + 0.5)
        else:
            self.c.network("reset", links)

    def sicken(self, victim):
        """Its large packets are lost. The others must go on, and it must not say that it is
        ready."""
        c, links = self.c, self.links_of(victim, self.c.ids)
        sound = [i for i in c.voters if i != victim]
        c.network("lose", dict.fromkeys(links, FULL_PACKET))
        time.sleep(1)

        def tip():
            return serial(int(max(c.metric(i, "tip_block") or 0 for i in sound)))

        first, deadline = tip(), now() + GOES_ON_S
        for text, holds in (
            ("no blocks are committed", lambda: tip() >= first + 2),
            ("it says that it is ready", lambda: c.get(victim, "/ready") is None),
        ):
            while not (held := holds()) and now() < deadline:
                time.sleep(0.2)
            if not held:
                self.problems.append(
                    [
                        "sick_link",
                        f"{GOES_ON_S} s after {sorted(links)} began to lose large packets, "
                        f"with leader {self.lead}, {text}",
                    ]
                )
                break
        time.sleep(self.rng.uniform(0, 2))
        self.mend(links)

    def sick_leader(self):
        self.sicken(self.lead)

    def sick_voter(self):
        self.sicken(self.others[0])

    def sick_other(self):
        self.sicken(self.follower)

    def lose_briefly(self, links, above):
        self.c.network("lose", dict.fromkeys(links, above))
        self.hold()
        self.mend(links, may_linger=False)

    def sick_clients(self):
        self.lose_briefly(
            self.links_of(self.rng.choice(self.c.forkers()), self.c.clients), FULL_PACKET
        )

    def one_way(self):
        victim, way = (
            self.rng.choice([self.lead, self.rng.choice(self.c.ids)]),
            self.rng.choice([1, -1]),
        )
        others = self.rng.sample(
            [i for i in self.c.ids if i != victim], self.rng.choice([1, 2, len(self.c.ids) - 1])
        )
        self.lose_briefly({(victim, other)[::way] for other in others}, 0)

    def dead_connection(self, share=0):
        """Nothing passes on some connections that are open, and new ones work."""
        other = self.rng.choice([i for i in self.c.forkers() if i != self.lead])
        everyone = [*self.c.ids, *self.c.clients]
        links = (
            {(a, b) for a in everyone for b in self.c.ids}
            if share
            else {self.rng.choice([(other, self.lead), (self.lead, other)])}
        )
        self.c.network("deaden", (links, share, self.rng.random()))
        self.hold()
        self.c.network("bury", None)

    def dead_connections(self):
        self.dead_connection(self.rng.choice([0.1, 0.5, 1]))

    def slow_links(self):
        ids = self.c.ids
        self.c.network("delay", {(a, b): self.rng.uniform(0, 0.02) for a in ids for b in ids})
        self.hold()
        self.c.network("delay", self.c.delays)

    def safe_stop(self, i):
        c, process = self.c, self.c.running[i]
        self.stops.append(stop := {"server": i, "sent": now()})
        c.kill(i, number=signal.SIGTERM)
        stop.update(got=now(), status=process.returncode)
        time.sleep(0.5)
        c.start(i)

    def safe_stop_leader(self):
        self.safe_stop(self.lead)

    def safe_stop_forker(self):
        self.safe_stop(self.rng.choice(self.c.forkers()))

    def safe_stop_any(self):
        self.safe_stop(self.rng.choice(self.c.ids))

    def in_publish(self, choose):
        """Strikes within milliseconds of the next publish."""
        rng, count, deadline = self.rng, PUBLISHING[0], now() + 15
        while PUBLISHING[0] == count and now() < deadline:
            time.sleep(0.0005)
        victim = choose(PUBLISHING[1])
        time.sleep(rng.choice([0.002, 0.01, 0.03, 0.15]) * rng.random())
        self.began, self.hold_s = now(), rng.uniform(0.3, 2.5)

        def sicken(ids):
            return self.lose_briefly(self.links_of(ids[0], self.c.ids), FULL_PACKET)

        rng.choice([self.kill, self.pause, self.isolate, sicken])([victim])

    def origin_in_publish(self):
        self.in_publish(lambda origin: origin or self.lead)

    def checker_in_publish(self):
        self.in_publish(
            lambda origin: self.rng.choice([i for i in self.c.forkers() if i != origin])
        )

    def holder_in_publish(self):
        self.in_publish(lambda _: self.rng.choice(sorted(self.c.holders or self.c.ids)))

    def restart_with(self, i, program):
        self.c.kill(i, number=signal.SIGTERM if i in self.c.holders else signal.SIGKILL)
        self.c.start(i, program=program)
        self.c.await_ready()

    def swap_program(self, victim=None):
        for i in [victim] if victim else self.rng.sample(self.c.ids, 3):
            self.restart_with(
                i, next((p for p in self.c.programs if p != self.c.running[i].args[0]), None)
            )

    def swap_leader_program(self):
        self.swap_program(self.lead)

    def finish_upgrade(self):
        """It is refused while one old program runs, and an old program is never ready
        afterwards."""
        c, rng, (old, new) = self.c, self.rng, self.c.programs
        last_one, c.programs = rng.choice(c.ids), [new]
        for i in c.ids:
            if c.running[i].args[0] != (program := old if i == last_one else new):
                self.restart_with(i, program)
        if c.mirror and c.mirror.args[0] == old:
            c.mirror.kill(), c.mirror.wait(), c.start_mirror(), c.await_ready()
        c.program = new
        if not c.tool(
            "admin", "finish-upgrade", "--yes", "--cluster", c.dir / "client.toml", must=False
        ).returncode:
            self.problems.append(
                ["version", f"the version was raised while server {last_one} ran the old program"]
            )
        self.restart_with(last_one, new)
        command = threading.Thread(target=self.insist, args=("finish-upgrade", "--yes"))
        command.start()
        self.jolt(c.ids, 1)
        command.join()
        c.await_ready()
        victim, disk = rng.choice(c.ids), rng.choice(["own", "old", "empty"])
        c.kill(victim)
        if disk != "own":
            self.swap_disk(victim, disk == "old" and (c.folder / f"old-{victim}").exists())
        c.start(victim, program=old)
        process, deadline = c.running.pop(victim), now() + 3
        while now() < deadline and c.get(victim, "/ready") is None:
            time.sleep(0.05)
        if now() < deadline:
            self.problems.append(
                [
                    "version",
                    f"server {victim} is ready with the old program and its {disk} disk, "
                    "after the raise",
                ]
            )
        process.kill(), process.wait()
        c.start(victim)
