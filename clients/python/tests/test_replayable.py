"""A replayable fork outlives its server. `test_call_rules.py` has its rules under asyncio."""

import asyncio
import time
from contextlib import suppress

import forkwood
import pytest
from cluster import PATIENT, running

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
