"""Random choices that stay the same when other steps, or other choices, are left out."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeVar

T = TypeVar("T")


class Skip(Exception):
    """The step has nothing to act on, or would break what the guarantees assume."""


@dataclass(frozen=True)
class Dice:
    """Each choice is a hash of the seed and its label, so no choice moves another."""

    seed: str

    def sub(self, label: object) -> "Dice":
        return Dice(f"{self.seed}/{label}")

    def bits(self, label: object) -> int:
        return int.from_bytes(hashlib.sha256(f"{self.seed}/{label}".encode()).digest()[:30])

    def between(self, label: object, low: int, high: int) -> int:
        return low + self.bits(label) % (high - low + 1)

    def chance(self, label: object, percent: int) -> bool:
        return self.bits(label) % 100 < percent

    def scale(self, label: object, most: int) -> int:
        """From 1 to `most`, with every order of magnitude as likely as the others."""
        return int(most ** (self.between(label, 0, 10_000) / 10_000))

    def pick(self, label: object, items: Iterable[T]) -> T:
        """Goes by each item's name, so the choice stands when other items come or go."""
        ranked = sorted(items, key=lambda item: self.bits(f"{label}/{item}"))
        if not ranked:
            raise Skip
        return ranked[0]

    def weighted(self, label: object, weights: dict[T, int]) -> T:
        tickets = [item for item, weight in weights.items() for _ in range(weight)]
        return tickets[self.bits(label) % len(tickets)]
