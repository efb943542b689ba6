"""Plays an operator's actions and faults, drawn from seeds, on tiny real clusters."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from host import SPAWNING
from plan import draw
from runner import Runner


def numbers(text: str) -> list[int]:
    """Reads a list such as `1,4,10-20`."""
    spans = [it.partition("-") for it in text.split(",") if it]
    return [n for first, _, last in spans for n in range(int(first), int(last or first) + 1)]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 tools/drill", description=__doc__)
    add = parser.add_argument
    add("program", type=Path, help="the forkwood to test")
    add("--seeds", type=numbers, required=True, help="such as 1,4,10-20")
    add("--earlier", type=Path, nargs="+", default=[], help="released programs to upgrade from")
    add("--rounds", type=int, default=3, help="each has about four steps")
    add("--only", type=numbers, help="play only the steps with these numbers")
    add("--shrink", action="store_true", help="find the fewest steps that fail in the same way")
    add("--jobs", type=int, default=4, help="seeds to play at once")
    add("--keep", action="store_true", help="keep the logs of seeds that pass")
    return parser.parse_args()


def release_of(program: Path) -> str:
    version = subprocess.run([program, "--version"], capture_output=True, text=True, check=True)
    return version.stdout.split()[1].partition("+")[0]


def main() -> int:
    args = arguments()
    releases = {release_of(it): it.resolve() for it in args.earlier}
    scratch = Path(tempfile.mkdtemp(prefix="drill-")).resolve()
    shim, source = scratch / "shim.so", Path(__file__).with_name("shim.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", shim, source, "-ldl"], check=True)
    runner = Runner(args.program.resolve(), releases, scratch, shim, [])

    def interrupt(*_: object) -> None:
        SPAWNING.acquire()
        for child in [child for host in runner.hosts for child in host.children]:
            child.kill()
        os._exit(130)

    signal.signal(signal.SIGINT, interrupt)
    signal.signal(signal.SIGTERM, interrupt)

    def passes(seed: int) -> bool:
        began, plan = time.monotonic(), draw(seed, sorted(releases), args.rounds)
        plan = plan if args.only is None else plan.only(set(args.only))
        failure = runner.play(plan)
        if not failure:
            print(f"seed {seed} passes in {time.monotonic() - began:.0f} s", flush=True)
            return True
        failure = runner.shrink(plan, failure) if args.shrink else failure
        steps = " ".join(f"{number}:{action}" for number, action in failure.played.items())
        only = ",".join(map(str, failure.played))
        lines = [f"seed {seed} FAILS: {failure.detail}", f"{plan}; {steps}"]
        lines += [f"replay with --seeds {seed} --only={only}", f"see {failure.dir}/drill.log"]
        print("\n    ".join(lines), flush=True)
        return False

    with ThreadPoolExecutor(args.jobs) as pool:
        failures = list(pool.map(passes, args.seeds)).count(False)
    print(f"{failures} of {len(args.seeds)} seeds failed")
    if failures or args.keep:
        print(f"the logs are in {scratch}")
    else:
        shutil.rmtree(scratch)
    return int(failures > 0)


sys.exit(main())
