"""Large and deep blocks cost a view no more round trips than small ones, up to a limit."""

import asyncio

import forkwood
import pytest
from cluster import PATIENT

MAP = "public_data"
FIRST = 2**40
STEP = 2**20


def read(view, slots):
    for slot in slots:
        view.get(MAP, slot)


def test_a_block_of_more_keys_than_the_cache_holds_has_no_miss_and_a_whole_list(client):
    slots = range(FIRST, FIRST + 2**19 + 1000)
    view = client.view()
    assert view.dry_run([slots], read) is True
    assert view.fetches == (1, len(slots), 0)
    read(view, slots)
    keys = view.keys_read()
    assert [key for _, part in keys for key in part] == list(slots)

    validator = client.view()
    validator.load({MAP: list(slots)})
    assert validator.fetches.keys >= len(slots)
    read(validator, slots)
    assert (view.fetches.misses, validator.fetches.misses) == (0, 0)


def test_a_dry_run_takes_one_round_trip_for_each_of_twelve_pointers(client):
    firsts = range(2 * FIRST, 2 * FIRST + 50)
    slots = [first + level * STEP for first in firsts for level in range(12)]
    fork = client.fork()
    fork.write({MAP: {slot: slot + STEP for slot in slots}})
    fork.commit()

    def follow(view, slot):
        while slot is not None:
            slot = view.get(MAP, slot)

    view = client.view()
    is_complete = view.dry_run(firsts, follow)
    for first in firsts:
        follow(view, first)
    assert (view.fetches, is_complete) == ((13, 650, 0), True)


def test_a_dry_run_says_whether_it_has_found_every_key(cluster, client):
    clock = iter(range(1000, 2000))
    assert client.view().dry_run([0], lambda view, _: view.get(MAP, next(clock))) is False

    async def main():
        view = await (await forkwood.connect_async(cluster.config, **PATIENT)).view()
        steady = await view.dry_run([5], lambda view, slot: view.get(MAP, slot))
        return steady, await view.dry_run([0], lambda view, _: view.get(MAP, next(clock)))

    assert asyncio.run(main()) == (True, False)


def test_past_the_limit_a_dry_run_and_a_list_are_refused(client):
    most = range(FIRST, FIRST + 2**21)
    view = client.view()
    with pytest.raises(forkwood.InvalidArgumentError, match="at most 2097152 keys"):
        view.dry_run([most, [5]], read)
    view.dry_run([most], read)
    read(view, [*most, 5])
    for call in (view.keys_read, view.publish_keys):
        with pytest.raises(forkwood.InvalidArgumentError, match="at most 2097152 keys"):
            call()
    assert view.roots() == view.base.trees


def test_a_dry_run_in_parts_gives_each_transaction_once_with_its_keys_at_hand(cluster, client):
    firsts = range(3 * FIRST, 3 * FIRST + 6000)
    fork = client.fork()
    fork.write({MAP: {slot: slot + STEP for slot in firsts}})
    fork.commit()

    def follow(view, slot):
        return view.get(MAP, view.get(MAP, slot) or slot)

    async def follow_later(view, slot):
        return await view.get(MAP, await view.get(MAP, slot) or slot)

    view, given = client.view(), []
    for part in view.dry_run_in_parts(iter(firsts), follow):
        given += [slot for slot in part if follow(view, slot) is None]
    assert (given, view.fetches.keys, view.fetches.misses) == (list(firsts), 12_000, 0)
    assert list(view.dry_run_in_parts([], follow)) == []

    async def main():
        view = await (await forkwood.connect_async(cluster.config, **PATIENT)).view()
        given = []
        async for part in view.dry_run_in_parts(firsts, follow_later):
            given += [slot for slot in part if await follow_later(view, slot) is None]
        return given, view.fetches.misses

    assert asyncio.run(main()) == (list(firsts), 0)
    with pytest.raises(forkwood.InvalidArgumentError, match="at most 2097152 keys"):
        next(client.view().dry_run_in_parts([range(FIRST, FIRST + 2**21 + 1)], read))


def test_parts_whose_wait_was_cut_short_never_pass_for_the_whole_block(cluster, client):
    def interrupt(_view, _slot):
        raise KeyboardInterrupt

    parts = client.view().dry_run_in_parts([1], interrupt)
    with pytest.raises(KeyboardInterrupt):
        next(parts)
    with pytest.raises(forkwood.InvalidArgumentError, match="that are left"):
        next(parts)

    async def main():
        view = await (await forkwood.connect_async(cluster.config, **PATIENT)).view()
        parts = view.dry_run_in_parts([1], lambda _view, _slot: asyncio.Event().wait())
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(parts), 0.05)
        with pytest.raises(forkwood.InvalidArgumentError, match="that are left"):
            await anext(parts)

    asyncio.run(main())
