"""What calls give: plain data, which compares by value and can be pickled.

A field is an `int` of up to 256 bits, which with Poseidon2 must be below the BN254 modulus. A tree
is named by a `str`. The native module makes and reads these records by position.
"""

from typing import Literal, NamedTuple, TypeAlias, final


@final
class Blocking:
    """Marks what comes from `connect` in type hints, as in `View[Blocking]`."""


@final
class Async:
    """Marks what comes from `connect_async` in type hints, as in `View[Async]`."""


class Tree(NamedTuple):
    """A tree's shape. A path has `height` siblings."""

    kind: Literal["append_only", "indexed_set", "indexed_map"]
    height: int


class TreeState(NamedTuple):
    """A tree's root, and the number of its filled positions."""

    root: int
    size: int


class Leaf(NamedTuple):
    """A leaf's preimage. What its kind of tree lacks is zero: an append-only one has only `key`."""

    key: int
    value: int = 0
    next_key: int = 0
    next_index: int = 0


Roots: TypeAlias = dict[str, TreeState]

Item: TypeAlias = int | tuple[int, int]
"""One thing to write: a leaf, a key, or for a map a key and its value."""

Changes: TypeAlias = dict[str, list[tuple[int, Leaf]]]
"""For each tree, the leaves that a block added or altered, with their indices."""

KeyList: TypeAlias = list[tuple[str, list[int]]]
"""Trees' names, each with keys. A tree may come twice."""


class Header(NamedTuple):
    """What the chain keeps of a block for good. No `number` is used twice, unlike a `height`."""

    number: int
    parent: int
    height: int
    trees: Roots
    metadata: bytes


class Proposal(NamedTuple):
    """Sealed writes on a `parent`, which is a block or a proposal. `block` is what they became."""

    id: str
    parent: int | str
    height: int
    trees: Roots
    block: int | None


class Event(NamedTuple):
    """One change of the chain. Save `cursor` to resume behind it."""

    kind: Literal["committed", "rewound", "finalized"]
    block: Header
    cursor: int
    changes: Changes | None


class LowLeaf(NamedTuple):
    """Where the largest key that is at most the given one is, and whether the two are equal."""

    index: int  # type: ignore[assignment]  # It hides `tuple.index`, here and below.
    present: bool


class Witness(NamedTuple):
    """A leaf, and its siblings from the leaf level up. `Genesis` checks it against a root."""

    index: int  # type: ignore[assignment]
    leaf: Leaf
    path: list[int]


class Entry(NamedTuple):
    """A key's own leaf, or else its low leaf. `path` is empty unless it was asked for."""

    index: int  # type: ignore[assignment]
    present: bool
    leaf: Leaf
    path: list[int]

    @property
    def witness(self) -> Witness:
        return Witness(self.index, self.leaf, self.path)


class Multiproof(NamedTuple):
    """The proofs of many leaves of one tree as one. `Genesis.verify_multiproof` checks it."""

    size: int
    leaves: list[tuple[int, Leaf]]
    siblings: list[int]


class SequentialWitness(NamedTuple):
    """For each item, its low leaf and its new position, each just before it changed."""

    low_leaves: list[Witness]
    insertions: list[Witness]


class BatchWitness(NamedTuple):
    """The proof of a batch insert. `sorted_leaves` has keys and values, by descending key."""

    low_leaves: list[Witness]
    sorted_leaves: list[tuple[int, int]]
    sorted_indices: list[int]
    subtree_path: list[int]


class Fetches(NamedTuple):
    """What a view's reads have cost. `misses` are those that had to wait for a server."""

    round_trips: int
    keys: int
    misses: int
