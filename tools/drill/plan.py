"""Draws a cluster's shape and the steps of a run from its seed."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import copies
import disks
import members
import traffic
from dice import Dice
from world import World

Action = Callable[[World, Dice], None]

TRAFFIC: dict[Action, int] = {
    traffic.commit: 6,
    traffic.rewind: 1,
    traffic.pin: 3,
    traffic.shorten: 3,
    traffic.revoke: 3,
    traffic.renew: 1,
}
FAULTS: dict[Action, int] = {
    disks.stop: 2,
    disks.restart: 1,
    disks.power_cut: 2,
    disks.hide_volume: 3,
    disks.lose_file: 6,
    disks.new_disk: 1,
}
COMMANDS: dict[Action, int] = {
    members.add_follower: 1,
    members.add_archive: 1,
    members.add_holder: 1,
    members.add_mirror: 1,
    members.come_back: 2,
    members.drain: 3,
    members.remove: 5,
    members.promote: 3,
    copies.backup: 3,
    copies.follow: 1,
    copies.restore: 5,
    copies.restore_keeping_holders: 2,
    copies.export: 2,
    disks.roll: 2,
    disks.mend: 3,
    disks.verify: 2,
}

# What an earlier release does before the upgrade, by the first release that can. It meets no
# faults, since its bugs are past mending.
EARLIER: dict[Action, str] = {
    traffic.commit: "0.1.0",
    copies.backup: "0.2.0",
    members.add_follower: "0.2.0",
    members.add_archive: "0.2.0",
    members.promote: "0.2.0",
    traffic.revoke: "0.4.0",
    members.add_mirror: "0.4.0",
}


@dataclass(frozen=True)
class Step:
    """The first of its actions that has something to act on is played."""

    number: int
    actions: list[Action]


@dataclass(frozen=True)
class Plan:
    seed: int
    release: str | None  # The one that founds the cluster, if not the program under test.
    counts: dict[str, int]
    window: int
    steps: list[Step]

    def only(self, numbers: set[int]) -> "Plan":
        kept = [it for it in self.steps if it.number in numbers or members.upgrade in it.actions]
        return replace(self, steps=kept)

    def __str__(self) -> str:
        shape = ", ".join(f"{role}s: {count}" for role, count in self.counts.items())
        return f"{shape}, window: {self.window}, founded by: {self.release or 'the program'}"


def draw(seed: int, releases: list[str], rounds: int) -> Plan:
    """A round has some traffic, then faults, and then the commands that must cope with those."""
    dice = Dice(str(seed))
    release = dice.pick("release", releases) if releases and dice.chance("earlier", 30) else None
    can_spread = not release or release >= "0.4.0"
    counts = {
        "voter": dice.weighted("voters", {1: 3, 3: 2}),
        "holder": 3 * (can_spread and dice.chance("spread", 35)),
    }
    actions: list[Action] = [members.add_archive] * dice.weighted("archives", {0: 2, 1: 3, 2: 2})
    actions += [members.add_mirror] * dice.chance("mirror", 25)
    actions += [traffic.revoke] * dice.chance("revoked", 40) + [traffic.commit]
    if release:
        able = [it for it, since in EARLIER.items() if since <= release]
        actions += [dice.weighted(("earlier", at), dict.fromkeys(able, 1)) for at in range(3)]
        actions = [it for it in actions if it in able] + [members.upgrade]
    choices = [[it] for it in actions]
    for round in range(rounds):
        for kind, (weights, least) in enumerate([(TRAFFIC, 1), (FAULTS, 0), (COMMANDS, 1)]):
            # Each seed leaves out some actions, so that the others meet each other more often.
            some = {it: weight for it, weight in weights.items() if dice.chance(it.__name__, 60)}
            for at in range(dice.between((round, kind), least, 2)):
                labels = [(round, kind, at, *rank) for rank in [(), (1,), (2,), (3,)]]
                choices.append([dice.weighted(it, some or weights) for it in labels])
    steps = [Step(number, it) for number, it in enumerate(choices)]
    return Plan(seed, release, counts, dice.pick("window", [2, 4]), steps)
