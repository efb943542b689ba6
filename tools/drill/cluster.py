"""A real cluster, as its operator handles it: configs, volumes, processes and `status`."""

import json
import re
import shutil
import subprocess
import tomllib
import urllib.request
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

from host import Done, FileFault, Host, Json, Stuck

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Disk(Enum):
    SOUND = "sound"
    HIDDEN = "hidden"  # An empty mount point stands in for the volume, whose files are safe.
    DAMAGED = "damaged"  # It has lost a file, or is empty or old and has yet to catch up.


def set_key(path: Path, key: str, value: object) -> None:
    """Sets a top-level key of a TOML file, or with None takes it out."""
    rest = re.sub(rf"(?ms)^{key} = (\[.*?\]|[^\n]*)\n", "", path.read_text(), count=1)
    path.write_text(rest if value is None else f"{key} = {json.dumps(value)}\n{rest}")


@dataclass(eq=False)
class Server:
    """All that it stores is on its `volume`. Its config and its voters file are outside."""

    id: int
    role: str  # voter, follower, holder or mirror
    dir: Path
    address: str
    monitor: str
    is_archive: bool = False
    disk: Disk = Disk.SOUND
    is_drained: bool = False
    is_retiring: bool = False
    was_promoted: bool = False  # It has run as a follower, and was then to become a voter.
    knows_its_fellows: bool = True  # It was founded with all the files that `init` gave it.
    process: subprocess.Popen[str] | None = None
    history: set[int] = field(default_factory=set)  # The old blocks that its volume has had.
    first_process: subprocess.Popen[str] | None = None  # A mirror's, which may take a state.

    def __str__(self) -> str:
        return f"{self.role} {self.id}" + " (archive)" * self.is_archive

    @property
    def config(self) -> Path:
        return self.dir / "server.toml"

    @property
    def volume(self) -> Path:
        return self.dir / "volume"

    @property
    def data(self) -> Path:
        return self.volume / "data"

    @property
    def zone(self) -> str:
        return str(tomllib.loads(self.config.read_text())["holder"]["zone"])

    @property
    def is_up(self) -> bool:
        return self.process is not None and self.process.poll() is None

    @property
    def is_well(self) -> bool:
        return self.is_up and self.disk is Disk.SOUND and not self.is_drained

    def is_ready(self) -> bool:
        try:
            with DIRECT.open(f"http://{self.monitor}/ready", timeout=2):
                return True
        except OSError:
            return False

    def last_words(self) -> str:
        log = self.dir / "log"
        return " ".join(log.read_text().splitlines()[-2:])[-600:] if log.exists() else ""

    def stop(self, gently: bool = False) -> None:
        if self.process:
            (self.process.terminate if gently else self.process.kill)()
            self.process.wait()
        self.process, self.is_drained = None, False

    def hide(self) -> None:
        self.volume.rename(self.dir / "unmounted")
        self.volume.mkdir()
        self.disk = Disk.HIDDEN

    def mount(self) -> None:
        shutil.rmtree(self.volume)
        (self.dir / "unmounted").rename(self.volume)

    def wipe(self) -> None:
        shutil.rmtree(self.volume)
        self.volume.mkdir()


class Cluster:
    def __init__(self, host: Host, program: Path) -> None:
        self.host, self.program = host, program
        self.dir = host.new_path("cluster")
        self.client = self.dir / "client.toml"
        self.servers: list[Server] = []
        self.issued: set[Path] = set()

    def init(self, counts: dict[str, int], *options: object) -> None:
        roles = [role for role, count in counts.items() for _ in range(count)]
        addresses = [self.host.new_address() for _ in roles]
        for role in dict.fromkeys(roles):
            own = [at for at, its in zip(addresses, roles, strict=True) if its == role]
            options += (f"--{role}s", ",".join(own))
        options += ("--extent-level", 12) * ("holder" in roles)
        self.host.must(self.program, "init", "--dir", self.dir, *options)
        for role, address in zip(roles, addresses, strict=True):
            self.install(self.dir, role, address)
        set_key(self.client, "retry_ms", 1500)

    def install(self, parent: Path, role: str, address: str) -> Server:
        """Takes in the next directory that a command has written under `parent`."""
        id, dir = min((int(it.name[5:]), it) for it in set(parent.glob("node-*")) - self.issued)
        self.issued.add(dir)
        server = Server(id, role, dir, address, self.host.new_address())
        text = re.sub(r"(?m)^(\[limits\]|memory_bytes = .*)\n", "", server.config.read_text())
        server.config.write_text(f"{text}\n[limits]\nmemory_bytes = {1 << 30}\n")
        set_key(server.config, "monitor", server.monitor)
        set_key(server.config, "data_dir", "volume/data")
        server.volume.mkdir()
        self.servers.append(server)
        return server

    def issue(self, role: str, *options: object) -> Server:
        address = self.host.new_address()
        self.host.must(self.program, "issue", "server", address, "--dir", self.dir, *options)
        server = self.install(self.dir, role, address)
        server.is_archive = "--archive" in options
        return server

    def having(self, *roles: str) -> list[Server]:
        return [it for it in self.servers if it.role in roles]

    @property
    def members(self) -> list[Server]:
        return self.having("voter", "follower", "holder")

    @property
    def name(self) -> str:
        return str(tomllib.loads(self.servers[0].config.read_text())["cluster"])

    def start(self, server: Server, fault: FileFault | None = None) -> None:
        self.host.say(f"start {server}, disk {server.disk.value}{f', {fault}' if fault else ''}")
        command = [self.program, "serve", "--config", server.config]
        with open(server.dir / "log", "a") as log:
            server.process = self.host.spawn(command, fault, log)

    def list_voters(self) -> None:
        """Keeps a live voter in every config, as the manual asks after a change of voters."""
        voters = self.having("voter")
        set_key(self.client, "servers", [it.address for it in voters])
        for server in self.servers:
            text = server.config.read_text()
            listed = {it["id"] for it in tomllib.loads(text)["members"]}
            for it in voters:
                if it.id not in listed:
                    text += f'\n[[members]]\nid = {it.id}\naddress = "{it.address}"\n'
                    text += 'role = "voter"\n'
            server.config.write_text(text)

    def command(self, *words: object, seconds: float = 15, fault: FileFault | None = None) -> Done:
        where = ("--cluster", self.client)
        return self.host.run(self.program, *words, *where, seconds=seconds, fault=fault)

    def ask(self, ops: list[Json], seconds: float, client: Path | None = None) -> list[Json]:
        return self.host.script(self.program, ("--cluster", client or self.client), ops, seconds)

    def status(self, client: Path | None = None) -> Json:
        words = ("status", "--json", "--cluster", client or self.client)
        done = self.host.run(self.program, *words, seconds=15, quiet=True)
        status: Json = json.loads(done.out) if done.out.endswith("\n") else {}
        return status | {"servers": {it.get("id"): it for it in status.get("servers", [])}}

    def has_all_copies(self) -> bool:
        if not self.having("holder"):
            return True
        extents = self.status().get("extents") or {}
        return all(extents.get(it) == 0 for it in ("short", "unreadable", "moving"))

    def led_status(self) -> Json:
        for _ in range(10):
            if (status := self.status()).get("leader"):
                return status
        raise Stuck("`status` shows no leader")
