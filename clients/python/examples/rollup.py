"""The rules of a tiny rollup, which its builder and its validators share."""

from typing import NamedTuple

from forkwood import Blocking, View

OPENING_BALANCE = 100


class Transfer(NamedTuple):
    nullifier: int
    payer: int
    payee: int
    amount: int


def execute(view: View[Blocking], transfer: Transfer) -> bool:
    """Plain sequential code. Gives whether the transfer took place."""
    nullifier, payer, payee, amount = transfer
    if view.get("nullifiers", nullifier) is not None:
        return False
    view.insert("nullifiers", nullifier)
    left = balance(view, payer) - amount
    if left < 0:
        return False
    view.put("public_data", payer, left)
    view.put("public_data", payee, balance(view, payee) + amount)
    return True


def balance(view: View[Blocking], account: int) -> int:
    value = view.get("public_data", account)
    return OPENING_BALANCE if value is None else value
