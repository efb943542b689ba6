#!/usr/bin/env python3
"""Three voters of 320 MiB and 15 holders (five copies, three wide). One builder commits 72 blocks of 40,000 notes.
A validator then opens forks of the tip on each voter, up to its share, and keeps them. The operator shortens the window,
so that all holders have a long run to fold. With --control the window stays as it is."""
from bed import *
import forkwood

MEMORY, HOLDERS, BLOCKS = int(os.environ.get("MEMORY_MIB", 320)), int(os.environ.get("HOLDERS", 15)), 72
c = Bed(holders=HOLDERS, history=256, memory=MEMORY << 20, options=["--hash", "blake3", "--extent-level", 17, "--copies", 5])
for i in c.holders:
    c.configure(i, "", f"memory_bytes = {1 << 30}")
reader = identity(c, "validator", "reader")
c.up()
peak = dict.fromkeys(c.servers, 0)
heap = lambda i: sum(map(int, re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{c.running[i].pid}/status").read_text()))) >> 10
done = threading.Event()


def watch():
    while not done.is_set():
        for i in c.servers:
            peak[i] = max(peak[i], heap(i))
        time.sleep(0.02)


threading.Thread(target=watch, daemon=True).start()
client = forkwood.connect(c.client)
for _ in range(BLOCKS):
    with client.fork() as fork:
        fork.write({"notes": [random.getrandbits(250) for _ in range(40_000)]})
        fork.commit()
validator, kept = forkwood.connect(reader), []
for i in c.servers:
    try:
        for _ in range(100):
            kept.append(fork := validator.on(i).fork())
            fork.write({"notes": [random.getrandbits(250) for _ in range(40_000)]}), fork.roots()
    except (forkwood.OverloadedError, forkwood.ForkNotFoundError):
        pass
print(f"peaks in MiB with the blocks and {len(kept)} forks:", peak, flush=True)
CONTROL or fw("admin", "history", 4, "--cluster", c.client, "--yes")
folded = time.sleep(10) or 0 if CONTROL else until(lambda: (c.metric(c.leader(), "drop_to_block") or 0) >= BLOCKS - 12 or max(peak.values()) > MEMORY or time.sleep(0.5), 70)
time.sleep(3)
print("and while the holders folded:", peak, flush=True)
faults = [f"server {i} took {mib} MiB of anonymous memory, and memory_bytes is {MEMORY} MiB" for i, mib in peak.items() if mib > MEMORY]
print(*("FAULT: " + it for it in faults), sep="\n", flush=True)
done.set(), time.sleep(0.1), clean_up(), os._exit(1 if faults else 2 if folded is None else 0)
