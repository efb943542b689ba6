"""A local cluster of real server processes, with mutual TLS."""

import os
import signal
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
FORKWOOD = os.environ.get("FORKWOOD", REPOSITORY / "target/debug/forkwood")


def command(*words):
    return subprocess.check_output([FORKWOOD, *map(str, words)], text=True)


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.config = self.directory / "client.toml"

    def up(self, *options):
        command("cluster", "up", "--dir", self.directory, *options)

    def down(self):
        command("cluster", "down", "--dir", self.directory)

    def operate(self, *words):
        return command(*words, "--cluster", self.config)

    def _signal(self, server, number, states):
        """A process runs on until its threads have been scheduled to take the signal."""
        pid = (self.directory / f"node-{server}/pid").read_text().strip()
        os.kill(int(pid), number)
        threads = ["ps", "-L", "-o", "state=", "-p", pid]
        while set(subprocess.run(threads, capture_output=True, text=True).stdout.split()) - states:
            time.sleep(0.02)
        return int(pid)

    def kill(self, server):
        self._signal(server, signal.SIGKILL, {"Z"})

    @contextmanager
    def paused(self, server):
        pid = self._signal(server, signal.SIGSTOP, {"T"})
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def running(*options):
    with tempfile.TemporaryDirectory(prefix="forkwood-") as directory:
        cluster = Cluster(directory)
        try:
            cluster.up(*options)
            yield cluster
        finally:
            cluster.down()


# With these, a busy machine is not taken for a failed server.
PATIENT = {"liveness_ms": 10_000, "retry_ms": 30_000, "resume_ms": 60_000}
