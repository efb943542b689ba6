"""After a deep rewind, the dropped blocks' keys take the builder's share of memory, and only new blocks would free them (06e5f2c6).

A server of 320 MiB takes blocks of 70,000 notes (or the first argument), in a window that fits its budget. Most of the window is rewound,
and the same blocks follow. None may be refused for 25 s. --control does not rewind."""
from bed import *
import forkwood

SIZE = int(next((it for it in sys.argv[1:] if it.isdigit()), 70000))
WINDOW = int((40 << 20) / 18 / SIZE * 0.95)
c = Cluster("c", voters=1, options=["--hash", "blake3"], memory=320 << 20).found("--history-blocks", WINDOW).up()
client, line = forkwood.connect(c.client), [0]


def add():
    began, first = time.monotonic(), line[-1] * SIZE + 1
    while True:
        try:
            with client.fork() as fork:
                fork.write({"notes": range(first, first + SIZE)})
                return line.append(fork.commit().number)
        except forkwood.ForkwoodError as error:
            if time.monotonic() - began > 25:
                say(*(it for it in c.get(1, "/metrics").splitlines() if re.match("forkwood_(memory_bytes|window_keys)", it)))
                finish([f"every try for 25 s at the block after {line[-1]} was {error.code}: {error}"])
            time.sleep(0.5)


for _ in range(WINDOW + 10):
    add()
if not CONTROL:
    client.rewind(line[-1], line[1 - WINDOW])
say(f"a window of {WINDOW} blocks has been full for 10 blocks")
for _ in range(WINDOW + 10):
    add()
finish([])
