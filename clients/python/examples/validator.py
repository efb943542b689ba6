"""Executes the proposal of `builder.py` again on a view of its own, and compares the roots.

Usage: python validator.py client.toml < proposal.json
"""

import json
import sys

import forkwood
from rollup import Transfer, execute

proposal = json.load(sys.stdin)
claimed = {tree: forkwood.TreeState(*state) for tree, state in proposal["trees"].items()}

client = forkwood.connect(sys.argv[1])
client.expect_no_building()
with client.view(proposal["parent"]) as view:
    view.load(proposal["keys"])
    transfers = [Transfer(*transfer) for transfer in proposal["transfers"]]
    relies_on_list = True
    for at, transfer in enumerate(transfers):
        # Each key that the builder has left out would take a round trip of its own.
        if relies_on_list and view.fetches.misses > 0:
            view.dry_run(transfers[at:], execute)
            relies_on_list = False
        execute(view, transfer)
    if view.roots() != claimed:
        sys.exit("the proposal's roots are wrong")
print(f"the proposal on block {proposal['parent']} is valid")
