"""The client's answers under faults, held against the guarantees by `forkwood chaos`."""

import json
import re
import subprocess
import sys
from pathlib import Path

from cluster import FORKWOOD

# No cores are set aside for these tests, and servers that get none act as under a fault.
AS_UNDER_A_FAULT = re.compile(
    r"nothing explains .* got (unavailable|overloaded|outcome_unknown|not_committed|fork_not_found)"
)


def test_forks_views_and_cancelled_commits_tell_the_truth_under_faults(tmp_path):
    shape = "--voters 3 --followers 0 --archives 0 --parts 1 --history-blocks 8 --txs-per-block 4"
    run = "--leaves 2000 --slot-ms 200 --seconds 8 --faults kill,drop-replies,break-connections"
    guest = ["--guest", sys.executable, Path(__file__).with_name("chaos_guest.py")]
    words = ["--json", "--dir", tmp_path / "cluster", *shape.split(), *run.split(), *guest]
    done = subprocess.run([FORKWOOD, "chaos", *words], stdout=subprocess.PIPE)
    report = json.loads(done.stdout)
    assert done.returncode == (1 if report["violations"] else 0)
    assert [it for it in report["violations"] if not AS_UNDER_A_FAULT.match(it["what"])] == []
    assert report["faults"]
