"""A small client on forkwood.proto."""

import os
import queue
import sys
import tomllib
from pathlib import Path

import grpc

sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/proto"))
pb, rpc = grpc.protos_and_services("forkwood.proto")


def channel(c, i, config=None):
    config = Path(config or c.dir / "client.toml")
    tls = tomllib.loads(config.read_text())["tls"]

    def read(key):
        return (config.parent / tls[key]).read_bytes()

    keys = grpc.ssl_channel_credentials(read("ca"), read("key"), read("cert"))
    options = [
        ("grpc.max_receive_message_length", -1),
        ("grpc.enable_http_proxy", 0),
        ("grpc.use_local_subchannel_pool", 1),
    ]
    return grpc.secure_channel(c.name(i), keys, options)


def stub(c, i, config=None):
    return rpc.ForkwoodStub(channel(c, i, config))


def refusal(error):
    return dict(error.trailing_metadata() or ()).get(
        "forkwood-code", str(error.code())
    ), error.details()


def attempt(call, *args, **more):
    try:
        return call(*args, **more)
    except grpc.RpcError as error:
        return refusal(error)


class Fork:
    def __init__(self, server, **how):
        self.out, self.seq = queue.Queue(), 0
        self.responses = server.Fork(iter(self.out.get, None))
        self.out.put(pb.ForkRequest(open=pb.Open(**how)))
        self.opened = next(self.responses).opened

    def ask(self, **request):
        self.seq += 1
        self.out.put(pb.ForkRequest(seq=self.seq, acked=self.seq - 1, **request))
        return next(self.responses)

    def write(self, tree, keys, **more):
        answer = self.ask(
            ops=[pb.Op(write=pb.Write(trees=[pb.Items(tree=tree, keys=keys, **more)]))]
        ).answers[0]
        assert answer.WhichOneof("answer") == "written", answer

    def seal(self):
        sealed = self.ask(seal=pb.Empty()).sealed
        assert sealed.HasField("proposal"), sealed
        return sealed.proposal

    def commit(self):
        return self.ask(commit=pb.Commit(attempt=os.urandom(16))).verdict

    def close(self):
        self.out.put(None)


def fields(n):
    data = bytearray(os.urandom(32 * n))
    data[::32] = b"\x01" * n
    return bytes(data)
