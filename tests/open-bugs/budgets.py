"""For the tests of memory: a cluster whose memory is watched, and a bare HTTP/2 client."""

import os
import queue
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.request
from pathlib import Path

import grpc
from wire import pb, rpc

now, CHILDREN = time.monotonic, []
CONTROL = "control" in sys.argv[1:]
FW = os.path.abspath(os.environ["FORKWOOD"])
TMP = Path(tempfile.mkdtemp(prefix="fw-limits-"))
MIB, GIB = 1 << 20, 1 << 30

NOTES, NULLIFIERS, PUBLIC, MESSAGES, ARCHIVE = range(5)
E = pb.Empty()
ROOTS, SIZES, CHECKPOINT, REVERT, KEEP, PUBLISH = (
    pb.Op(**{k: {}}) for k in ("roots", "sizes", "checkpoint", "revert", "keep", "publish")
)


def leave(status):
    for child in CHILDREN:
        child.kill()
        child.wait()
    shutil.rmtree(TMP, ignore_errors=True)
    sys.stdout.flush()
    os._exit(status)


def run(main):
    """main gives a list of faults."""
    signal.signal(signal.SIGTERM, lambda *_: leave(2))
    try:
        faults = main() or []
    except BaseException:
        traceback.print_exc()
        leave(2)
    for fault in faults:
        print("FAULT:", fault)
    leave(1 if faults else 0)


def fw(*args, timeout=100):
    done = subprocess.run([FW, *map(str, args)], capture_output=True, text=True, timeout=timeout)
    if done.returncode:
        raise RuntimeError(f"{args[:2]}: {done.stderr.strip()}")
    return done.stdout


def until(condition, seconds):
    began = now()
    while now() - began < seconds:
        if condition():
            return True
        time.sleep(0.05)
    return False


def f(n):
    return n.to_bytes(32, "big")


def fresh(n):
    keys = bytearray(os.urandom(32 * n))
    keys[::32] = bytes(b & 0x1F for b in keys[::32])
    return bytes(keys)


def write(tree, keys, values=b""):
    return pb.Op(write=pb.Write(trees=[pb.Items(tree=tree, keys=keys, values=values)]))


def insert(tree, keys, values=b"", **more):
    return pb.Op(insert=pb.Insert(items=pb.Items(tree=tree, keys=keys, values=values), **more))


def failure(error):
    return (
        error.code().name,
        dict(error.trailing_metadata() or ()).get("forkwood-code"),
        error.details(),
    )


class Cluster:
    def __init__(
        self,
        voters=3,
        followers=0,
        history=256,
        limits=f"memory_bytes = {GIB}",
        options=(),
        settings="",
    ):
        self.dir, self.running = Path(tempfile.mkdtemp(dir=TMP)) / "cluster", {}
        self.ids = list(range(1, voters + followers + 1))
        sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(2 * len(self.ids))]
        free = [f"127.0.0.1:{s.getsockname()[1]}" for s in sockets]
        self.address, self.monitor = (
            dict(zip(self.ids, free, strict=False)),
            dict(zip(self.ids, free[len(self.ids) :], strict=False)),
        )
        more = ["--followers", ",".join(free[voters : len(self.ids)])] if followers else []
        fw("init", "--dir", self.dir, "--voters", ",".join(free[:voters]), *more, *options)
        self.written = {
            i: re.sub(r"(?m)^(monitor = .*|\[limits\])\n", "", self.config(i).read_text())
            for i in self.ids
        }
        self.limits = limits
        for i in self.ids:
            self.configure(i, settings)
            fw("found", "--config", self.config(i), "--history-blocks", history)
        for s in sockets:
            s.close()

    def config(self, i):
        return self.dir / f"node-{i}" / "server.toml"

    def log(self, i):
        return self.dir / f"node-{i}" / "log"

    def configure(self, i, settings):
        self.config(i).write_text(
            f'monitor = "{self.monitor[i]}"\n{settings}\n'
            f"{self.written[i]}\n[limits]\n{self.limits}\n"
        )

    def start(self, i):
        with open(self.log(i), "ab") as log:
            self.running[i] = subprocess.Popen(
                [FW, "serve", "--config", self.config(i)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        CHILDREN.append(self.running[i])

    def up(self):
        for i in self.ids:
            self.start(i)
        if not until(lambda: all(self.get(i, "/ready") for i in self.ids), 60):
            raise RuntimeError("the cluster did not start:\n" + self.log(1).read_text())
        return self

    def get(self, i, path):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{self.monitor[i]}{path}", timeout=3)
                .read()
                .decode()
            )
        except OSError:
            return None

    def metric(self, i, name):
        found = re.search(rf"(?m)^forkwood_{name}(?:{{.*}})? (\S+)", self.get(i, "/metrics") or "")
        return float(found[1]) if found else None

    def leader(self):
        return next(i for i in self.running if self.metric(i, "is_leader"))

    def dead(self):
        return {i: p.poll() for i, p in self.running.items() if p.poll() is not None}

    def identity(self, name, role, *more, out=None):
        out = self.dir / "clients" / (out or name)
        fw("issue", "client", name, "--role", role, "--dir", self.dir, "--out", out, *more)
        return out

    def own_memory(self, i):
        """Resident memory without mapped files."""
        try:
            return 1024 * int(
                re.search(
                    r"RssAnon:\s+(\d+)", Path(f"/proc/{self.running[i].pid}/status").read_text()
                )[1]
            )
        except (OSError, TypeError):
            return 0

    def watch_memory(self, most=4 * GIB):
        """Keeps each server's peak. One that passes `most` is killed, to spare the machine."""
        self.peak = {i: 0 for i in self.ids}

        def watch():
            while True:
                for i in list(self.running):
                    self.peak[i] = max(self.peak[i], used := self.own_memory(i))
                    if used > most:
                        self.running[i].kill()
                time.sleep(0.02)

        threading.Thread(target=watch, daemon=True).start()
        return self

    def peaks(self):
        return {i: used // MIB for i, used in self.peak.items()}

    def stub(self, i=1, home=None):
        return rpc.ForkwoodStub(channel(home or self.dir, self.address[i]))


def tls_files(home):
    tls = tomllib.loads((home / "client.toml").read_text())["tls"]
    return [home / tls[name] for name in ("ca", "key", "cert")]


def channel(home, address):
    options = [
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.enable_http_proxy", 0),
        ("grpc.max_receive_message_length", -1),
    ]
    return grpc.secure_channel(
        address,
        grpc.ssl_channel_credentials(*(path.read_bytes() for path in tls_files(home))),
        options,
    )


class Fork:
    """One Fork call. `get` gives a response, a failure as a tuple, "ended", or "silence"."""

    def __init__(self, stub, **first):
        self.requests, self.responses, self.seq, self.acked = queue.Queue(), queue.Queue(), 0, 0
        self.call = stub.Fork(iter(self.requests.get, None))
        threading.Thread(target=self._read, daemon=True).start()
        self.send(**(first or {"open": pb.Open()}))
        self.first = self.get()
        self.id = self.first.opened.fork if isinstance(self.first, pb.ForkResponse) else None

    def _read(self):
        try:
            for response in self.call:
                self.responses.put(response)
            self.responses.put("ended")
        except grpc.RpcError as error:
            self.responses.put(failure(error))

    def send(self, **fields):
        self.requests.put(pb.ForkRequest(**fields))

    def next(self, **fields):
        self.seq += 1
        self.send(seq=self.seq, acked=self.acked, **fields)

    def get(self, seconds=60):
        try:
            got = self.responses.get(timeout=seconds)
        except queue.Empty:
            return "silence"
        if isinstance(got, pb.ForkResponse):
            self.acked = got.seq
        return got

    def ask(self, *ops):
        self.next(ops=ops)
        return self.get()

    def do(self, *ops):
        """As `ask`, for ops that must succeed."""
        got = self.ask(*ops)
        if not isinstance(got, pb.ForkResponse) or any(a.HasField("error") for a in got.answers):
            raise RuntimeError(str(got)[:500])
        return got.answers

    def seal(self):
        self.next(seal=E)
        return self.get()

    def commit(self, attempt=None, metadata=b""):
        self.next(commit=pb.Commit(attempt=attempt or os.urandom(16), metadata=metadata))
        return self.get()

    def close(self):
        self.requests.put(None)


def commit_block(stub, *ops, metadata=b""):
    fork = Fork(stub)
    if ops:
        fork.do(*ops)
    got = fork.commit(metadata=metadata)
    fork.close()
    if not isinstance(got, pb.ForkResponse) or not got.verdict.HasField("block"):
        raise RuntimeError(str(got))
    return got.verdict.block


class Bare:
    """An HTTP/2 connection that starts calls. With `window` 0 it takes none of their answers."""

    def __init__(self, home, address, window=0):
        ca, key, cert = tls_files(home)
        context = ssl.create_default_context(cafile=ca)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(cert, key)
        context.set_alpn_protocols(["h2"])
        host, port = address.rsplit(":", 1)
        self.socket, self.next_id = (
            context.wrap_socket(
                socket.create_connection((host, int(port)), timeout=30), server_hostname=host
            ),
            1,
        )
        self.socket.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + self.frame(4, 0, 0, struct.pack(">HI", 4, window))
            + self.frame(4, 1, 0, b"")
        )

    @staticmethod
    def frame(kind, flags, stream, body):
        return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body

    @staticmethod
    def message(message):
        body = message if isinstance(message, bytes) else message.SerializeToString()
        return b"\0" + struct.pack(">I", len(body)) + body

    def call(self, method, data, end=True):
        """The frames of one more call."""
        stream, self.next_id = self.next_id, self.next_id + 2
        path = method if method.startswith("/") else f"/forkwood.v1.Forkwood/{method}"
        fields = [
            (":method", "POST"),
            (":scheme", "https"),
            (":path", path),
            (":authority", "localhost"),
            ("content-type", "application/grpc"),
            ("te", "trailers"),
            ("user-agent", "bare"),
        ]
        head = b"".join(
            b"\0" + bytes([len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in fields
        )
        pieces = [data[at : at + 16384] for at in range(0, len(data), 16384)] or [b""]
        return self.frame(1, 4, stream, head) + b"".join(
            self.frame(0, end and at == len(pieces) - 1, stream, piece)
            for at, piece in enumerate(pieces)
        )
