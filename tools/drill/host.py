"""The machine of one run: its directory, its addresses, its processes and the log of all it did."""

import json
import os
import secrets
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

Json = dict[str, Any]
TIMED_OUT = 124
# Whoever holds it knows of every child process.
SPAWNING = threading.Lock()


class Stuck(Exception):
    """A step that no check is about has failed, so the run cannot go on."""


@dataclass(frozen=True)
class Done:
    code: int
    out: str
    err: str
    has_met_fault: bool = False

    @property
    def ok(self) -> bool:
        return self.code == 0

    def __str__(self) -> str:
        return f"exit {self.code}: {(self.out + self.err).strip()[-700:]}"


@dataclass(frozen=True)
class FileFault:
    """A process's `nth` file call fails, or the process is killed there."""

    nth: int
    kills: bool


def until(condition: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


class Host:
    def __init__(self, root: Path, shim: Path) -> None:
        self.root, self.shim = root, shim
        self.ticket = root / "fault-ticket"
        # An address of its own, so that nothing takes a port between its choice and its use.
        self.ip = "127." + ".".join(str(100 + secrets.randbelow(100)) for _ in range(3))
        self.ports: set[int] = set()
        self.children: list[subprocess.Popen[str]] = []
        self.began = time.monotonic()
        self.paths = 0

    def say(self, text: str) -> None:
        line = f"[{time.monotonic() - self.began:5.1f}] {text}".replace(f"{self.root}/", "")
        with open(self.root / "drill.log", "a") as log:
            print(line, file=log)

    def new_path(self, kind: str) -> Path:
        self.paths += 1
        return self.root / f"{kind}-{self.paths}"

    def new_address(self) -> str:
        while True:
            with socket.create_server((self.ip, 0)) as listener:
                port = listener.getsockname()[1]
            if port not in self.ports:
                self.ports.add(port)
                return f"{self.ip}:{port}"

    def spawn(
        self,
        command: Sequence[object],
        fault: FileFault | None = None,
        output: IO[str] | int = subprocess.PIPE,
    ) -> subprocess.Popen[str]:
        env = {key: it for key, it in os.environ.items() if not key.startswith("FORKWOOD_")}
        if fault:
            self.ticket.touch()
            env |= {
                "LD_PRELOAD": f"{self.shim} {env.get('LD_PRELOAD', '')}",
                "DRILL_ROOT": str(self.root),
                "DRILL_TICKET": str(self.ticket),
                "DRILL_NTH": str(fault.nth),
            }
            env |= {"DRILL_KILL": "1"} if fault.kills else {}
        words = [str(word) for word in command]
        with SPAWNING:
            child = subprocess.Popen(
                words, stdin=subprocess.PIPE, stdout=output, stderr=output, text=True, env=env
            )
            self.children = [it for it in self.children if it.returncode is None] + [child]
        return child

    def disarm(self) -> bool:
        """Ends the file fault, and says whether it had hit."""
        try:
            self.ticket.unlink()
        except FileNotFoundError:
            return True
        return False

    def run(
        self,
        *command: object,
        stdin: str = "",
        seconds: float = 60,
        fault: FileFault | None = None,
        quiet: bool = False,
    ) -> Done:
        """A command that still runs after `seconds` is killed."""
        child = self.spawn(command, fault)
        try:
            out, err = child.communicate(stdin, seconds)
            code = child.returncode
        except subprocess.TimeoutExpired:
            child.kill()
            code, (out, err) = TIMED_OUT, child.communicate()
        done = Done(code, out, err, has_met_fault=bool(fault) and self.disarm())
        if not quiet:
            words = " ".join(map(str, [Path(str(command[0])).name, *command[1:]]))
            self.say(f"$ {words}{f'  # {fault}' if fault else ''}\n          {done}")
        return done

    def must(self, *command: object) -> Done:
        done = self.run(*command)
        if not done.ok:
            raise Stuck(f"`{command[1]}` gave {done}")
        return done

    def script(
        self, program: Path, where: Sequence[object], ops: Sequence[Json], seconds: float
    ) -> list[Json]:
        """One answer for each op, which is the error `no_answer` if none came."""
        lines = "".join(json.dumps(op) + "\n" for op in ops)
        done = self.run(program, "run", *where, stdin=lines, seconds=seconds, quiet=True)
        answers = [json.loads(it) for it in done.out.splitlines(True) if it.endswith("\n")]
        silence = {"error": "no_answer", "message": done.err.strip()[-300:]}
        return answers + [silence] * (len(ops) - len(answers))

    def close(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()
