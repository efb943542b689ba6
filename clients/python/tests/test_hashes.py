"""Each hash gives the roots, paths and witnesses of a few lines of Python and its own libraries."""

import hashlib
import random

import blake3
import forkwood
import pytest
from cluster import PATIENT, running
from Crypto.Hash import keccak
from forkwood import CorruptError, Genesis, InvalidArgumentError, Leaf, Replay, Witness

P = 0x30644E72E131A029B85045B68181585D2833E84879B9709143E1F593F0000001
ONES = 2**256 - 1
DIGESTS = {
    "blake3": lambda data: blake3.blake3(data).digest(),
    "sha256": lambda data: hashlib.sha256(data).digest(),
    "keccak256": lambda data: keccak.new(digest_bits=256, data=data).digest(),
}
EDGES = [ONES, ONES - 1, ONES - 2**64, ONES - 2**224 + 1, ONES - 2**224, 2**255, P, P + 1, P - 1]
TREES = """
[[trees]]
name = "list"
kind = "append_only"
height = 20
[[trees]]
name = "set"
kind = "indexed_set"
height = 20
prefill = 2
node_separator = 5
[[trees]]
name = "map"
kind = "indexed_map"
height = 20
prefill = 2
"""


class Model:
    """One of `TREES`, as docs/reference/trees.md specifies it."""

    def __init__(self, hash_name, name):
        self.digest, self.name = DIGESTS[hash_name], name
        self.slots = {} if name == "list" else {0: 0, 1: 0}  # In the order of first writes.

    def h(self, *words):
        return int.from_bytes(self.digest(b"".join(word.to_bytes(32) for word in words)))

    def leaves(self):
        if self.name == "list":
            return [Leaf(key) for key in self.slots]
        index, order = {key: at for at, key in enumerate(self.slots)}, sorted(self.slots)
        after = dict(zip(order, [*order[1:], 0], strict=True))
        return [
            Leaf(key, value, after[key], index[after[key]]) for key, value in self.slots.items()
        ]

    def hash_leaf(self, leaf):
        fields = leaf if self.name == "map" else (leaf.key, leaf.next_key, leaf.next_index)
        return leaf.key if self.name == "list" else self.h(*fields)

    def rows(self):
        """Each level from the leaves to the root, with an empty subtree or two behind it."""
        separator = [5] if self.name == "set" else []
        rows = [[*map(self.hash_leaf, self.leaves()), 0]]
        for _ in range(20):
            row = rows[-1]
            row += [row[-1]] * (2 + len(row) % 2)
            rows.append([self.h(*separator, *row[at : at + 2]) for at in range(0, len(row), 2)])
        return rows


def path(rows, index):
    return [row[index >> level ^ 1] for level, row in enumerate(rows[:-1])]


def draw(rng):
    """Any word, or one that begins with ones."""
    return rng.getrandbits(256) | ONES << rng.choice([256, 256, 224, 192, 16]) & ONES


@pytest.mark.parametrize("hash_name", DIGESTS)
@pytest.mark.parametrize("holders", [0, 3])
def test_roots_paths_and_witnesses_are_the_models(hash_name, holders, tmp_path):
    (tmp_path / "g.toml").write_text(f'name = "own"\nhash = "{hash_name}"\n{TREES}')
    trusted, rng = Genesis.from_toml((tmp_path / "g.toml").read_text()), random.Random(hash_name)
    models = {name: Model(hash_name, name) for name in trusted.trees}
    shape = ["--voters", 1, "--holders", holders, "--history-blocks", 2]
    with running(*shape, "--genesis", tmp_path / "g.toml") as cluster:
        client = forkwood.connect(cluster.config, **PATIENT)
        assert client.genesis.hash == hash_name
        for block in range(len(EDGES)):
            view, known = client.view(), list(models["map"].slots)[1:]
            parent = view.base
            new = [*{draw(rng) for _ in range(300)} - {*known, *EDGES}, EDGES[block]]
            values = {key: rng.choice([ONES, draw(rng)]) for key in new + rng.choices(known, k=50)}
            absent = [*EDGES[block + 1 :], 2]

            def execute(view, new=new, values=values, absent=absent):
                assert view.get_many("set", new + absent) == [None] * len(new + absent)
                assert view.get_many("map", [*values]) == [*map(models["map"].slots.get, values)]
                for key in new:
                    view.append("list", key)
                    view.insert("set", key)
                for key, value in values.items():
                    view.put("map", key, value)

            execute(view)
            keys, header = view.keys_read(), view.commit()
            witness = client.witness(header.number, keys=keys)
            stateless = forkwood.verify(witness, trusted, parent)
            execute(stateless)
            assert stateless.roots() == header.trees
            assert Replay(witness, trusted, parent.trees).finish() == header.trees

            at = client.at(header.number)
            for name, model in models.items():
                model.slots |= values if name == "map" else dict.fromkeys(new, 0)
                rows, leaves = model.rows(), model.leaves()
                root = rows[-1][0]
                assert header.trees[name] == (root, len(leaves))
                asked = [*EDGES[: block + 1], *rng.choices(list(model.slots), k=20)]
                asked += [] if name == "list" else absent
                proved = trusted.verify_multiproof(name, root, at.multiproof(name, asked))
                for key, entry in zip(asked, at.entries(name, asked, paths=True), strict=True):
                    index = list(model.slots).index(max(it for it in model.slots if it <= key))
                    wanted = Witness(index, leaves[index], path(rows, index))
                    assert entry.witness == wanted == proved.witness(key)
                    assert trusted.proves_membership(name, root, key, wanted) == (
                        key in model.slots
                    )
                    assert trusted.proves_non_membership(name, root, key, wanted) == (key in absent)

        other = Genesis.from_toml(f'name = "own"\n{TREES}')
        with pytest.raises(CorruptError, match=f"hashed with {hash_name}"):
            forkwood.verify(witness, other, parent)


def test_with_poseidon2_no_verifier_takes_a_next_key_plus_p(client):
    genesis, view, spent = client.genesis, client.view(), 1000
    view.insert("nullifiers", spent)
    parent = view.commit()
    at, root = client.at(parent.number), parent.trees["nullifiers"].root
    [low] = at.entries("nullifiers", [spent - 1], paths=True)
    assert low.leaf.next_key == spent
    forged = low.leaf._replace(next_key=spent + P)
    assert genesis.proves_non_membership("nullifiers", root, spent - 1, low.witness)
    lie = low.witness._replace(leaf=forged)
    assert not genesis.proves_non_membership("nullifiers", root, spent, lie)

    proof = at.multiproof("nullifiers", [spent - 1])
    genesis.verify_multiproof("nullifiers", root, proof)
    with pytest.raises(CorruptError):
        genesis.verify_multiproof("nullifiers", root, proof._replace(leaves=[(low.index, forged)]))

    witness = client.witness(client.view().commit().number, keys=[("nullifiers", [spent - 1])])
    assert forkwood.verify(witness, genesis, parent).get("nullifiers", spent - 1) is None
    body = witness[:-32].replace(spent.to_bytes(32), (spent + P).to_bytes(32))
    with pytest.raises(CorruptError, match="does not hash to the root"):
        forkwood.verify(body + blake3.blake3(body).digest(), genesis, parent)

    # The last leaf's link passes over every larger number.
    [last] = at.entries("nullifiers", [P - 1], paths=True)
    assert not genesis.proves_non_membership("nullifiers", root, spent + P, last.witness)


def test_with_poseidon2_every_call_refuses_a_word_outside_the_field(client):
    fork, view = client.fork(), client.view()
    for target in (client.at(0), fork, view):
        for read in (target.values, target.find, target.entries, target.multiproof):
            with pytest.raises(InvalidArgumentError, match="outside the field"):
                read("nullifiers", [5, P + 5])
        with pytest.raises(InvalidArgumentError, match="outside the field"):
            target.low_leaf("nullifiers", P)
    for call in [
        lambda: fork.write({"public_data": {500: P}}),
        lambda: fork.insert_sequential("nullifiers", [P + 5]),
        lambda: view.write({"notes": [P]}),
        lambda: view.put("public_data", 500, ONES),
        lambda: view.get("public_data", P + 5),
        lambda: view.get_many("public_data", [5, P + 5]),
        lambda: client.witness(client.view().commit().number, keys=[("nullifiers", [P])]),
    ]:
        with pytest.raises(InvalidArgumentError, match="outside the field"):
            call()
    assert fork.roots() == view.roots() == client.header(0).trees
    assert all(key < P for _, keys in view.keys_read() for key in keys)
