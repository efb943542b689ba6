"""A replayable fork outlives its server. `test_call_rules.py` has its rules under asyncio."""

import asyncio
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import forkwood
import pytest
from cluster import FORKWOOD, PATIENT, running

MAP = "public_data"


@pytest.mark.parametrize("by_itself", [True, False])
def test_it_moves_with_its_writes_and_checkpoints(by_itself):
    with running() as cluster:
        client = forkwood.connect(cluster.config, **PATIENT)
        # A voter that has yet to catch up would wait for the dead one.
        for server in client.servers:
            while not answers(client.on(server)):
                time.sleep(0.02)
        fork = client.replayable_fork(0, rebuild_when_lost=by_itself)
        fork.write({MAP: {1000: 1}})
        assert (fork.checkpoint(), fork.checkpoint(), fork.keep()) == (1, 2, 1)
        fork.write({MAP: {1000: 2}})

        home, rebuilds = fork.server, fork.rebuilds
        cluster.kill(home)
        if not by_itself:
            with pytest.raises(forkwood.ForkNotFoundError):
                fork.write({MAP: {1001: 3}})
            fork.rebuild()
        assert fork.values(MAP, [1000, 1001]) == [2, None]
        assert fork.server != home and fork.rebuilds > rebuilds
        assert (fork.revert(), fork.keep_alive(), fork.publish()) == (0, None, None)
        assert fork.values(MAP, [1000]) == [1]


def answers(client):
    with suppress(forkwood.UnavailableError):
        return client.tip()


def test_it_seals_builds_on_a_proposal_and_commits(client):
    with client.replayable_fork() as fork:
        fork.write({MAP: {1000: 1}})
        parent = fork.seal()
        assert fork.proposal == parent
    with pytest.raises(forkwood.ForkNotFoundError, match="closed"):
        fork.rebuild()
    child = client.replayable_fork(parent.id)
    child.write({MAP: {1001: 2}})
    client.commit_proposal(parent.id)
    block = child.commit(b"child", roots=child.roots())
    assert client.at(block.number).values(MAP, [1000, 1001]) == [1, 2]
    child.close()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_no_commit_passes_a_write_that_is_unanswered_or_was_dropped(cluster):
    async def run():
        client = await forkwood.connect_async(cluster.config, **PATIENT)
        async with await client.replayable_fork() as fork:
            written = fork.write({MAP: {1000: 1}})
            with pytest.raises(forkwood.InvalidArgumentError, match="one call at a time"):
                fork.commit()
            assert fork.base.number == 0
            await written

            fork.write({MAP: {1001: 2}}).close()
            with pytest.raises(forkwood.ForkNotFoundError, match="dropped"):
                await fork.commit()
            await fork.rebuild()
            block = await fork.commit()
        assert await client.at(block.number).values(MAP, [1000, 1001]) == [1, None]

    asyncio.run(run())


def test_a_drain_gives_up_on_a_fork_that_cannot_move_and_names_its_owner():
    with running("--voters", 1) as cluster, ThreadPoolExecutor() as pool:
        cluster.operate("admin", "set", "lease_ms=10000", "--yes")
        fork = forkwood.connect(cluster.config, **PATIENT).fork()
        words = [FORKWOOD, "admin", "drain", "1", "--force", "--cluster", cluster.config]
        drain = pool.submit(subprocess.run, words, capture_output=True, text=True, timeout=120)
        while not drain.done():
            fork.keep_alive()
            time.sleep(0.2)
        assert drain.result().returncode != 0
        assert "still has 1 fork(s) of admin" in drain.result().stderr


def test_a_read_loses_no_view_whose_holders_return_after_the_voters():
    with running("--voters", 1, "--holders", 1, "--copies", 1, "--leaves", 100_000) as cluster:
        view = forkwood.connect(cluster.config, **PATIENT).view()
        view.write({"nullifiers": [n << 245 for n in range(1, 99)]})
        roots = view.roots()
        cluster.kill(1)
        cluster.up()
        with cluster.paused(2), pytest.raises(forkwood.UnavailableError):
            view.values(MAP, [2**249])
        assert view.commit().trees == roots
