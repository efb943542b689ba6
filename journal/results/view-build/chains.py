#!/usr/bin/env python3
# ruff: noqa
"""The default's two chains behind a delay line: rig.py PROGRAM [NAME=VALUE...] [-- RUN...]

One builder with its own server, on the cores `own`; `followers` servers for the validators, on
`serving`; holders and all else on `rest`. A run is settings of the workload, joined by commas."""
import atexit, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, time, urllib.request
from pathlib import Path

program, *words = sys.argv[1:]
cut = words.index("--") if "--" in words else len(words)
cores = ",".join(map(str, os.sched_getaffinity(0)))
o = dict(voters=1, followers=1, holders=13, copies=1, leaves=8_000_000, one_way_us=1300, rate=0,
         own=cores, serving=cores, rest=cores, window=8, keep="", perf="") | dict(it.split("=") for it in words[:cut])
host = f"127.{random.randint(200, 250)}.{random.randint(1, 254)}.{random.randint(1, 254)}"
root, children = Path(tempfile.mkdtemp(prefix="chains-", dir=".")), []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def clean_up():
    for child in children:
        child.kill(), child.wait()
    if o["keep"]:
        os.makedirs(o["keep"], exist_ok=True)
        for log in root.glob("*.log"):
            shutil.copy(log, o["keep"])
    shutil.rmtree(root)


def start(name, on, *command, out=None):
    log = open(root / f"{name}.log", "ab")
    children.append(subprocess.Popen(["taskset", "-c", o[on], *map(str, command)], stdout=out or log, stderr=log))
    return children[-1]


def is_ready(i):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{host}:{monitor[i]}/ready", timeout=2)
    except OSError:
        return None


voters, followers, holders = (int(o[it]) for it in ("voters", "followers", "holders"))
ids, own, ports = range(1, voters + followers + holders + 2), voters + followers + 1, iter(range(10_300, 12_000))
public, bound, monitor = ({i: next(ports) for i in ids} for _ in range(3))
listed = lambda some: ",".join(f"{host}:{public[i]}" for i in some)
config = lambda i: root / "c" / f"node-{i}" / "server.toml"
level = max(12, (int(o["leaves"]) // holders // 8).bit_length() - 1)
subprocess.run([program, "init", "--dir", root / "c", "--voters", listed(ids[:voters]), "--followers", listed(ids[voters:own]),
                "--holders", listed(ids[own:]), "--copies", str(o["copies"]), "--extent-level", str(level),
                "--leaves", str(o["leaves"])], check=True, stdout=subprocess.DEVNULL)
for i in ids:
    text = re.sub(r"(?m)^((monitor|listen|memory_bytes) = .*|\[limits\])\n", "", config(i).read_text())
    apart = "takes_clients = false\n" if i <= voters or i == own else ""
    config(i).write_text(f'monitor = "{host}:{monitor[i]}"\nlisten = "{host}:{bound[i]}"\n{apart}{text}\n'
                         f"[limits]\nmemory_bytes = {1 << 30 if i > own else 8 << 30}\n")
founding = [subprocess.Popen([program, "found", "--config", config(i), "--history-blocks", str(o["window"])], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for i in ids]
assert not any([it.wait() for it in founding])
subprocess.run(["cc", "-O2", "-o", root / "delay", Path(__file__).with_name("delay.c")], check=True)
for some in [[i] for i in ids[:own]] + [ids[own:]]:
    start("delay", "rest", root / "delay", host, o["one_way_us"], o["rate"] if some == [own] else 0, *(f"{public[i]}:{bound[i]}" for i in some))
place = lambda i: "own" if i == own else "serving" if voters < i < own else "rest"
servers = {i: start(i, place(i), program, "serve", "--config", config(i)) for i in ids}
began = time.time()
while not all(is_ready(i) for i in ids):
    assert time.time() - began < 90, "the cluster did not start"
    time.sleep(0.2)
client, near = root / "c" / "client.toml", root / "c" / "builder.toml"
near.write_text(f'prefer = "{listed([own])}"\nvia = {{ "{listed([own])}" = "{host}:{bound[own]}" }}\n{client.read_text()}')

cpu = lambda some: sum(time.clock_gettime((~servers[i].pid << 3) | 2) for i in some)
groups = dict(own=[own], serving=ids[voters : own - 1], holders=ids[own:])
for number, run in enumerate(words[cut + 1 :]):
    given = dict(builders=1, validators=16, pace="flat", slots=6, hold_share=0, history_depth=2, finalize_lag=2,
                 seed=number + 1) | dict(it.split("=") for it in run.split(",") if it)
    sets = [f"--set={key}={value}" for key, value in given.items()]
    meet, out, before = f"{host}:{next(ports)}", tempfile.TemporaryFile(dir=root), {k: cpu(v) for k, v in groups.items()}
    # From nine processes on, the builder has the second to itself.
    generators = [start(f"generator-{k}", "own" if k == 1 else "rest", program, "bench", "--cluster", near if k == 1 else client,
                        "--yes", "--json", "--meet", meet, "--processes", 9, "--process", k, *sets, out=None if k else out)
                  for k in range(9)]
    if o["perf"]:
        time.sleep(1)
        for name, pids in [(k, [servers[i].pid for i in v]) for k, v in groups.items()] + [("client", [generators[1].pid])]:
            start("perf", "rest", "perf", "record", "-F", 1000, "-g", "-o", f"{o['perf']}.{name}", "-p", ",".join(map(str, pids)), "sleep", 100)
    codes = [it.wait() for it in generators]
    assert not codes[0], (root / "generator-0.log").read_text()[-2000:]
    out.seek(0)
    report = json.load(out)
    if o["keep"]:
        os.makedirs(o["keep"], exist_ok=True)
        json.dump(report, open(f"{o['keep']}/{number}.json", "w"))
    median = lambda values: sorted(values)[len(values) // 2]
    steps = [it["steps"] for it in report["per_slot"] if it["steps"]]
    print(run, "|", *(f"{key[:-3]} {median([it[key] for it in steps]):.0f}" for key in steps[0]),
          f"| slot {report['slot_ms']['p50']:.0f} worst {report['slot_ms']['max']:.0f} wrong {report['wrong']} | cpu",
          *(f"{k} {(cpu(v) - before[k]) / (int(given['slots']) + 3) * 1e3:.0f}" for k, v in groups.items()))
    for who in ("proposer", "mean_validator"):
        print("  ", who, *(f"{k.removesuffix('_ms')} {v:.0f}" for k, v in report["chains"][who].items()))
    print("   runner", *(f"{it['step']} {it['p50_ms']:.0f}" for it in report["server_steps"] if it["part"] == "runner"), flush=True)
