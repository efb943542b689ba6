#!/usr/bin/env python3
# ruff: noqa
"""A cluster behind a delay line, and the steps of its slots: rig.py PROGRAM [NAME=VALUE...] [-- RUN...]

A run is settings of the workload, joined by commas. `rate` caps each server's replies, in MB/s.
`gen` is another program for the generator, and `odd` one for all servers but the first."""
import atexit, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, time, urllib.request
from pathlib import Path
program, *words = sys.argv[1:]
cut = words.index("--") if "--" in words else len(words)
o = dict(voters=3, followers=0, holders=0, copies=1, leaves=2_000_000, one_way_us=0, window=4, keep="", hash="poseidon2", steps=1, rate=0, gen="", odd="") | dict(it.split("=") for it in words[:cut])
host = f"127.{random.randint(200, 250)}.{random.randint(1, 254)}.{random.randint(1, 254)}"
root, children = Path(tempfile.mkdtemp(prefix="rig-")), []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
@atexit.register
def clean_up():
    for child in children: child.kill(), child.wait()
    if o["keep"]:
        os.makedirs(o["keep"], exist_ok=True)
        for log in root.glob("*.log"): shutil.copy(log, o["keep"])
    shutil.rmtree(root)
def free_ports():
    for port in range(10_300, 12_000):
        try:
            socket.create_server((host, port)).close(); yield port
        except OSError: pass
def start(name, *command, env={}, out=None):
    log = open(root / f"{name}.log", "ab")
    children.append(subprocess.Popen([*map(str, command)], stdout=out or log, stderr=log, env=os.environ | env))
    return children[-1]
def get(i, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try: return opener.open(f"http://{host}:{monitor[i]}{path}", timeout=2).read().decode()
    except OSError: return None
voters, followers, holders = (int(o[it]) for it in ("voters", "followers", "holders"))
ids, own, ports = range(1, voters + followers + holders + 1), voters + followers, free_ports()
public, bound, monitor = ({i: next(ports) for i in ids} for _ in range(3))
if not int(o["one_way_us"]): bound = public
listed = lambda some: ",".join(f"{host}:{public[i]}" for i in some)
config = lambda i: root / "c" / f"node-{i}" / "server.toml"
more = ["--followers", listed(ids[voters:own])] if followers else []
if holders:
    more += ["--holders", listed(ids[own:]), "--copies", str(o["copies"]), "--extent-level", str(max(12, (int(o["leaves"]) // holders // 8).bit_length() - 1))]
subprocess.run([program, "init", "--dir", root / "c", "--voters", listed(ids[:voters]), *more, "--hash", o["hash"], "--leaves", str(o["leaves"])], check=True, stdout=subprocess.DEVNULL)
for i in ids:
    text = re.sub(r"(?m)^((monitor|listen|memory_bytes) = .*|\[limits\])\n", "", config(i).read_text())
    apart = "takes_clients = false\n" if i <= voters and followers else ""
    config(i).write_text(f'monitor = "{host}:{monitor[i]}"\nlisten = "{host}:{bound[i]}"\n{apart}{text}\n[limits]\nmemory_bytes = {1 << 30 if i > own else 8 << 30}\n')
founding = [start(i, program, "found", "--config", config(i), "--history-blocks", o["window"]) for i in ids]
assert not any([it.wait() for it in founding]), (root / "1.log").read_text()
if bound is not public:
    subprocess.run(["cc", "-O2", "-o", root / "delay", Path(__file__).parent.parent / "view-build" / "delay.c"], check=True)
    for i in ids: start("delay", root / "delay", host, o["one_way_us"], o["rate"], f"{public[i]}:{bound[i]}")
servers = {i: start(i, o["odd"] if o["odd"] and i > 1 else program, "serve", "--config", config(i)) for i in ids}
began = time.time()
while not all(get(i, "/ready") for i in ids):
    assert time.time() - began < 90, "the cluster did not start"
    time.sleep(0.2)
for number, run in enumerate(words[cut + 1 :]):
    given = dict(execution="transfers", key_skew=1, builders=1, validators=12, pace="flat", slots=8, hold_share=0, history_depth=2, finalize_lag=2, seed=number + 1) | dict(it.split("=") for it in run.split(",") if it)
    sets = [f"--set={key}={value}" for key, value in given.items() if key.islower()]
    out = tempfile.TemporaryFile(dir=root)
    g = start("generator", o["gen"] or program, "bench", "--cluster", root / "c" / "client.toml", "--yes", "--json", *sets, out=out)
    assert not g.wait(), (root / "generator.log").read_text()[-2000:]
    out.seek(0); report = json.load(out)
    median = lambda values: sorted(values)[len(values) // 2]
    steps = [it["steps"] for it in report["per_slot"] if it["steps"]]
    half = median([sum(v for k, v in it.items() if k != "build_ms") for it in steps])
    print(Path(program).name, run, "|", *(f"{key[:-3]} {median([it[key] for it in steps]):.0f}" for key in steps[0]), f"| half {half:.0f} slot {report['slot_ms']['p50']:.0f} worst {report['slot_ms']['max']:.0f}",
          f"| cpu {report['server_cpu_s_per_slot']:.2f} gen {report.get('generator_cpu_s_per_slot', 0):.2f} MB {report['server_bytes_sent_per_slot'] / 1e6:.1f} wrong {report['wrong']} load {os.getloadavg()[0]:.0f}", flush=True)
    if int(o["steps"]):
        for part in ("origin", "runner", "fetcher"):
            rows = [f"{it['step']} {it['p50_ms']:.0f}/{it['slowest_ms']:.0f}" for it in report["server_steps"] if it["part"] == part]
            if rows: print("   ", part, *rows, sep="  ")
