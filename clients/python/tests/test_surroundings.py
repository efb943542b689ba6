"""A client goes on while its directory, its certificate and the archives change."""

import time

import forkwood
from cluster import PATIENT, command, running

WITH_ARCHIVE = ("--voters", 1, "--archives", 1, "--history-blocks", 2)


def code_of(call):
    try:
        call()
    except forkwood.ForkwoodError as error:
        return error.code


def leave_to_archive(client, block, archive):
    while code_of(client.on(1).at(block).sizes) != "block_pruned":
        client.fork().commit()
    while code_of(client.on(archive).at(block).sizes):
        time.sleep(0.02)


def test_an_archive_gives_a_witness_by_its_proposal_s_id():
    with running(*WITH_ARCHIVE) as cluster:
        client = forkwood.connect(cluster.config, **PATIENT)
        proposal = client.on(1).fork().seal()
        block = client.commit_proposal(proposal.id).number
        leave_to_archive(client, block, 2)
        assert client.witness(proposal.id) == client.witness(block)


def test_a_client_that_was_idle_while_the_archive_was_replaced_asks_the_new_one():
    with running(*WITH_ARCHIVE) as cluster:
        idle = forkwood.connect(cluster.config, **PATIENT)
        command("cluster", "add", "--dir", cluster.directory, "--archive")
        cluster.kill(2)
        builder = forkwood.connect(cluster.config, **PATIENT)
        block = builder.fork().commit()
        leave_to_archive(builder, block.number, 3)
        assert idle.at(block.number).roots() == block.trees


def test_a_client_follows_its_own_files_from_another_directory(cluster, monkeypatch):
    with running("--voters", 1) as stranger:
        monkeypatch.chdir(cluster.directory)
        client = forkwood.connect("client.toml", **PATIENT)
        monkeypatch.chdir(stranger.directory)
        cluster.down()
        # The files are read again at most once a second.
        time.sleep(1)
        cluster.up()
        assert client.tip().number == 0


def test_every_server_reads_a_published_proposal_whose_base_has_left_the_window():
    with running("--voters", 1, "--followers", 3, "--history-blocks", 4) as cluster:
        client = forkwood.connect(cluster.config, **PATIENT)
        proposal = client.on(1).fork().seal()
        client.publish_proposal(proposal.id)
        for _ in range(8):
            client.fork().commit()
            for server in client.servers:
                client.on(server).tip()
        for server in client.servers:
            assert client.on(server).at(proposal.id).roots() == proposal.trees
