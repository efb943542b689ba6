"""What must survive. It knows nothing of how servers store it."""

import copy
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from host import Json


class Violation(Exception):
    """A promise is broken. Two failures count as the same if they have the same `rule`."""

    def __init__(self, rule: str, detail: str) -> None:
        super().__init__(f"{rule}: {detail}")
        self.rule = rule


@dataclass
class Block:
    """`answers` are what its fork said to `questions`, just before the commit."""

    number: int
    questions: list[Json]
    answers: list[Json]
    witness: bytes | None = None

    def reads(self) -> list[Json]:
        return [it | {"block": self.number} for it in self.questions]


@dataclass
class Identity:
    dir: Path
    is_welcome: bool = True

    def __str__(self) -> str:
        return self.dir.name


@dataclass
class Model:
    window: int
    chain: list[Block] = field(default_factory=list)
    oldest: int = 0  # Where in `chain` the window begins.
    # Old blocks that an archive has had, and that nobody gave up. None may be called pruned.
    kept: set[int] = field(default_factory=set)
    # Those of them that no fault can have destroyed. They read once the disks are back.
    owed: set[int] = field(default_factory=set)
    may_have_gaps: bool = False  # Some archive has lost what it had, perhaps unknown to `kept`.
    identities: list[Identity] = field(default_factory=list)

    @property
    def tip(self) -> Block:
        return self.chain[-1]

    def add(self, block: Block) -> None:
        if block.number <= self.tip.number:
            raise Violation("reuses a number", f"block {block.number} follows {self.tip.number}")
        self.chain.append(block)
        self.oldest = max(self.oldest, len(self.chain) - self.window)

    def blocks(self, old: set[int]) -> list[Block]:
        """The window's blocks, and those of `old`."""
        return [it for at, it in enumerate(self.chain) if at >= self.oldest or it.number in old]

    def witnessed(self) -> list[Block]:
        """A witness needs its block's parent too."""
        pairs = zip(self.chain, self.chain[1:], strict=False)
        return [it for up, it in pairs if it.witness and {up.number, it.number} <= self.owed]

    def risk_all_but(self, histories: Iterable[set[int]]) -> None:
        self.owed &= set().union(*histories)
        self.may_have_gaps = True

    def snapshot(self) -> "Model":
        return copy.deepcopy(self)
