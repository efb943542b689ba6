"""Forks the tip, writes, reads and commits, with nothing but code generated from the .proto.

Usage: python example.py client.toml
"""

import queue
import secrets
import sys
import tomllib
from pathlib import Path
from typing import Any

import forkwood_pb2 as pb
import grpc
from forkwood_pb2_grpc import ForkwoodStub


def connect(config: dict[str, Any], directory: Path) -> grpc.Channel:
    ca, key, cert = (directory / config["tls"][name] for name in ("ca", "key", "cert"))
    credentials = grpc.ssl_channel_credentials(ca.read_bytes(), key.read_bytes(), cert.read_bytes())
    # The default limit of 4 MiB is below the largest answers.
    options = [("grpc.max_receive_message_length", 255 << 20)]
    return grpc.secure_channel(config["servers"][0], credentials, options)


def random_field() -> bytes:
    """32 big-endian bytes. Without the top one they are below the modulus."""
    return b"\0" + secrets.token_bytes(31)


def checked(response: pb.ForkResponse) -> list[pb.Answer]:
    for answer in response.answers:
        if answer.HasField("error"):
            sys.exit(f"{pb.ErrorCode.Name(answer.error.code)}: {answer.error.message}")
    return list(response.answers)


def main(server: ForkwoodStub, cluster: str | None) -> None:
    # A server of another cluster, such as one restored at the same address, refuses such a call.
    named = [("forkwood-cluster-bin", cluster.encode())] if cluster else []
    trees = [tree.name for tree in server.Describe(pb.Empty(), metadata=named).trees]
    nullifiers = trees.index("nullifiers")
    key = random_field()

    # A fork is one stream. Its requests run in order, so they need not wait for their answers.
    requests: queue.SimpleQueue[pb.ForkRequest | None] = queue.SimpleQueue()
    responses = server.Fork(iter(requests.get, None), metadata=named)
    write = pb.Op(write=pb.Write(trees=[pb.Items(tree=nullifiers, keys=key)]))
    find = pb.Op(low_leaf=pb.Key(tree=nullifiers, key=key))
    requests.put(pb.ForkRequest(open=pb.Open()))
    requests.put(pb.ForkRequest(seq=1, ops=[find, write, find]))
    print(f"forked block {next(responses).opened.base.number}")
    before, _, after = checked(next(responses))
    print(f"present before: {before.low_leaf.present}, after: {after.low_leaf.present}")

    attempt = secrets.token_bytes(16)
    requests.put(pb.ForkRequest(seq=2, commit=pb.Commit(attempt=attempt)))
    try:
        verdict = next(responses).verdict
    except grpc.RpcError:
        verdict = pb.Verdict(error=pb.Error(code=pb.OUTCOME_UNKNOWN))
    requests.put(None)
    if verdict.HasField("block"):
        block = verdict.block
    elif verdict.error.code == pb.OUTCOME_UNKNOWN:
        # The commit may have won. Any server can tell, by the attempt's id.
        block = server.Outcome(pb.Attempt(id=attempt), metadata=named)
    else:
        sys.exit(f"{pb.ErrorCode.Name(verdict.error.code)}: {verdict.error.message}")

    leaf = pb.Op(leaf=pb.Position(tree=nullifiers, index=after.low_leaf.index))
    [answer] = server.Read(pb.ReadRequest(block=block.number, ops=[leaf]), metadata=named).answers
    print(f"block {block.number} holds the key: {answer.leaf.key == key}")


if __name__ == "__main__":
    path = Path(sys.argv[1])
    settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    with connect(settings, path.parent) as channel:
        main(ForkwoodStub(channel), settings.get("cluster"))
