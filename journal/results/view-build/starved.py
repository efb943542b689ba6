#!/usr/bin/env python3
# ruff: noqa
"""Builder 0 of 6 runs for only a share of the time: starved.py PROGRAM CLIENT.TOML SHARE [KEY=VALUE...]

It prints each of that builder's builds, beside the median of the others."""
import json, signal, socket, subprocess, sys, tempfile, time

program, client, share, *more = sys.argv[1:]
given = "execution=transfers key_skew=1 builders=6 validators=1 pace=flat slots=16 txs_per_block=2000 hold_share=0 history_depth=2 finalize_lag=2"
with socket.create_server(("127.0.0.1", 0)) as free:
    meet = "127.0.0.1:%d" % free.getsockname()[1]
out, count = tempfile.TemporaryFile(), 29  # With so many, each builder has a process to itself.
command = [program, "bench", "--cluster", client, "--yes", "--json", "--meet", meet, "--processes", str(count)]
command += [f"--set={it}" for it in given.split() + more]
finishes = tempfile.NamedTemporaryFile("r")
own = lambda k: ["--process", str(k)] + ([] if k else ["--finishes", finishes.name])
team = [subprocess.Popen(command + own(k), stdout=subprocess.DEVNULL if k else out, stderr=subprocess.DEVNULL) for k in range(count)]
try:
    time.sleep(2)
    while team[0].poll() is None and team[1].poll() is None:
        team[1].send_signal(signal.SIGSTOP), time.sleep(0.002 / float(share))
        team[1].send_signal(signal.SIGCONT), time.sleep(0.002)
    team[0].wait()
finally:
    for process in team:
        process.kill(), process.wait()
out.seek(0)
report = json.load(out)
builds = [it for it in map(json.loads, open(finishes.name)) if it["kind"] == "build"]
others = sorted(it["split"]["total_ms"] for it in builds if it["client"])
print(f"the others {others[len(others) // 2]:.0f} ms;", report["fetches"]["build"], "wrong", report["wrong"])
for it in builds:
    if not it["client"]:
        print("slot {}: {total_ms:.0f} ms, the client's turn {client_ms:.0f}, {requests:.0f} requests".format(it["slot"], **it["split"]))
