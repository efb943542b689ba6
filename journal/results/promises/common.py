"""The layouts, the limits, and what all parts share."""

import ctypes
import multiprocessing
import signal
import time
from itertools import takewhile

LAYOUTS = {  # voters, followers, options of `init`
    "whole": (3, 2, []),
    "holders": (3, 1, []),
    "holders-archive": (3, 3, []),
    "mirror": (3, 1, []),
    "holders-mirror": (3, 1, []),
    "grow": (3, 1, []),
    "change-holders": (3, 1, []),
    "whole5": (5, 1, []),
    "holders5": (5, 1, []),
    "spread": (3, 3, ["--parts", "2"]),
    "archive": (3, 3, []),
    "spread-archive": (3, 5, ["--parts", "2"]),
    "change-double": (5, 1, []),
    "change-double3": (3, 1, []),
    "change3": (3, 2, []),
    "change5": (5, 1, []),
    "change-wide": (5, 1, []),
    "change-spread": (3, 3, ["--parts", "2"]),
    "slots": (3, 4, []),
    "slots-whole": (3, 2, []),
    "slots-mirror": (3, 3, []),
    "large": (3, 1, []),
}
SLOTS = ("slots", "slots-whole", "slots-mirror", "large")  # Their clients are those of slots.py.
# Servers that only hold. "grow" gets its first under load.
HOLDERS = {
    "slots": 6,
    "slots-mirror": 3,
    "large": 3,
    "holders": 6,
    "holders5": 6,
    "holders-archive": 3,
    "holders-mirror": 3,
    "change-holders": 3,
}
VOTER_RANGE = {
    "change-holders": (3, 4),
    "change3": (3, 4),
    "change5": (4, 5),
    "change-wide": (3, 7),
    "change-spread": (3, 4),
    "change-double": (3, 7),
    "change-double3": (3, 5),
}  # The layouts whose members change.
ARCHIVES = {
    "holders-archive": (5, 6),
    "archive": (5, 6),
    "spread-archive": (7, 8),
}  # The first never loses its history.
GENTLE = (
    "slow_links",
    "calm",
    "hand_over",
    "hand_overs",
    "drains",
    "hand_over+calm",
    "add_voter+calm",
    "set_history+calm",
)  # These are no faults, and excuse no error.
BRIEF = (
    "sick_clients",
    "one_way",
    "dead_connection",
    "dead_connections",
    "pause_leader",
    "pause_other",
    "isolate_leader",
    "isolate_other",
    "deaf_leader",
    "mute_leader",
    "bridge",
    "reset_connections",
    "cut_clients",
)  # These may lose no fork.
GRACE_S = 1  # A fault excuses errors until this long after all servers are ready.
HEIGHTS = {"notes": 40, "nullifiers": 40, "public_data": 40, "messages": 36, "archive": 30}
INDEXED = ("nullifiers", "public_data")
CHANGES = ("write", "insert", "checkpoint", "revert", "keep")
BUSY = ("unavailable", "overloaded")
MEMORY = "memory_bytes = 1073741824"
SHORT = {
    "limits": MEMORY + "\nlease_ms = 5000\npin_deadline_ms = 4000",
    "settings": "log_keep_bytes = 1048576",
}  # For even seeds.
LONG = {
    "limits": MEMORY + "\npin_deadline_ms = 15000"
}  # For odd seeds. Abandoned proposals would otherwise keep a whole run from folding.
RECOVERY_S = 60  # After a fault ends, every server must be ready within this.
ANSWER_S = 120  # Every line must get some answer within this.
FOREVER = float("inf")
now = time.monotonic
MP = multiprocessing.get_context("fork")
LIBC = ctypes.CDLL(None)


def die_with_parent():
    LIBC.prctl(1, signal.SIGKILL)


def hx(x):
    return f"0x{x:064x}"


def serial(number):
    """Block numbers count up in their low 32 bits. The bits above rise with each `admin lost`."""
    return number & 0xFFFFFFFF


LEAPS = MP.RawArray(
    "Q", 256
)  # The lowest number seen after each leap. All clients share it, and it only guides the load.


def saw(number):
    for at, known in enumerate(LEAPS if isinstance(number, int) and number >> 32 else ()):
        if not known or known >> 32 == number >> 32:
            LEAPS[at] = min(known or number, number)
            return


def back(number, count):
    """The number that was given out `count` blocks before that one, or 0."""
    saw(number)
    wanted = max(0, serial(number) - count)
    return (
        max((x >> 32 for x in takewhile(bool, LEAPS) if serial(x) <= wanted), default=0) << 32
        | wanted
    )


def spawn(function, *args):
    def body():
        die_with_parent()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        function(*args)

    process = MP.Process(target=body, daemon=True)
    process.start()
    return process
