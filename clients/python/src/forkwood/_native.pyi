"""The types and descriptions of the native module, whose source is crates/python.

A method that is marked `@_waits` may wait for a server. After `connect` it blocks, and after
`connect_async` it gives a coroutine.
"""

from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Iterator,
    Mapping,
)
from os import PathLike
from typing import (
    Any,
    Concatenate,
    Generic,
    ParamSpec,
    Self,
    TypeAlias,
    TypedDict,
    TypeVar,
    Unpack,
    final,
    overload,
)

from ._values import (
    Async,
    BatchWitness,
    Blocking,
    Changes,
    Entry,
    Event,
    Fetches,
    Header,
    Item,
    KeyList,
    Leaf,
    LowLeaf,
    Multiproof,
    Proposal,
    Roots,
    SequentialWitness,
    Tree,
    Witness,
)

_Mode = TypeVar("_Mode", bound=Blocking | Async)
_P = ParamSpec("_P")
_T = TypeVar("_T")
_Later: TypeAlias = Coroutine[Any, Any, _T]
_Path: TypeAlias = str | PathLike[str]
_Keys: TypeAlias = KeyList | Mapping[str, Iterable[int]]

class _Waits(Generic[_P, _T]):
    @overload
    def __get__(self, it: Client[Blocking] | Reader[Blocking], owner: type) -> Callable[_P, _T]: ...
    @overload
    def __get__(
        self, it: Client[Async] | Reader[Async], owner: type
    ) -> Callable[_P, _Later[_T]]: ...

def _waits(method: Callable[Concatenate[Any, _P], _T]) -> _Waits[_P, _T]: ...

class _Tls(TypedDict):
    ca: _Path
    cert: _Path
    key: _Path

class _Settings(TypedDict, total=False):
    cluster: str | None
    servers: list[str]
    prefer: str | None
    liveness_ms: int
    retry_ms: int
    resume_ms: int
    digests: bool
    tls: _Tls | None
    via: dict[str, str]

def connect(config: _Path | None = None, **settings: Unpack[_Settings]) -> Client[Blocking]:
    """Connects as a `client.toml` says. Each setting replaces the file's key of that name."""

def connect_async(
    config: _Path | None = None, **settings: Unpack[_Settings]
) -> _Later[Client[Async]]:
    """Like `connect`, for asyncio. The client is tied to no event loop."""

def verify(witness: bytes, genesis: Genesis, parent: Header) -> View[Blocking]:
    """Checks a block's witness against a parent that you trust, and gives a view on it.

    The view needs no server. A key that the witness lacks is `UnavailableError`, never absent.
    """

def verify_async(witness: bytes, genesis: Genesis, parent: Header) -> _Later[View[Async]]:
    """Like `verify`, for code that awaits its reads."""

@final
class Client(Generic[_Mode]):
    """A handle to a cluster, which threads may share. A block is an int, a proposal a str."""

    @property
    def genesis(self) -> Genesis: ...
    @property
    def servers(self) -> dict[int, str]:
        """Each server's address by its id, as last heard of."""
    @property
    def renewal_period(self) -> float:
        """How often to call `keep_alive` on an idle fork or view, in seconds."""
    def on(self, server: int) -> Self:
        """A client that sends each call to this server only, and once."""
    def expect_building(self) -> None:
        """Says that this client builds blocks, so that its forks look for idle cores."""
    def expect_no_building(self) -> None:
        """Says that this client validates or reads, so that its forks stay on one server."""
    def at(self, place: int | str) -> Reader[_Mode]:
        """Reads a block or a proposal, and holds nothing on any server."""
    @_waits
    def fork(self, base: int | str | None = None) -> Fork[_Mode]:
        """Forks a block, a proposal or the tip."""
    @_waits
    def replayable_fork(
        self, base: int | str | None = None, *, rebuild_when_lost: bool = True
    ) -> ReplayableFork[_Mode]:
        """Like `fork`, but it moves to another server when its own falls silent.

        With `rebuild_when_lost`, it also does so when its server has died or has ended it.
        """
    @_waits
    def view(
        self,
        base: Header | int | str | None = None,
        *,
        cached_keys: int | None = None,
        retry_timeout_ms: int = 0,
    ) -> View[_Mode]:
        """Opens an executor's view of a block, a proposal or the tip. A header saves a round trip.

        For `retry_timeout_ms` the view tries again when no server can run its operations.
        """
    @_waits
    def verifying_view(self, parent: Header, roots: Roots, keys: _Keys) -> View[_Mode]:
        """Fetches the witness of the published fork that claims `roots`, and does as `verify`."""
    @_waits
    def witness(
        self,
        place: int | str,
        *,
        published: Roots | None = None,
        keys: _Keys | None = None,
        writes: bool = True,
    ) -> bytes:
        """The unchecked witness of a block or a proposal, which proves `keys` too.

        With `published`, it is that of the published fork of `place` which has those roots.
        """
    @_waits
    def tip(self) -> Header:
        """The tip, linearizably."""
    @_waits
    def header(self, block: int) -> Header:
        """The header of any block, pruned or dropped ones too."""
    @_waits
    def canonical_at(self, height: int) -> Header:
        """The tip's ancestor at a height."""
    @_waits
    def find_header(
        self, *, metadata: bytes | None = None, tree: str | None = None, root: int | None = None
    ) -> Header:
        """The newest canonical block with this `metadata`, or with this `root` of a `tree`.

        Metadata matches whole, or by its first 32 bytes.
        """
    @_waits
    def changes(self, block: int) -> Changes:
        """The leaves that a block added or altered. Its parent must be readable."""
    @_waits
    def events(
        self, *, cursor: int | None = None, after_block: int | None = None, changes: bool = False
    ) -> Stream[_Mode, Event]:
        """Every commit, rewind and finalization after a cursor, a block or else this call."""
    def tips(self) -> Stream[_Mode, Header]:
        """The tip, and then each different one. A slow caller skips some."""
    @_waits
    def tip_after(self, block: int, patience_ms: int) -> Header:
        """The tip as soon as it is no longer `block`, or after that long whatever it is."""
    @_waits
    def rewind(self, tip: int, to: int) -> Header:
        """Moves the tip back, if it is still `tip`."""
    @_waits
    def finalize(self, block: int) -> None:
        """Forbids rewinds to below this block."""
    @_waits
    def outcome(self, attempt: str) -> Header:
        """The verdict on a commit. Asking bars one that has not reached the log."""
    @_waits
    def proposal(self, id: str) -> Proposal:
        """Describes a proposal, and renews this identity's lease on it."""
    @_waits
    def publish_proposal(self, id: str) -> None:
        """Lets any reader fork a proposal, and any committer commit it."""
    @_waits
    def release_proposal(self, id: str) -> None:
        """Ends this identity's lease on a proposal."""
    @_waits
    def commit_proposal(
        self, id: str, metadata: bytes = b"", *, roots: Roots | None = None, squash: bool = False
    ) -> Header:
        """Makes a proposal the next block, if its parent is the tip and it has the given roots.

        With `squash`, it and its uncommitted ancestors become one block on the oldest's parent.
        """

@final
class Stream(Generic[_Mode, _T]):
    """Never ends, and moves between servers. It loses nothing to an error or a cancelled wait."""

    def __iter__(self) -> Self: ...
    def __aiter__(self) -> Self: ...
    def __next__(self: Stream[Blocking, _T]) -> _T: ...
    def __anext__(self: Stream[Async, _T]) -> _Later[_T]: ...

class Reader(Generic[_Mode]):
    """The reads of a block, a proposal, a fork or a view."""

    @_waits
    def roots(self) -> Roots:
        """Each tree's root and size."""
    @_waits
    def sizes(self) -> dict[str, int]:
        """Each tree's size, which needs no hashing."""
    @_waits
    def leaf(self, tree: str, index: int) -> Leaf | None:
        """The leaf at a position, or `None` past the size."""
    @_waits
    def path(self, tree: str, index: int) -> list[int]:
        """The siblings of a position from the leaf level up."""
    @_waits
    def low_leaf(self, tree: str, key: int) -> LowLeaf:
        """Finds the leaf with the largest key that is at most `key`."""
    @_waits
    def find(self, tree: str, values: Iterable[int], start: int = 0) -> list[int | None]:
        """For each value or key, the lowest index at or after `start` that holds it."""
    @_waits
    def entries(self, tree: str, keys: Iterable[int], *, paths: bool = False) -> list[Entry]:
        """Each key's leaf or low leaf. With `paths`, each is a proof.

        An append-only tree gives the first leaf with each value, and cannot prove absence.
        """
    @_waits
    def multiproof(self, tree: str, keys: Iterable[int]) -> Multiproof:
        """The proofs of `entries` as one, in far fewer bytes."""
    @_waits
    def values(self, tree: str, keys: Iterable[int]) -> list[int | None]:
        """Each key's value, or `None` if the tree lacks it. A key of a set has the value 0."""
    @_waits
    def leaf_blocks(self, tree: str, indices: Iterable[int]) -> list[int | None]:
        """The block that added each leaf."""

class Writer(Reader[_Mode]):
    """What forks and views share. Use each in `with` or `async with`.

    A call takes its place when it is made, not when it is awaited, and cancelling it does not
    take it back. A `ReplayableFork` has stricter rules.
    """

    @property
    def base(self) -> Header:
        """The block that it was made from, or the newest one under its first proposal."""
    @property
    def proposal(self) -> Proposal | None:
        """The proposal that it builds on."""
    @_waits
    def write(self, items: Mapping[str, Iterable[Item] | Mapping[int, int]]) -> None:
        """Writes to any number of trees. If one item is refused, no tree changes."""
    @_waits
    def insert_sequential(self, tree: str, items: Iterable[Item]) -> SequentialWitness:
        """Writes to an indexed tree one item after another, and proves each change."""
    @_waits
    def insert_batch(
        self, tree: str, items: Iterable[Item], subtree_height: int, *, unchecked: bool = False
    ) -> BatchWitness:
        """Changes all the low leaves, appends the new leaves together, and proves that.

        The subtree path is empty where it would prove nothing, unless it is `unchecked`."""
    @_waits
    def seal(self) -> Proposal:
        """Makes the writes so far a proposal, and goes on on top of it."""
    @_waits
    def commit(self, metadata: bytes = b"", *, roots: Roots | None = None) -> Header:
        """Makes it the next block, if its base is the tip and it has the given roots.

        After `OutcomeUnknownError` or an interruption, call it again for the true outcome. That
        also works once it is closed, as by an exception that has left `with`.
        """
    @_waits
    def close(self) -> None:
        """Lets go of it, as dropping the last reference does."""
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception: object) -> None: ...
    async def __aenter__(self) -> Self: ...
    async def __aexit__(self, *exception: object) -> None: ...

@final
class Fork(Writer[_Mode]):
    """A private copy of a state on one server, with which it is lost. Each call is a round trip."""

    @property
    def server(self) -> int: ...
    @property
    def attempt(self) -> str:
        """The id of the commit that is in doubt, or else of the next one.

        Once you have read it, the fork commits under that id or not at all, until a commit has
        raised its refusal.
        """
    @_waits
    def checkpoint(self) -> int:
        """Saves the state, and gives the number of open checkpoints."""
    @_waits
    def revert(self) -> int:
        """Ends the newest checkpoint and undoes the writes since. Gives the number still open."""
    @_waits
    def keep(self) -> int:
        """Ends the newest checkpoint and keeps the writes since. Gives the number still open."""
    @_waits
    def publish(self) -> None:
        """Lets every client's forks share this one's work."""
    @_waits
    def keep_alive(self) -> None:
        """Renews the lease, as any call does."""

@final
class ReplayableFork(Writer[_Mode]):
    """A fork that keeps a record of its changes, and so can move to another server.

    It takes one call at a time, and a second raises `InvalidArgumentError` as it is made. If a
    change or a seal is cancelled, the fork is lost until `rebuild`, which leaves that one out.
    """

    @property
    def server(self) -> int:
        """The server that holds it now."""
    @property
    def rebuilds(self) -> int:
        """How often it has moved to a new fork."""
    @_waits
    def checkpoint(self) -> int:
        """As on a `Fork`, like the next four."""
    @_waits
    def revert(self) -> int: ...
    @_waits
    def keep(self) -> int: ...
    @_waits
    def publish(self) -> None: ...
    @_waits
    def keep_alive(self) -> None: ...
    @_waits
    def rebuild(self) -> int:
        """Makes a new fork with every change that has succeeded, and the open checkpoints.

        Once a call has raised `ForkNotFoundError`, all do until this has succeeded. It gives the
        number of those changes since the last seal. A signal's handler may also raise just after a
        change has returned, and that number tells you so.
        """

@final
class View(Writer[_Mode]):
    """A fork that keeps what it has read and written here, and moves on if its server fails."""

    @_waits
    def get(self, tree: str, key: int) -> int | None:
        """A key's value, or `None`. A key of a set has the value 0, so test with `is None`."""
    @_waits
    def get_many(self, tree: str, keys: Iterable[int]) -> list[int | None]:
        """Like `get` for each key. Those that are not at hand are fetched together."""
    def put(self, tree: str, key: int, value: int) -> None:
        """Sets a slot of a map. Setting slot 0 to 0 is refused, and the view goes on."""
    def insert(self, tree: str, key: int) -> None:
        """Adds a key to a set. One that is there already ends the view, so `get` it first."""
    def append(self, tree: str, leaf: int) -> None:
        """Adds a leaf to an append-only tree."""
    def checkpoint(self) -> int:
        """Saves the state, and gives the number of open checkpoints."""
    def revert(self) -> int:
        """Ends the newest checkpoint and undoes the writes since. Gives the number still open."""
    def keep(self) -> int:
        """Ends the newest checkpoint and keeps the writes since. Gives the number still open."""
    def keep_alive(self) -> None:
        """Renews the lease, as any call does."""
    def revert_to(self, depth: int) -> None:
        """Reverts checkpoints until `depth` are open."""
    @property
    def depth(self) -> int:
        """The number of open checkpoints."""
    def branch(self) -> Self:
        """A second view with this one's state, which shares its cache and costs no round trip.

        From then on neither sees the other's changes, and either can be committed.
        """
    @overload
    def dry_run(
        self: View[Blocking],
        transactions: Iterable[_T],
        execute: Callable[[View[Blocking], _T], object],
    ) -> bool:
        """Fetches what the transactions will read, in a few round trips however many they are.

        It executes them on scratch views, where a key that is not at hand reads as absent. So
        `execute` must have no effect outside the view that it is given. Its errors are ignored.
        It gives `False` if it has left keys to the real run, which then reads them one by one.
        """
    @overload
    def dry_run(
        self: View[Async],
        transactions: Iterable[_T],
        execute: Callable[[View[Async], _T], Awaitable[object]],
    ) -> _Later[bool]: ...
    @overload
    def dry_run_in_parts(
        self: View[Blocking],
        transactions: Iterable[_T],
        execute: Callable[[View[Blocking], _T], object],
    ) -> Iterator[list[_T]]:
        """`dry_run` that gives the transactions a part at a time, as soon as their keys are here.

        Execute each part before you take the next. The server then hashes the first parts while it
        fetches the keys of the last.
        """
    @overload
    def dry_run_in_parts(
        self: View[Async],
        transactions: Iterable[_T],
        execute: Callable[[View[Async], _T], Awaitable[object]],
    ) -> AsyncIterator[list[_T]]: ...
    def keys_read(self) -> KeyList:
        """The keys that were read from the base since the last seal, at most 2,097,152."""
    def publish_keys(self) -> KeyList:
        """Like `keys_read`, and sends them ahead to the servers that take validators."""
    @_waits
    def load(self, keys: _Keys) -> None:
        """Fetches a proposer's list of keys. A wrong list costs only time."""
    def publish_named_keys(self) -> bytes:
        """Like `publish_keys`, and gives only the list's name."""
    @_waits
    def load_named(self, name: bytes) -> None:
        """Like `load`, for a list that the servers have under that name."""
    @_waits
    def publish(self) -> Roots:
        """Lets every client's forks share this one's work, and gives its roots."""
    @property
    def fetches(self) -> Fetches: ...
    @property
    def rebuilds(self) -> int:
        """How often it has moved to a new fork."""
    @property
    def attempt_in_doubt(self) -> str | None:
        """The id of a commit whose outcome is unknown, for `Client.outcome`."""

@final
class Genesis:
    """The trees of a state, and how they are hashed. It checks proofs with no server."""

    @staticmethod
    def profile(name: str, hash: str = "poseidon2") -> Genesis: ...
    @staticmethod
    def from_toml(text: str) -> Genesis: ...
    def to_toml(self) -> str: ...
    @property
    def hash(self) -> str:
        """`poseidon2`, `blake3`, `sha256` or `keccak256`."""
    @property
    def trees(self) -> dict[str, Tree]: ...
    def proves_leaf(self, tree: str, root: int, witness: Witness) -> bool:
        """Whether the tree with this root holds exactly this leaf at this index."""
    def proves_membership(self, tree: str, root: int, key: int, witness: Witness) -> bool: ...
    def proves_non_membership(self, tree: str, root: int, key: int, witness: Witness) -> bool: ...
    def verify_multiproof(self, tree: str, root: int, proof: Multiproof) -> ProvedLeaves:
        """What a multiproof proves. It raises `CorruptError` unless the proof leads to `root`."""

@final
class ProvedLeaves:
    """The leaves of a multiproof that has been checked."""

    def proves_membership(self, key: int) -> bool: ...
    def proves_non_membership(self, key: int) -> bool: ...
    def witness(self, key: int) -> Witness | None:
        """The proof of one key's leaf or low leaf with its whole path, as a circuit needs it."""

@final
class Replay:
    """Checks a witness against its parent's roots, and applies its writes for a prover."""

    def __new__(cls, witness: bytes, genesis: Genesis, parent: Roots) -> Self: ...
    def insert(self, tree: str, count: int) -> SequentialWitness:
        """Applies an indexed tree's next `count` items, or those that are left, and proves each."""
    def finish(self) -> Roots:
        """Applies the rest, and gives the roots. Compare them with the block's."""
