"""Times a builder and a validator, as the Rust client's example `timing` does.

Usage: python timing.py client.toml TRANSFERS BLOCKS
"""

import random
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from statistics import median_high

import forkwood
from rollup import Transfer, execute

times: defaultdict[str, list[float]] = defaultdict(list)


@contextmanager
def timed(step: str) -> Iterator[None]:
    started = time.perf_counter()
    yield
    times[step].append(time.perf_counter() - started)


def field() -> int:
    return random.getrandbits(248)


builder, validator = forkwood.connect(sys.argv[1]), forkwood.connect(sys.argv[1])
validator.expect_no_building()
for _ in range(int(sys.argv[3])):
    transfers = [Transfer(field(), field(), field(), 1) for _ in range(int(sys.argv[2]))]
    tip = builder.tip()
    with builder.view(tip) as built, validator.view(tip) as checked:
        with timed("builder dry_run"):
            built.dry_run(transfers, execute)
        with timed("builder execute"):
            for transfer in transfers:
                execute(built, transfer)
        with timed("builder publish"):
            keys, roots = built.publish_keys(), built.publish()
        with timed("validator load"):
            checked.load(keys)
        with timed("validator execute"):
            for transfer in transfers:
                execute(checked, transfer)
        with timed("validator roots"):
            own_roots = checked.roots()
        built.commit(roots=own_roots)
for step, seconds in sorted(times.items()):
    print(f"{step}: {median_high(seconds) * 1e3:.2f} ms")
