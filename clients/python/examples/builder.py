"""Executes transfers on the tip, publishes them, and prints the proposal for `validator.py`.

Usage: python builder.py client.toml > proposal.json
"""

import json
import sys

import forkwood
from rollup import Transfer, execute

# The second transfer can be paid only after the first, and the third is a double spend.
transfers = [
    Transfer(0x1001, 0xA11, 0xB0B, 60),
    Transfer(0x1002, 0xB0B, 0xCA1, 150),
    Transfer(0x1001, 0xA11, 0xCA1, 5),
]

client = forkwood.connect(sys.argv[1])
with client.view() as view:
    # A few round trips, however many transfers there are. No read below waits for a server.
    view.dry_run(transfers, execute)
    for number, transfer in enumerate(transfers):
        if not execute(view, transfer):
            print(f"transfer {number} has failed", file=sys.stderr)
    keys = view.publish_keys()
    proposal = view.seal()
    # Until this call the block is the builder's secret.
    client.publish_proposal(proposal.id)

json.dump({**proposal._asdict(), "transfers": transfers, "keys": keys}, sys.stdout)
