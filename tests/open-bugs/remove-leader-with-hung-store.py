"""A leader whose store hangs stays in office, says that it is ready, and never answers `admin
remove`.

Writes under the leader's layers/ hang, and its log works. The operator removes it. `control`
hangs another voter, and removes that.
"""

import subprocess
import time

from bed import (
    CONTROL,
    CREATE,
    SLOW,
    SYNC,
    WRITE,
    Disk,
    admin,
    commit,
    main,
    on,
    say,
    status,
    timed,
)


def test(c):
    disks = {i: Disk(c, i) for i in c.ids}
    leader = c.leader()
    others = [i for i in c.ids if i != leader]
    sick, builder = others[0] if CONTROL else leader, on(c, others[1])
    disks[sick].set(WRITE | SYNC | CREATE, "*/layers/*", SLOW, 600_000)
    for _ in range(20):
        assert "error" not in commit(builder, notes=["0x1"])
        time.sleep(0.25)
    print(status(c))
    try:
        took, removed = timed(admin, c, "remove", sick, timeout=60)
    except subprocess.TimeoutExpired:
        print(status(c))
        return f"`admin remove {sick}` has no answer after 60 s, and server {c.leader()} leads"
    say(
        f"after {took} s `admin remove {sick}` exits with {removed.returncode} "
        f"{removed.stderr.strip()}"
    )
    return removed.returncode and "it was refused"


main(test, 3)
