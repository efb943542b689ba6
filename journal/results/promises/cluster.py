"""The servers' processes and files."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from contextlib import closing, suppress
from pathlib import Path

from common import MEMORY, MP, RECOVERY_S, die_with_parent, now, spawn
from network import proxy
from wire import Wire, fields, last


def joined(address):
    return f"{address[0]}:{address[1]}"


class Cluster:
    """Servers are 1, 2, ...; the other ends of links are clients' names. All has loopback addresses
    of its own."""

    def __init__(
        self,
        folder,
        voters,
        followers,
        options,
        clients=(),
        history=8,
        leaves=20000,
        limits=MEMORY,
        proxied=True,
        settings="",
        spares=0,
        archives=(),
        holders=0,
    ):
        self.program, self.folder, self.dir = (
            os.environ["FORKWOOD"],
            Path(folder),
            Path(folder) / "cluster",
        )
        self.programs, self.started, self.delays = [self.program], Counter(), {}
        self.unsound = (2, 3, 4)  # The counts of short, unreadable and moving extents.
        self.lots = random.Random(folder.name)
        self.archives, self.copies = (
            archives,
            5 if voters >= 5 and holders >= 5 else 3,
        )  # The documented default.
        self.voters, self.ids = (
            list(range(1, voters + 1)),
            list(range(1, voters + followers + holders + 1)),
        )
        self.holders, self.mirror = set(self.ids[voters + followers :]), None
        self.clients, self.running, self.proxies, self.crashes, self.via = (
            list(clients),
            {},
            [],
            [],
            defaultdict(dict),
        )
        self.net = f"127.{1 + os.urandom(1)[0] % 250}.{os.urandom(1)[0]}"
        self.everyone = list(
            range(1, voters + followers + holders + spares + 1)
        )  # With those that may join later. `ids` are the present ones.
        self.address = {i: (f"{self.net}.{i}", self.free_port(i, 7400)) for i in self.everyone}
        self.monitor = {i: (f"{self.net}.{i}", self.free_port(i, 7600)) for i in self.everyone}
        self.refuser = socket.socket()  # Bound and never listening.
        self.refuser.bind((f"{self.net}.250", 0))

        def hosts(ids):
            return ",".join(map(self.name, ids))

        self.tool(
            "init",
            "--dir",
            self.dir,
            "--voters",
            hosts(self.voters),
            *(["--followers", hosts(self.forkers()[voters:])] if followers else []),
            *(["--holders", hosts(sorted(self.holders))] if holders else []),
            "--extent-level",
            12,
            *(["--leaves", leaves] if leaves else []),
            *options,
        )
        for group in (self.everyone[::2], self.everyone[1::2], self.clients) if proxied else ():
            listeners = {}
            for a in group:
                for b in self.everyone:
                    if a != b:
                        s = socket.create_server(
                            (f"{self.net}.{b}", 0), backlog=256
                        )  # A peer checks the certificate against the dialled host.
                        s.setblocking(False)
                        listeners[s], self.via[a][b] = (
                            (a, b, self.address[b]),
                            joined(s.getsockname()),
                        )
            here, there = MP.Pipe()
            self.proxies.append((spawn(proxy, listeners, there), here))
            for s in listeners:
                s.close()
        for i in self.ids:
            text = re.sub(r"(?m)^(monitor = .*|\[limits\])\n", "", self.config(i).read_text())
            if i in archives:
                text = "archive = true\ntakes_clients = false\n" + re.sub(
                    r"(?m)^(takes_clients = .*\n|\[holder\]\n([^\[\n].*\n|\n)*)", "", text
                )
            dial = "".join(f'{b} = "{address}"\n' for b, address in self.via[i].items())
            self.config(i).write_text(
                f'monitor = "{joined(self.monitor[i])}"\n'
                + f"{settings}\n{text}\n[dial]\n{dial}\n[limits]\n{limits}\n"
            )
            self.tool("found", "--config", self.config(i), "--history-blocks", history)
        self.limits, self.settings = limits, settings

    def forkers(self):
        return [i for i in self.ids if i not in self.holders]

    def zone(self, i):
        return tomllib.loads(self.config(i).read_text()).get("holder", {}).get("zone")

    def counters(self, i):
        with suppress(OSError), closing(Wire(self, i, 5)) as wire:
            if (status := wire.ask("Status", [b""])[0]) is not None:
                return {last(x[1]).decode(): last(x[2]) for x in map(fields, status[24])}

    def extents_sound(self):
        """Whether the leader sees every extent with all its copies, and none on the move."""
        with suppress(OSError), closing(Wire(self, self.leader(), 5)) as wire:
            if (overview := wire.ask("Overview", [b""])[0]) is not None:
                counts = fields(last(fields(last(overview[4], b""))[2], b""))
                return (
                    not overview[4]
                    or bool(overview[1])
                    and not any(last(counts[n]) for n in self.unsound)
                )

    def start_mirror(self):
        home = self.folder / "mirror"
        if not home.exists():
            self.tool(
                "mirror",
                f"{self.net}.200:7400",
                "--of",
                self.client_config("acme", "mirror"),
                "--dir",
                home,
            )
            config = next(home.glob("node-*/server.toml"))
            config.write_text(
                config.read_text().replace("[limits]\n", "") + f"\n[limits]\n{self.limits}\n"
            )
        with open(self.folder / "mirror.log", "ab") as log:
            self.mirror = subprocess.Popen(
                [
                    self.lots.choice(self.programs),
                    "serve",
                    "--config",
                    next(home.glob("node-*/server.toml")),
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=die_with_parent,
            )
        self.monitor["mirror"] = (f"{self.net}.200", 7480)

    def free_port(self, i, first):
        for port in range(first, first + 200):
            with suppress(OSError), socket.socket() as s:
                s.bind((f"{self.net}.{i}", port))
                return port

    def name(self, i):
        return joined(self.address[i])

    def config(self, i):
        return self.dir / f"node-{i}" / "server.toml"

    def data(self, i):
        return self.dir / f"node-{i}" / "data"

    def tool(self, *words, must=True, timeout=120):
        done = subprocess.run(
            [self.program, *map(str, words)], capture_output=True, text=True, timeout=timeout
        )
        if must and done.returncode:
            raise RuntimeError(f"forkwood {words}: {done.stderr}")
        return done

    def client_config(self, name, role="admin", prefer=None, only=None, extra=""):
        home = self.dir / "clients" / name
        if not home.exists():
            self.tool("issue", "client", name, "--role", role, "--dir", self.dir, "--offline")
        path = home / "client.toml"
        tls = re.search(r"\[tls\][^\[]*", path.read_text())[0]
        via = (
            {b: joined(self.refuser.getsockname()) for b in self.everyone if b != only}
            if only
            else self.via[name]
        )
        prefer = f'prefer = "{self.name(only or prefer)}"\n' if only or prefer else ""
        servers = json.dumps([self.name(i) for i in ([only] if only else self.forkers())])
        cluster = tomllib.loads((self.dir / "client.toml").read_text())["cluster"]
        path.write_text(
            f"cluster = '{cluster}'\nservers = {servers}\n{prefer}{extra}\n{tls}\n[via]\n"
            + "".join(f'"{self.name(b)}" = "{address}"\n' for b, address in via.items())
        )
        return path

    def reconfigure(self, i):
        """Lists the present voters in a server's config, as an operator would, and routes it
        through the proxies."""
        text = self.config(i).read_text()
        role = next(m["role"] for m in tomllib.loads(text)["members"] if m["id"] == i)
        text = re.sub(
            r"(?m)^(monitor = .*\n|(\[dial\]|\[\[members\]\])\n([^\[\n].*\n|\n)*)", "", text
        )
        members = "".join(
            f'[[members]]\nid = {m}\naddress = "{self.name(m)}"\nrole = '
            f'"{role if m == i else "voter"}"\n'
            for m in sorted({*self.voters, i})
        )
        dial = "".join(f'{b} = "{address}"\n' for b, address in self.via[i].items())
        if "stop_timeout_ms" not in text:
            text = f"{self.settings}\n{text}"
        if "memory_bytes" not in text:
            text = text.replace("[limits]\n", "") + f"\n[limits]\n{self.limits}\n"
        self.config(i).write_text(
            f'monitor = "{joined(self.monitor[i])}"\n' + f"{text}\n{members}[dial]\n{dial}"
        )

    def start(self, *ids, program=None):
        for i in ids:
            self.started[chosen := program or self.lots.choice(self.programs)] += 1
            with open(self.folder / f"server-{i}.log", "ab") as log:
                self.running[i] = subprocess.Popen(
                    [chosen, "serve", "--config", self.config(i)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    preexec_fn=die_with_parent,
                )

    def send(self, number, *ids):
        for i in ids:
            self.running[i].send_signal(number)

    def kill(self, *ids, number=signal.SIGKILL):
        self.notice_crashes()
        self.send(number, *ids)
        for i in ids:
            self.running[i].wait(RECOVERY_S)
            del self.running[i]

    def notice_crashes(self):
        if self.mirror and self.mirror.poll() is not None:
            self.crashes.append(
                {
                    "server": "mirror",
                    "status": self.mirror.returncode,
                    "at": now(),
                    "log": (self.folder / "mirror.log").read_text(errors="replace")[-600:],
                }
            )
            shutil.rmtree(
                next((self.folder / "mirror").glob("node-*")) / "data", ignore_errors=True
            )
            self.start_mirror()
        for i, process in list(self.running.items()):
            if process.poll() is not None:
                self.crashes.append(
                    {
                        "server": i,
                        "status": process.returncode,
                        "at": now(),
                        "log": (self.folder / f"server-{i}.log").read_text(errors="replace")[-600:],
                    }
                )
                self.start(i)

    def network(self, verb, links):
        for _, pipe in self.proxies:
            pipe.send((verb, set(links) if verb in ("block", "narrow", "reset") else links))
            pipe.recv()

    def get(self, i, path):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{joined(self.monitor[i])}{path}", timeout=1).read().decode()
        except Exception:
            return None

    def metric(self, i, name):
        found = re.search(rf"(?m)^forkwood_{name}(?:{{.*}})? (\S+)", self.get(i, "/metrics") or "")
        return float(found[1]) if found else None

    def leader(self):
        leaders = [
            (self.metric(i, "term") or 0, i)
            for i in self.voters
            if i in self.running and self.metric(i, "is_leader")
        ]
        return max(leaders)[1] if leaders else self.voters[0]

    def await_ready(self, seconds=RECOVERY_S, ids=None):
        """The servers that are still not ready, with all their parts, after that long."""
        deadline, left = now() + seconds, [*(ids or self.ids), *["mirror"] * bool(self.mirror)]
        while left and now() < deadline:
            self.notice_crashes()
            if left := [i for i in left if self.get(i, "/ready") is None]:
                time.sleep(0.1)
        while not left and any(map(self.zone, self.ids)) and not self.extents_sound():
            if now() > deadline:
                return ["extents"]
            time.sleep(0.2)
        return left

    def close(self):
        for process in filter(None, [*self.running.values(), self.mirror]):
            process.kill(), process.wait()
        for process, _ in self.proxies:
            process.kill(), process.join()
        self.running, self.proxies = {}, []
