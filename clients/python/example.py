"""Builds, validates and commits a block, with a client that is generated from the .proto.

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
from blake3 import blake3
from forkwood_pb2_grpc import ForkwoodStub

ROOTS = pb.Op(roots=pb.Empty())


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


def digest(tree: int, base: pb.TreeState, steps: list[tuple[bytes, bytes]]) -> pb.TreeDigest:
    """Names all that a fork writes to a tree, as docs/reference/protocol.md specifies."""
    hasher = blake3(b"forkwood steps 1" + tree.to_bytes(8) + base.size.to_bytes(8) + base.root)
    hasher.update(b"".join(key + value for key, value in steps))
    return pb.TreeDigest(tree=tree, steps=len(steps), hash=hasher.digest())


def validate(
    server: ForkwoodStub, named: list[tuple[str, bytes]], tree: int, key: bytes
) -> pb.Roots:
    """Gives the roots of a block that adds one key to a set, and uploads it only if it must."""
    requests: queue.SimpleQueue[pb.ForkRequest | None] = queue.SimpleQueue()
    responses = server.Fork(iter(requests.get, None), metadata=named)
    requests.put(pb.ForkRequest(open=pb.Open()))
    base = next(responses).opened.base.trees[tree]
    match = pb.Op(match=pb.Match(trees=[digest(tree, base, [(key, bytes(32))])]))
    requests.put(pb.ForkRequest(seq=1, ops=[match, ROOTS]))
    response = next(responses)
    has_matched = response.answers[0].HasField("written")
    print(f"the validator's digest has matched: {has_matched}")
    if not has_matched:
        write = pb.Op(write=pb.Write(trees=[pb.Items(tree=tree, keys=key)]))
        requests.put(pb.ForkRequest(seq=2, ops=[write, ROOTS]))
        response = next(responses)
    requests.put(None)
    return checked(response)[-1].roots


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

    requests.put(pb.ForkRequest(seq=2, ops=[pb.Op(publish=pb.Publish()), ROOTS]))
    roots = checked(next(responses))[-1].roots
    print(f"the validator agrees: {validate(server, named, nullifiers, key) == roots}")

    attempt = secrets.token_bytes(16)
    requests.put(pb.ForkRequest(seq=3, commit=pb.Commit(attempt=attempt)))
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
