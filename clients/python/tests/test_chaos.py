"""The client's answers under faults, held against the guarantees by `forkwood chaos`."""

import subprocess
import sys
from pathlib import Path

from cluster import FORKWOOD


def test_forks_views_and_cancelled_commits_break_no_promise_under_faults():
    shape = "--voters 3 --followers 0 --archives 0 --parts 1 --history-blocks 8 --txs-per-block 4"
    run = "--leaves 2000 --slot-ms 200 --seconds 8 --faults kill,drop-replies,break-connections"
    guest = [sys.executable, Path(__file__).with_name("chaos_guest.py")]
    subprocess.run([FORKWOOD, "chaos", *shape.split(), *run.split(), "--guest", *guest], check=True)
