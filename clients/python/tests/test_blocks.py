"""Building, validating, proving and following blocks."""

import asyncio
import json
import pickle
import subprocess
import sys

import forkwood
import pytest
from cluster import PATIENT, REPOSITORY, running

MAP = "public_data"
LARGE = 2**253
KEYS = range(LARGE, LARGE + 300)


def count(view, key):
    view.put(MAP, key, (view.get(MAP, key) or LARGE) + 1)


def execute(view):
    for key in KEYS:
        count(view, key)
    return view


def test_the_builder_and_the_validator_agree(cluster, client):
    def run(name, given=None):
        command = [sys.executable, REPOSITORY / "clients/python/examples" / name, cluster.config]
        return subprocess.run(command, input=given, capture_output=True, text=True)

    built = run("builder.py")
    assert built.stderr == "transfer 2 has failed\n"
    assert run("validator.py", built.stdout).stdout == "the proposal on block 0 is valid\n"
    proposal = json.loads(built.stdout)
    block = client.commit_proposal(proposal["id"], roots=proposal["trees"])
    assert client.at(block.number).values(MAP, [0xA11, 0xB0B, 0xCA1]) == [40, 10, 250]

    proposal["transfers"][0][-1] += 1
    assert run("validator.py", json.dumps(proposal)).stderr == "the proposal's roots are wrong\n"


def test_a_dry_run_takes_a_round_trip_for_each_level_and_changes_nothing(cluster, client):
    fork = client.fork()
    fork.write({MAP: {key: key + 1000 for key in KEYS}})
    tip = fork.commit()

    def follow(view, key):
        view.checkpoint()
        assert view.get(MAP, 5000) is None
        view.put(MAP, 5000, 1)
        view.get(MAP, view.get(MAP, key))

    view = client.view(tip)
    view.dry_run(iter(KEYS), follow)
    assert view.fetches == (2, 601, 0)
    assert view.roots() == tip.trees

    async def follow_async(view, key):
        await view.get(MAP, await view.get(MAP, key))

    async def main():
        view = await (await forkwood.connect_async(cluster.config, **PATIENT)).view()
        await view.dry_run(KEYS, follow_async)
        return view.fetches

    assert asyncio.run(main()) == (2, 600, 0)


def test_a_view_outlives_a_dry_run_that_is_interrupted(client):
    def interrupt(view, key):
        count(view, key)
        raise KeyboardInterrupt

    view = client.view()
    with pytest.raises(KeyboardInterrupt):
        view.dry_run(KEYS, interrupt)
    assert view.commit().trees == view.base.trees


def test_a_key_list_spares_a_validator_every_miss(client):
    builder = execute(client.view())
    sent = pickle.dumps((builder.base, builder.publish_keys(), builder.publish()))
    base, listed, roots = pickle.loads(sent)
    for keys in listed, {MAP: KEYS}:
        validator = client.view(base)
        validator.load(keys)
        assert execute(validator).roots() == roots
        assert validator.fetches.misses == 0


def test_a_view_outlives_its_server():
    with running() as cluster:
        home = forkwood.connect(cluster.config, **PATIENT).servers[3]
        client = forkwood.connect(cluster.config, prefer=home, **PATIENT)
        client.on(3).tip()
        view = execute(client.view())
        roots = view.roots()
        cluster.kill(3)
        assert view.get_many(MAP, [LARGE, 1000]) == [LARGE + 1, None]
        assert view.roots() == roots
        assert view.rebuilds >= 1


def test_branches_share_what_is_fetched_and_the_first_to_commit_wins(client):
    view = execute(client.view())
    assert (view.checkpoint(), execute(view).checkpoint()) == (1, 2)
    kept, undone = view.branch(), view.branch()
    undone.revert_to(0)
    assert [(it.depth, it.get(MAP, LARGE)) for it in (kept, undone)] == [
        (2, LARGE + 2),
        (0, LARGE + 1),
    ]
    assert [(it.get(MAP, 1000), it.fetches.misses) for it in (kept, undone)] == [
        (None, 1),
        (None, 0),
    ]
    assert client.at(undone.commit().number).values(MAP, [LARGE]) == [LARGE + 1]
    with pytest.raises(forkwood.StaleBaseError):
        kept.commit()


def test_proposals_build_on_each_other(client):
    view = client.view()
    first, second = execute(view).seal(), execute(view).seal()
    assert (first.parent, second.parent, view.proposal) == (0, first.id, second)
    assert client.view(second.id).get(MAP, LARGE) == LARGE + 2
    with pytest.raises(forkwood.StaleBaseError):
        client.commit_proposal(second.id)
    with pytest.raises(forkwood.InvalidArgumentError, match="root"):
        client.commit_proposal(first.id, roots=second.trees)
    block = client.commit_proposal(first.id, b"one", roots=first.trees)
    assert block == (1, 0, 1, first.trees, b"one") == client.header(1) == client.canonical_at(1)
    assert client.proposal(first.id).block == 1


@pytest.mark.parametrize("kind", ["fork", "replayable_fork", "view"])
def test_whatever_has_won_gives_its_block_only_to_a_commit_that_names_its_roots(client, kind):
    fork = getattr(client, kind)()
    fork.write({"notes": [1]})
    other, block = fork.base.trees, fork.commit()
    for _open_or_closed in range(2):
        with pytest.raises(forkwood.InvalidArgumentError, match="made block 1"):
            fork.commit(roots=other)
        assert fork.commit(roots=block.trees) == block
        fork.close()


def test_sub_blocks_are_squashed_into_one_block(client):
    view = client.view()
    first, _, last = (execute(view).seal() for _ in range(3))
    block = client.commit_proposal(last.id, b"whole", roots=last.trees, squash=True)
    assert block == (1, 0, 1, last.trees, b"whole")
    with pytest.raises(forkwood.StaleBaseError):
        client.commit_proposal(first.id)
    assert client.at(execute(view).commit().number).values(MAP, [LARGE]) == [LARGE + 4]


def test_a_validator_loads_a_list_by_its_name(client):
    builder, validator = execute(client.view()), client.view()
    validator.load_named(builder.publish_named_keys())
    assert execute(validator).roots() == builder.roots()
    assert builder.fetches.misses > 0 == validator.fetches.misses


def test_a_builder_waits_for_the_next_tip_no_longer_than_it_said(client):
    assert client.tip_after(0, 10).number == 0
    block = client.fork().commit()
    assert client.tip_after(0, 3_600_000) == block


def test_events_resume_from_a_cursor(client):
    tips, fork = client.tips(), client.fork()
    assert next(tips).number == 0
    attempt = fork.attempt
    assert fork.commit() == client.outcome(attempt) == next(tips)
    client.rewind(1, 0)
    client.finalize(execute(client.view()).commit().number)
    first = next(client.events(after_block=0))
    events = client.events(cursor=first.cursor, changes=True)
    seen = [(it.kind, it.block.number, it.changes) for it in [next(events) for _ in range(3)]]
    assert seen == [
        ("rewound", 0, None),
        ("committed", 2, client.changes(2)),
        ("finalized", 2, None),
    ]


def test_a_witness_is_verified_with_no_server(cluster, client):
    builder = execute(client.view())
    parent, keys, roots = builder.base, builder.publish_keys(), builder.publish()
    block = builder.commit()
    assert execute(client.verifying_view(parent, roots, keys)).roots() == roots
    witness, genesis = client.witness(block.number), forkwood.Genesis.profile("aztec")
    assert len(client.witness(0, published=roots, writes=False)) < len(witness)
    proved = client.fork(0).insert_sequential(MAP, [(key, LARGE + 1) for key in KEYS[:5]])
    cluster.down()

    view = execute(forkwood.verify(witness, genesis, parent))
    assert view.roots() == roots
    with pytest.raises(forkwood.UnavailableError):
        view.get("nullifiers", 5000)
    for false in (witness[:-1], genesis, parent), (witness, genesis, block):
        with pytest.raises(forkwood.CorruptError):
            asyncio.run(forkwood.verify_async(*false))

    replay = forkwood.Replay(witness, genesis, parent.trees)
    assert replay.insert(MAP, 5) == proved
    assert replay.finish() == roots


def test_a_proof_holds_only_for_its_key_and_root(client):
    block, genesis = execute(client.view()).commit(), client.genesis
    root = block.trees[MAP].root
    has, lacks = (it.witness for it in client.at(1).entries(MAP, [LARGE, 1000], paths=True))
    assert genesis.proves_membership(MAP, root, LARGE, has)
    assert genesis.proves_non_membership(MAP, root, 1000, lacks)
    assert not genesis.proves_membership(MAP, root, 1000, lacks)
    assert not genesis.proves_non_membership(MAP, root, LARGE, has)
    assert not genesis.proves_leaf(MAP, root, has._replace(leaf=has.leaf._replace(value=1)))
    assert not genesis.proves_leaf(MAP, client.header(0).trees[MAP].root, has)


def test_a_wallet_finds_a_block_and_checks_many_proofs_as_one(client):
    view, genesis = execute(client.view()), client.genesis
    view.write({"notes": KEYS})
    block = view.commit(b"hash")
    notes, slots = block.trees["notes"].root, block.trees[MAP].root
    assert client.find_header(metadata=b"hash") == block
    assert client.find_header(tree="notes", root=notes) == block
    with pytest.raises(forkwood.BlockNotFoundError):
        client.find_header(tree="notes", root=slots)
    with pytest.raises(forkwood.InvalidArgumentError, match="either"):
        client.find_header(root=notes)

    state = client.at(block.number)
    [entry] = state.entries("notes", [KEYS[7]], paths=True)
    assert genesis.proves_membership("notes", notes, KEYS[7], entry.witness)
    proved = genesis.verify_multiproof("notes", notes, state.multiproof("notes", KEYS[:20]))
    assert (proved.witness(KEYS[7]), proved.witness(KEYS[20])) == (entry.witness, None)

    proof = json.loads(json.dumps(state.multiproof(MAP, [LARGE, 1000])))
    proved = genesis.verify_multiproof(MAP, slots, proof)
    assert [proved.proves_membership(key) for key in (LARGE, 1000)] == [True, False]
    assert [proved.proves_non_membership(key) for key in (LARGE, 1000)] == [False, True]
    with pytest.raises(forkwood.CorruptError):
        genesis.verify_multiproof(MAP, notes, proof)
    assert genesis.verify_multiproof(MAP, slots, state.multiproof(MAP, [])).witness(1) is None
    with pytest.raises(forkwood.CorruptError):
        genesis.verify_multiproof(MAP, notes, state.multiproof(MAP, []))


@pytest.mark.parametrize("opener", ["fork", "view"])
def test_a_batch_has_a_subtree_path_only_if_that_proves_it(client, opener):
    with getattr(client, opener)() as fork:
        height = client.genesis.trees["nullifiers"].height
        # Aligned, too many, aligned, not aligned, and with a whole path.
        batches = [(4, 2, height - 2), (4, 1, 0), (1, 2, height - 2), (1, 2, 0), (3, 0, height)]
        for count, subtree_height, siblings in batches:
            made = fork.insert_batch("nullifiers", [0] * count, subtree_height)
            assert len(made.subtree_path) == siblings


def read_with_values(view):
    view.append("notes", view.values(MAP, [70_000])[0])


def reverted_write(view):
    view.checkpoint()
    view.write({MAP: {50_000: 1}})
    view.insert_sequential("nullifiers", [30_500])
    view.put(MAP, 20_000, 1)
    view.values(MAP, [10_000])
    view.revert()


def refused_spend(view):
    with pytest.raises(forkwood.DuplicateKeyError):
        view.write({"nullifiers": [90_000]})


@pytest.mark.parametrize("transaction", [read_with_values, reverted_write, refused_spend])
def test_a_verifying_view_checks_a_block_whose_fork_gave_answers(client, transaction):
    fork, keys = client.fork(), range(1000, 200_000, 1000)
    fork.write({MAP: {key: 1 for key in keys}, "nullifiers": list(keys)})
    parent, built = fork.commit(), client.view()
    transaction(built)
    built.put(MAP, 150_000, 2)
    listed, roots = built.publish_keys(), built.publish()
    view = client.verifying_view(parent, roots, listed)
    transaction(view)
    view.put(MAP, 150_000, 2)
    assert view.roots() == roots


def test_events_pass_a_dropped_block_while_the_archive_is_down():
    with running("--voters", 1, "--archives", 1, "--history-blocks", 4) as cluster:
        client = forkwood.connect(cluster.config, **PATIENT)
        indexer = forkwood.connect(cluster.config, **PATIENT)
        cluster.kill(2)
        client.fork().commit()
        events = indexer.events(changes=True)
        for _ in range(8):
            dropped = client.fork().commit()
            client.rewind(dropped.number, dropped.parent)
        tip = client.fork().commit()
        last = next(event for event in events if event.block == tip)
        assert last.changes == client.changes(tip.number)


def test_a_put_that_would_pass_for_padding_is_refused(client):
    view = client.view()
    view.put(MAP, 0, 5)
    with pytest.raises(forkwood.InvalidArgumentError):
        view.put(MAP, 0, 0)
    assert view.get(MAP, 0) == 5
