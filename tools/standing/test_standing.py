"""Each script here shows a bug of the README's known issues, and so is expected to fail.

A script exits 1 while its bug stands, 0 when it sees what is right, and 2 if the run itself fails.
With `--control` it leaves the trigger out. Files without a dash in their names are harnesses.
docs/testing.md says how to run them.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
REPOSITORY = HERE.parent.parent
SCRIPTS = sorted(path for path in HERE.glob("*/*-*") if path.suffix in (".py", ".mjs"))

# These take seconds and judge by no clock, so CI runs them.
QUICK = {
    "dry-run-passes-over-written-keys",
    "false-header-answers-after-seal",
    "init-seeds-trees-that-are-not-there",
    "repeated-tree-drops-keys",
    "slashed-tree-is-never-exported",
    "tls-refusals-name-no-file",
    "typescript-find-is-not-listed",
    "unawaited-get-is-not-listed",
    "verifier-cannot-find-a-note",
}
assert QUICK <= {script.stem for script in SCRIPTS}


class StillStands(Exception):
    pass


def run(script):
    environment = {
        "FORKWOOD_KEEP_GOING": "1",
        "FORKWOOD_PROTO": str(REPOSITORY / "crates/proto/forkwood.proto"),
        "FORKWOOD_SRC": str(REPOSITORY),
        "FORKWOOD_TS": str(REPOSITORY / "clients/typescript"),
        "PYTHONDONTWRITEBYTECODE": "1",
    } | dict(os.environ)
    interpreter = sys.executable if script.suffix == ".py" else "node"
    status = subprocess.run([interpreter, script], env=environment, stdin=subprocess.DEVNULL)
    if status.returncode == 1:
        raise StillStands
    assert status.returncode == 0, "the run itself has failed"


def each(scripts):
    return pytest.mark.parametrize("script", scripts, ids=lambda script: script.stem)


@each([script for script in SCRIPTS if script.stem in QUICK])
@pytest.mark.xfail(raises=StillStands, strict=True)
def test_quick(script):
    run(script)


# Some need a race, a quiet machine or a release build, and may pass without.
@each([script for script in SCRIPTS if script.stem not in QUICK])
@pytest.mark.xfail(raises=StillStands, strict=False)
def test_long(script):
    run(script)


def test_the_readme_lists_each():
    readme = (REPOSITORY / "README.md").read_text()
    assert [it.name for it in SCRIPTS if str(it.relative_to(REPOSITORY)) not in readme] == []
