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
    for transfer in proposal["transfers"]:
        execute(view, Transfer(*transfer))
    if view.roots() != claimed:
        sys.exit("the proposal's roots are wrong")
print(f"the proposal on block {proposal['parent']} is valid")
