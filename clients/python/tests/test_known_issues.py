"""Bugs that stand. Each test fails for its own bug's reason, and for no other."""

import tomllib
from contextlib import contextmanager

import forkwood
import grpc
import pytest
from cluster import PATIENT, REPOSITORY, running


class KnownIssue(Exception):
    pass


pytestmark = pytest.mark.xfail(raises=KnownIssue, strict=True)


@contextmanager
def known_to_fail(*wordings):
    try:
        yield
    except forkwood.ForkwoodError as error:
        if any(words in str(error) for words in wordings):
            raise KnownIssue from error
        raise


def test_events_pass_a_dropped_block_while_the_archive_is_down():
    with running("--voters", 1, "--archives", 1, "--history-blocks", 4) as cluster:
        client = forkwood.connect(cluster.config, **PATIENT)
        indexer = forkwood.connect(cluster.config, **PATIENT | {"retry_ms": 1000})
        cluster.kill(2)
        client.fork().commit()
        events = indexer.events(changes=True)
        for _ in range(8):
            dropped = client.fork().commit()
            client.rewind(dropped.number, dropped.parent)
        tip = client.fork().commit()
        with known_to_fail("only an archive can have"):
            while next(events).block != tip:
                pass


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
