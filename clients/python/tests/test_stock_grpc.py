"""The manual suffices for a client that is generated from the .proto, digests included."""

import secrets
import tomllib

import grpc
from blake3 import blake3
from cluster import REPOSITORY

NULLIFIERS = 1


def test_a_generated_client_builds_validates_and_commits(cluster, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "crates/proto")
    pb, services = grpc.protos_and_services("forkwood.proto")
    config = tomllib.loads(cluster.config.read_text())
    tls = [(cluster.directory / config["tls"][it]).read_bytes() for it in ("ca", "key", "cert")]
    named = [("forkwood-cluster-bin", config["cluster"].encode())]

    def on_a_fork(ops, *more):
        requests = [pb.ForkRequest(open=pb.Open()), pb.ForkRequest(seq=1, ops=ops), *more]
        return list(services.ForkwoodStub(channel).Fork(iter(requests), metadata=named))

    with grpc.secure_channel(config["servers"][0], grpc.ssl_channel_credentials(*tls)) as channel:
        key, roots = (5000).to_bytes(32), pb.Op(roots=pb.Empty())
        write = pb.Op(write=pb.Write(trees=[pb.Items(tree=NULLIFIERS, keys=key)]))
        first, built = on_a_fork([write, pb.Op(publish=pb.Publish()), roots])

        base = first.opened.base.trees[NULLIFIERS]
        head = b"forkwood steps 1" + NULLIFIERS.to_bytes(8) + base.size.to_bytes(8) + base.root
        digest = blake3(head + key + bytes(32)).digest()
        match = pb.Op(match=pb.Match(trees=[pb.TreeDigest(tree=NULLIFIERS, steps=1, hash=digest)]))
        commit = pb.ForkRequest(seq=2, commit=pb.Commit(attempt=secrets.token_bytes(16)))
        _, validated, committed = on_a_fork([match, roots], commit)

    assert validated.answers[0].HasField("written")
    assert validated.answers[1].roots == built.answers[2].roots
    assert committed.verdict.block.trees[NULLIFIERS].size == base.size + 1
