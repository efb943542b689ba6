"""Faults on a cluster whose voters stay the same."""

import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import closing, suppress

from common import FOREVER, RECOVERY_S, now
from newer_faults import NewerFaults
from wire import Wire


class Faults(NewerFaults):
    """Each method is one episode, and ends its own faults. At most a minority of voters and of
    copies lacks data at once."""

    KINDS = (
        "kill_leader kill_voter kill_follower kill_all stop_leader pause_leader "
        "pause_other empty_leader empty_voter empty_follower old_leader old_voter "
        "old_follower isolate_leader split_with_leader_in_minority isolate_other "
        "deaf_leader mute_leader bridge no_majority reset_connections cut_clients "
        "forgetful_voter flapping kill_while_copying kill_after_lost_replies long_pause "
        "long_isolation empty_zone pause_followers hand_over "
        "calm hand_overs drains stop_all rolling_restart lost_dead lost_running "
        "lost_after_power_cut"
    ).split()
    OF_HOLDERS = (
        "retire_holder retire_holder_cut retire_holder_cut dead_holder dead_holder_returns "
        "dead_holder_returns copies_up_down old_zone kill_holders empty_copies"
    ).split()
    OF_MIRRORS = "kill_mirror pause_mirror cut_mirror empty_mirror".split()

    def __init__(self, cluster, rng, homes):
        self.c, self.rng, self.homes, self.began, self.problems = cluster, rng, homes, None, []
        self.losts, self.removals, self.stops = [], [], []

    def play(self, kind):
        c, rng = self.c, self.rng
        self.lead, self.hold_s, self.ended = c.leader(), rng.uniform(2.5, 4.5), None
        self.others = rng.sample([v for v in c.voters if v != self.lead], len(c.voters) - 1)
        self.follower = rng.choice([i for i in c.ids if i not in c.voters])
        self.minority = len(c.voters) // 2
        verb, _, whom = kind.partition("_")
        victims = {
            "leader": [self.lead],
            "voter": self.others[: self.minority],
            "follower": [self.follower],
            "all": c.ids,
            "other": [rng.choice([self.follower, self.others[0]])],
        }.get(whom)
        self.began = first = now()
        getattr(self, kind)() if hasattr(self, kind) else getattr(self, verb)(victims)
        return {
            "kind": kind,
            "first": first,
            "victims": victims,
            "leader": self.lead,
            "began": self.began,
            "ended": now(),
        }

    def hold(self):
        time.sleep(self.hold_s)

    def kill(self, ids, number=signal.SIGKILL):
        self.c.kill(*ids, number=number)
        time.sleep(0 if ids == self.c.ids else self.hold_s)
        self.c.start(*ids)

    def stop(self, ids):
        self.kill(ids, signal.SIGTERM)

    def pause(self, ids):
        self.c.send(signal.SIGSTOP, *ids)
        self.hold()
        self.c.send(signal.SIGCONT, *ids)

    def snapshot(self, i):
        """A copy of the disk at one instant."""
        old = self.c.folder / f"old-{i}"
        self.c.send(signal.SIGSTOP, i)
        os.waitid(os.P_PID, self.c.running[i].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.rmtree(old, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.c.data(i), old], check=True)
        self.c.send(signal.SIGCONT, i)

    def swap_disk(self, i, old):
        if i in self.c.archives[:1]:  # It loses its store and keeps its history.
            for path in (path for path in self.c.data(i).iterdir() if path.name != "archive"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            return
        shutil.rmtree(self.c.data(i), ignore_errors=True)
        if old:
            (self.c.folder / f"old-{i}").rename(self.c.data(i))

    def empty(self, ids, old=False):
        self.c.kill(*ids)
        for i in ids:
            self.swap_disk(i, old)
        time.sleep(self.rng.choice([0, 0, 2]))
        self.c.start(*ids)

    def old(self, ids):
        for i in ids:  # Either from a moment ago, or from long ago if there is one.
            if self.rng.random() < 0.5 or not (self.c.folder / f"old-{i}").exists():
                self.snapshot(i)
        time.sleep(self.rng.choice([0.5, 3]))
        self.began = now()
        self.empty(ids, old=True)

    def apart(self, side):
        """The links between these servers, with the clients that prefer them, and all the rest."""
        side = {*side, *(name for name, home in self.homes.items() if home in side)}
        rest = {*self.c.ids, *self.c.clients} - side
        return {(a, b) for a in side for b in rest} | {(b, a) for a in side for b in rest}

    def block(self, links):
        self.c.network("block", links)
        self.hold()
        if self.rng.random() < 0.3:
            self.c.network("reset", links)
        self.c.network("block", ())

    def isolate(self, ids):  # From its peers only: every client still reaches it.
        self.block({(a, b) for a, b in self.apart(ids) if a in self.c.ids and b in self.c.ids})

    def split_with_leader_in_minority(self):
        self.hold_s += 3
        self.block(self.apart([self.lead, *self.others[: self.minority - 1], self.follower]))

    def deaf_leader(self):
        self.block({(i, self.lead) for i in self.c.ids})

    def mute_leader(self):
        self.block({(self.lead, i) for i in [*self.c.ids, *self.c.clients]})

    def bridge(self):  # The leader reaches only one other voter.
        self.block({link for i in self.others[1:] for link in ((i, self.lead), (self.lead, i))})

    def await_commits(self):  # The moment at which the builders usually commit.
        time.sleep(0.1 - now() % 0.1 + self.rng.uniform(0.002, 0.012))

    def no_majority(self):  # Long enough for `outcome_unknown`.
        self.hold_s = self.rng.choice([3, 18])
        self.await_commits()
        self.block({(a, b) for a in self.c.voters for b in self.c.voters})

    def reset_connections(self):
        everyone = [*self.c.ids, *self.c.clients]
        for _ in range(25):
            self.c.network(
                "reset", {(a, b) for a in everyone for b in self.c.ids if self.rng.random() < 0.3}
            )
            time.sleep(self.rng.uniform(0, 0.2))

    def cut_clients(self):  # Requests arrive and their replies are lost.
        for _ in range(4):
            links = {
                (i, name) for i in self.c.ids for name in self.c.clients if self.rng.random() < 0.5
            }
            self.c.network("block", links)
            time.sleep(self.rng.choice([0.2, 0.6, 1.2]))
            self.c.network("reset", links)
            self.c.network("block", ())
            time.sleep(0.2)

    def forgetful_voter(self):
        """Blocks that only a bare majority has; then one of it forgets them, and the rest of it
        dies."""
        behind, forgetful, old = (
            self.others[: self.minority],
            self.others[self.minority],
            self.rng.random() < 0.5,
        )
        rest = [self.lead, *self.others[self.minority + 1 :]]
        if old:
            self.snapshot(forgetful)
        self.c.network("block", links := self.apart(behind))
        time.sleep(2)
        self.c.kill(forgetful, *rest)
        self.swap_disk(forgetful, old)
        self.c.start(forgetful)
        self.c.network("reset", links)
        self.c.network("block", ())
        self.hold()
        self.c.start(*rest)

    def flapping(self):
        """Quick faults on top of each other, with no wait for recovery."""
        for _ in range(8):
            self.c.network("block", self.apart(self.rng.sample(self.c.ids, self.rng.randint(0, 2))))
            victim, self.hold_s = (
                self.rng.choice([self.c.leader(), self.rng.choice(self.c.ids)]),
                self.rng.uniform(0.1, 1.3),
            )
            self.rng.choice([self.kill, self.pause, lambda _: self.hold()])([victim])
        self.c.network("block", ())

    def kill_after_lost_replies(self):
        """Commits in progress must learn their verdicts from other servers."""
        for _ in range(3):
            victim = self.rng.choice([1, 2, self.c.ids[-1]])
            self.await_commits()
            self.c.network("block", links := {(victim, name) for name in self.c.clients})
            time.sleep(0.2)
            self.c.kill(victim)
            self.c.network("reset", links)
            self.c.network("block", ())
            self.c.start(victim)
            self.c.await_ready()

    def long_pause(self):  # With short leases, the holders fold past it.
        self.hold_s += 4
        self.pause([self.rng.choice([self.follower, self.c.ids[-1], self.others[0]])])

    def long_isolation(self):
        self.hold_s += 4
        self.isolate([self.rng.choice([self.follower, self.c.ids[-1], self.others[0]])])

    def empty_zone(self):  # A voter and its followers: with a spread base, one whole copy.
        self.empty(self.a_zone())

    def a_zone(self):
        c = self.c
        voter = self.rng.choice(c.voters)
        zone = c.zone(voter) or self.rng.choice("123")
        return sorted({voter, *(i for i in c.ids if c.zone(i) == zone)})

    def old_zone(self):
        self.old(self.a_zone())

    def insist(self, *words, seconds=RECOVERY_S, done=lambda: False):
        """Repeats an operator's command until it works."""
        deadline, said = now() + seconds, "nothing"
        while now() < deadline:
            with suppress(subprocess.TimeoutExpired):
                if (
                    not (
                        result := self.c.tool(
                            "admin",
                            *words,
                            "--cluster",
                            self.c.dir / "client.toml",
                            must=False,
                            timeout=max(1, deadline - now()),
                        )
                    ).returncode
                    or done()
                ):
                    return True
                said = result.stderr
            time.sleep(0.3)
        self.problems.append(
            [
                "recovery",
                f"admin {words} has not worked for {seconds} s at "
                f"{time.strftime('%T', time.gmtime())}: {said}",
            ]
        )

    def lost(self, named, restarted, running=False):
        """The named voters are a minority, and no other has lost data. They return with any
        disk."""
        c, disk = self.c, self.rng.choice(["own", "own", "empty", "old"])
        for i in named if disk == "old" else ():
            self.snapshot(i)
        self.await_commits()
        if running:  # The operator comes through the proxies, and so does not reach them.
            c.network("block", self.apart(named))
        c.kill(*restarted, *named * (not running))
        c.start(*restarted)
        deadline, command = now() + 25, {"ok": False}
        while (
            c.await_ready(1.5, [v for v in c.voters if v not in named])
            not in ([], ["extents"], ["mirror"])
            and now() < deadline
        ):
            if command["ok"]:  # One that was acknowledged must be enough.
                continue
            self.losts.append(command := {"sent": now(), "got": FOREVER, "ok": False})
            said = c.tool(
                "admin", "lost", *named, "--yes", "--cluster", c.client_config("remote"), must=False
            )
            command.update(got=now(), ok=not said.returncode)
        if now() > deadline:
            self.problems.append(
                ["lost", f"the others do not go on after admin lost {named}: {said.stderr}"]
            )
        time.sleep(2)
        if running and disk != "own":
            c.kill(*named)
        for i in named if disk != "own" else ():
            self.swap_disk(i, disk == "old")
        c.network("block", ())
        c.start(*(i for i in named if i not in c.running))

    def lost_dead(self, running=False):
        named = self.rng.choice([[self.lead, *self.others], self.others])[: self.minority]
        rest = [v for v in self.c.voters if v not in named]
        self.lost(named, self.rng.sample(rest, self.rng.randint(1, len(rest))), running)

    def lost_running(self):
        self.lost_dead(True)

    def lost_after_power_cut(self):
        named = self.rng.sample(self.c.voters, self.minority)
        self.lost(named, [i for i in self.c.ids if i not in named])

    def add_holder(self, zone):
        c = self.c
        i = next(i for i in c.everyone if not c.config(i).exists())
        c.tool(
            "issue",
            "server",
            c.name(i),
            "--dir",
            c.dir,
            "--holder",
            "--zone",
            zone,
            "--offline",
            *["--new-zone"] * (zone not in map(c.zone, c.ids)),
        )
        c.reconfigure(i), c.holders.add(i), c.ids.append(i), c.start(i)
        return i

    def jolt(self, ids, times=3):
        """Quick faults that lose no data."""
        for _ in range(times):
            time.sleep(self.rng.uniform(0, 1))
            self.hold_s = self.rng.uniform(0.1, 2)
            self.rng.choice([self.kill, self.kill, self.pause, self.isolate])(
                [self.rng.choice([self.c.leader(), *ids])]
            )

    def grow(self):
        self.jolt([self.add_holder(zone) for zone in "123"] + self.c.forkers(), 6)

    def admitting(self, i):
        """The fork servers that give the tip to whoever has that server's key."""

        def admits(peer):
            with suppress(OSError), closing(Wire(self.c, peer, 3, self.c.config(i))) as wire:
                return wire.ask("Tip", [b""])[0] is not None

        return [
            peer
            for peer in self.c.forkers()
            if peer != i and peer in self.c.running and admits(peer)
        ]

    def removed(self, i):
        """Once a server is no member, its key gets no answer. A member's key is the control."""
        member = next(v for v in self.c.voters if v != i and v in self.c.running)
        self.removals.append(
            {"server": i, "admitted_by": self.admitting(i), "control": self.admitting(member)}
        )

    def forget(self, i):
        c = self.c
        if process := c.running.pop(i, None):
            process.kill(), process.wait()
        c.ids.remove(i)
        (
            shutil.rmtree(c.data(i), ignore_errors=True),
            shutil.rmtree(c.folder / f"old-{i}", ignore_errors=True),
        )

    def a_holder(self):
        return self.rng.choice([i for i in self.c.ids if i in self.c.holders])

    def retire_holder(self, cut=False):
        c, old = self.c, self.a_holder()
        new = self.add_holder(c.zone(old))
        c.await_ready(10, [new])
        command = threading.Thread(target=lambda: self.insist("remove", old) and self.removed(old))
        command.start()
        if cut:
            self.jolt([new, new, self.rng.choice([i for i in c.ids if i != old])])
        command.join()
        self.forget(old)

    def retire_holder_cut(self):
        self.retire_holder(True)

    def dead_holder(self):
        self.forget(old := self.a_holder())
        self.jolt([self.add_holder(self.c.zone(old))], 2)
        if self.insist("remove", old):
            self.removed(old)

    def dead_holder_returns(self):  # Just as its extents are given to others.
        self.insist("set", "dead_after_ms=1000", "--yes")
        self.hold_s = self.rng.uniform(5, 9)
        self.rng.choice([self.kill, self.pause, self.isolate])([self.a_holder()])
        self.insist("set", "dead_after_ms=600000", "--yes")

    def copies_up_down(self):
        held = [i for i in self.c.ids if self.c.zone(i)]
        self.insist(
            "set",
            f"copies={min(self.c.copies + 2, len(held))}",
            f"width={self.rng.choice([1, 2])}",
            "--yes",
        )
        self.jolt(held, 2)
        self.insist("set", f"copies={self.c.copies}", f"width={self.rng.choice([1, 2])}", "--yes")
        time.sleep(2)

    def empty_copies(self):  # The largest minority of the copies and of the voters, in any zones.
        c = self.c
        self.rng.choice([self.empty, self.old])(
            self.others[: self.minority]
            + self.rng.sample([i for i in c.ids if i in c.holders], c.copies // 2)
        )

    def kill_holders(self):
        self.kill([i for i in self.c.ids if i in self.c.holders])

    def kill_mirror(self, empty=False):
        self.c.mirror.kill(), self.c.mirror.wait()
        if empty:
            shutil.rmtree(next((self.c.folder / "mirror").glob("node-*/data")))
        self.hold()
        self.c.start_mirror()

    def empty_mirror(self):
        self.kill_mirror(True)

    def pause_mirror(self):
        (
            self.c.mirror.send_signal(signal.SIGSTOP),
            self.hold(),
            self.c.mirror.send_signal(signal.SIGCONT),
        )

    def cut_mirror(self):
        self.block({self.rng.choice([("acme", i), (i, "acme")]) for i in self.c.ids})

    def pause_followers(self):  # With a spread base, every holder of half the parts.
        self.hold_s += self.rng.choice([0, 4])
        self.pause(self.c.ids[len(self.c.voters) :][:3])

    def hand_over(self):
        self.admin("hand-over")

    def admin(self, *words):
        if (
            done := self.c.tool(
                "admin", *words, "--cluster", self.c.dir / "client.toml", must=False
            )
        ).returncode:
            self.problems.append(
                [
                    "needless",
                    f"with no fault, admin {words} said at "
                    f"{time.strftime('%T', time.gmtime())}: {done.stderr}",
                ]
            )
        return not done.returncode

    def calm(self):
        self.hold()

    def hand_overs(self):
        for _ in range(10):
            if (
                self.admin("hand-over", to := self.rng.choice(self.c.voters))
                and (leader := self.c.leader()) != to
            ):
                self.problems.append(
                    [
                        "hand_over",
                        f"after a hand-over to {to}, {leader} leads at "
                        f"{time.strftime('%T', time.gmtime())}",
                    ]
                )
            time.sleep(self.rng.choice([0, 0.1, 0.5]))

    def drains(self):
        for i in self.rng.sample(self.c.ids, 2):
            self.admin("drain", i, "--no-wait")
            time.sleep(1.5)
            self.admin("undrain", i)

    def rolling_restart(self):
        for i in self.rng.sample(self.c.ids, len(self.c.ids)):
            self.c.kill(i, number=signal.SIGTERM)
            self.c.start(i)
            self.c.await_ready()

    def kill_while_copying(self):
        victim = self.rng.choice([self.follower, self.others[0]])
        self.c.kill(victim)
        self.swap_disk(victim, False)
        for _ in range(4):
            self.c.start(victim)
            time.sleep(self.rng.uniform(0.05, 0.6))
            self.c.kill(victim)
        self.c.start(victim)
