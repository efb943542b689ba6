"""Bugs that stand. Each test fails for its own bug's reason, and for no other."""

import tomllib

import grpc
import pytest
from cluster import REPOSITORY


class KnownIssue(Exception):
    pass


pytestmark = pytest.mark.xfail(raises=KnownIssue, strict=True)


def test_an_empty_proposal_does_not_win_as_its_parent_under_a_used_id(cluster, client, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "crates/proto")
    pb, services = grpc.protos_and_services("forkwood.proto")
    fork = client.fork()
    used, parent, empty = fork.attempt, fork.commit(), client.fork().seal()
    commit = pb.Commit(attempt=bytes.fromhex(used))
    request = pb.CommitProposalRequest(proposal=bytes.fromhex(empty.id), commit=commit)
    files = tomllib.loads(cluster.config.read_text())["tls"]
    tls = [(cluster.directory / files[it]).read_bytes() for it in ("ca", "key", "cert")]
    with grpc.secure_channel(client.servers[1], grpc.ssl_channel_credentials(*tls)) as channel:
        answer = services.ForkwoodStub(channel).CommitProposal.future(request)
        if not answer.exception() and answer.result().number == parent.number:
            raise KnownIssue
