"""Runs the tests of the bugs that stand, each of which is expected to fail.

    FORKWOOD=target/debug/forkwood python3 tests/open-bugs/run.py [NAME ...]

A test is a script with a hyphen in its name. It exits 1 if it shows its bug, 0 if it sees the right
behaviour, and 2 if it comes to no verdict. With the argument `control` it leaves the trigger out.
They need grpcio-tools and a C compiler, and those that fill a disk need root to mount it.

This fails if a test comes to no verdict. One that passes is reported but fails nothing, since most
of these bugs are races: if it is fixed, move its test to the Rust suite.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

AT_ONCE = 6
# A set-up can be lost to an election, which says nothing of the bug.
SET_UPS = 3
VERDICTS = {1: "fails as expected", 0: "PASSES"}


def has_a_verdict(script: Path) -> bool:
    command = [sys.executable, "-B", script]
    ran = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    last_line = ran.stdout.rstrip().rpartition("\n")[2]
    # Python itself exits 1 on an error outside the test.
    verdict = (
        VERDICTS.get(ran.returncode) if ran.returncode != 1 or "FAULT:" in ran.stdout else None
    )
    details = last_line.strip() if verdict else f"\n{ran.stdout}"
    print(f"{script.stem}: {verdict or 'NO VERDICT'}: {details}", flush=True)
    return verdict is not None


def comes_to_a_verdict(script: Path) -> bool:
    return any(has_a_verdict(script) for _ in range(SET_UPS))


here = Path(__file__).resolve().parent
scripts = [here / f"{name}.py" for name in sys.argv[1:]] or sorted(here.glob("*-*.py"))
with ThreadPoolExecutor(AT_ONCE) as pool:
    sys.exit(not all(list(pool.map(comes_to_a_verdict, scripts))))
