"""One run's cluster beside its model, and the faults that any step may meet.

Faults stay within what the guarantees assume: only a minority of the voters, and of the copies,
has lost data at any moment."""

import shutil
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path

from cluster import Cluster, Disk, Server
from dice import Dice, Skip
from host import TIMED_OUT, Done, FileFault, Host, until
from model import Block, Model, Violation

# How long a sound cluster may take for anything, on a busy machine.
PATIENCE_S = 60
# How long a server with a bad disk is given, since it may rightly wait for ever.
GRACE_S = 5


def weight(server: Server) -> int:
    """`forkwood chaos` sees to voters and followers, and holders come in threes."""
    return 6 if server.is_archive else {"mirror": 3, "holder": 2}.get(server.role, 1)


@dataclass
class Backup:
    dir: Path
    model: Model

    def __str__(self) -> str:
        return self.dir.name


@dataclass
class World:
    host: Host
    program: Path  # The one under test. The cluster's is an earlier one until the upgrade.
    cluster: Cluster
    model: Model
    backups: list[Backup] = field(default_factory=list)
    former: list[Server] = field(default_factory=list)  # Removed, or of a lost cluster.
    pin: subprocess.Popen[str] | None = None
    in_doubt: Block | None = None  # Its commit got no verdict.
    focus: Server | None = None

    @property
    def is_upgraded(self) -> bool:
        return self.cluster.program == self.program

    def choose(self, dice: Dice, servers: Iterable[Server]) -> Server:
        """Mostly the last one chosen, since most trouble takes two steps on one."""
        servers = list(servers)
        if self.focus not in servers or dice.chance("elsewhere", 35):
            tickets = [(str(it), ticket) for it in servers for ticket in range(weight(it))]
            name, _ = dice.pick("server", tickets)
            self.focus = next(it for it in servers if str(it) == name)
        assert self.focus
        return self.focus

    def peers(self, server: Server) -> list[Server]:
        return [it for it in self.cluster.having(server.role) if it is not server]

    def may_stop(self, server: Server) -> bool:
        """Whether the chain goes on without it."""
        if server.role not in ("voter", "holder"):
            return True
        peers = self.peers(server)
        return len(peers) >= 2 and all(it.is_well for it in peers)

    def may_lose_data(self, server: Server) -> bool:
        return self.may_stop(server) and (server.role != "holder" or self.cluster.has_all_copies())

    def note_loss(self, server: Server) -> None:
        """Its disk no longer counts."""
        server.disk = Disk.DAMAGED
        if server.is_archive:
            self.count_sound_histories()

    def count_sound_histories(self) -> None:
        sound = [it for it in self.cluster.servers if it.disk is not Disk.DAMAGED]
        self.model.risk_all_but(it.history for it in sound)

    def note_histories(self) -> None:
        """An archive has a block for good once it says so, and has folded it."""
        archives = [it for it in self.cluster.members if it.is_archive and it.is_well]
        statuses = self.cluster.status()["servers"] if archives else {}
        for archive in archives:
            status = statuses.get(archive.id, {})
            archive.history = archive.history | {
                it.number
                for it in self.model.chain
                for span in status.get("archived") or []
                if span["first"] <= it.number <= min(span["last"], status["folded"] - 1)
            }
            self.model.kept |= archive.history
            self.model.owed |= archive.history

    def file_fault(self, dice: Dice) -> FileFault | None:
        if not self.is_upgraded or not dice.chance("file fault", 30):
            return None
        return FileFault(dice.scale("nth", 600), dice.chance("kills", 40))

    def offline(
        self, dice: Dice, *words: object, into: Path | None = None, seconds: float = PATIENCE_S
    ) -> Done:
        """Runs a command on files, perhaps with a fault. If that cuts it short, repeats it.

        It may have been all but done, so if the repeat is refused, `into` is emptied first."""

        def run(fault: FileFault | None = None) -> Done:
            return self.host.run(self.cluster.program, *words, seconds=seconds, fault=fault)

        done = run(self.file_fault(dice.sub(words[0])))
        if done.has_met_fault and not done.ok:
            done = replace(run(), has_met_fault=True)
            if done.code == 1 and into and into.exists():
                shutil.rmtree(into)
                done = run()
        if done.code not in (0, 1, TIMED_OUT):
            raise Violation("crash", f"`{words[0]}` gave {done}")
        return done

    def await_ready(self, servers: list[Server]) -> None:
        """Those with sound disks must get ready. The others get a moment."""

        def has_settled(server: Server) -> bool:
            return not server.is_up or server.is_ready()

        sound = [it for it in servers if it.disk is Disk.SOUND and it.role != "mirror"]
        sound = [it for it in sound if not it.is_retiring and not it.is_drained]
        if any(it.disk is not Disk.SOUND or not it.is_up for it in self.cluster.having("holder")):
            sound = [it for it in sound if it.role == "voter"]
        until(lambda: all(map(has_settled, sound)), PATIENCE_S)
        for it in sound:
            if not until(it.is_ready, PATIENCE_S if it.is_up else 0):
                why = self.cluster.status()["servers"].get(it.id, {}).get("waiting_for")
                raise Violation("does not serve", f"{it} waits for {why!r}: {it.last_words()}")
        until(lambda: all(map(has_settled, servers)), GRACE_S)

    def boot(self, dice: Dice, servers: list[Server]) -> None:
        """Starts stopped servers. One may meet a failing file call."""
        fault = self.file_fault(dice)
        victim = dice.pick("victim", servers) if fault else None
        for server in servers:
            self.cluster.start(server, fault if server is victim else None)
        if victim:
            until(lambda: not victim.is_up or victim.is_ready(), GRACE_S)
            if self.host.disarm():
                # It may go on with what it made of the error, or end for its supervisor.
                until(lambda: not victim.is_up, 2)
                if not victim.is_up or not victim.is_ready():
                    victim.stop()
                    self.cluster.start(victim)
        self.await_ready(servers)

    def boot_all(self, dice: Dice) -> None:
        """Starts a whole cluster. Some volumes may be late, and some servers may stay down."""
        servers = list(self.cluster.servers)
        voters = self.cluster.having("voter")
        if self.is_upgraded and dice.chance("late", 50):
            spared = (
                [] if len(voters) > 2 and all(it.disk is Disk.SOUND for it in voters) else voters
            )
            candidates = [it for it in servers if it.disk is Disk.SOUND and it not in spared]
            holders = self.cluster.having("holder")
            if any(it.disk is not Disk.SOUND for it in holders):
                candidates = [it for it in candidates if it not in holders]
            if candidates:
                late = self.choose(dice.sub("late"), candidates)
                if dice.chance("down", 30):
                    servers.remove(late)
                else:
                    for it in holders if late in holders and dice.chance("all", 50) else [late]:
                        it.hide()
        if absent := [it for it in voters if it not in servers]:
            for server in servers:
                self.cluster.start(server)
            lost = ("admin", "lost", absent[0].id, "--yes")
            until(lambda: self.cluster.command(*lost).ok or servers[0].is_ready(), PATIENCE_S)
            self.await_ready(servers)
        else:
            self.boot(dice, servers)

    def need_all_voters(self) -> None:
        if not all(it.is_well for it in self.cluster.having("voter")):
            raise Skip
