"""With two of a part's three holders down, and all voters up, every server keeps every layer.
Commits go on, and nothing bounds the disk.

`control` stops one holder only.
"""

import time

from bed import CONTROL, commit, main, on, say
from testbed import MEMORY, fresh

LIMITS = f"{MEMORY}\nlease_ms = 2000\npin_deadline_ms = 2000\npin_budget_bytes = 1048576"


def test(c):
    client = on(c, 1)
    assert "error" not in commit(client, notes=fresh(10))
    c.kill(*([4] if CONTROL else [4, 5]))
    for _ in range(300):
        if "error" in commit(client, notes=fresh(200), nullifiers=fresh(50)):
            break
    time.sleep(12)
    layers = len(list((c.data(1) / "layers").iterdir()))
    say(f"with a window of 4 blocks, server 1 has {layers} layers")
    return layers > 100 and f"{layers} layers are kept"


main(test, 3, 3, ["--parts", 2], history=4, limits=LIMITS)
