#!/usr/bin/env python3
# ruff: noqa
"""why.py SLOTS: sets each slot's own time beside its lateness, and beside who used the cores meanwhile. PERIOD is in ms."""
from peak import *
import bisect, statistics as st
load = dict(builders=3, validators=40, txs_per_block=2000, execution="transfers", key_skew=1, hold_share=0, finalize_lag=2)
c = Spread(holders=6, level=18, memory=4 * GIB, options=["--leaves", 1_000_000])
rows = Bench(c, "--fill-window", pace="flat", slots=64, **load).report()["per_slot"]
print("flat", round(st.mean(x["slot_ms"] for x in rows)));period = int(os.environ.get("PERIOD") or st.mean(x["slot_ms"] for x in rows) / 0.8)
run = Bench(c, slots=int(sys.argv[1]), slot_period_ms=period, **load)
cores = {f"cpu{i}" for i in os.sched_getaffinity(0)}
S = []
while run.is_running():
    L = [list(map(int, l.split()[1:])) for l in open("/proc/stat") if l.split()[0] in cores]
    try: gen = time.clock_gettime((~run.child.pid << 3) | 2)
    except OSError: break
    S.append((time.time() * 1e3, sum(sum(l[:3]) + l[5] + l[6] for l in L) / 100, sum(l[7] for l in L) / 100, sum(cpu_s(c, i) for i in c.fork_servers), sum(cpu_s(c, i) for i in c.holders), gen))
    time.sleep(0.02)
rows = run.report()["per_slot"]; T = [s[0] for s in S]; out = []
for x in rows:
    if not x["steps"]: continue
    own = x["chains"]["proposer"]["total_ms"]; late = x["build_ms"] - own
    service = own + sum(x["steps"][k + "_ms"] for k in ("gossip", "quorum", "commit"))
    a = x["due_unix_ms"] + late; i, j = bisect.bisect(T, a), bisect.bisect(T, a + service)
    d = [q - p for p, q in zip(S[i], S[j])]
    out.append(dict(missed=x["missed"], late=late, service=service, others=(d[1] - sum(d[3:])) / d[0] * 1e3, stolen=d[2] / d[0] * 1e3, voters=d[3], holders=d[4], gen=d[5]))
print("period", period, "slots", len(rows), "missed", sum(x["missed"] for x in rows), "load", os.getloadavg()[0])
print("service p50 p90 p99", [round(sorted(x["service"] for x in out)[int(len(out) * q)]) for q in (.5, .9, .99)])
def line(n, g):
    if g: print(f"{n:28} {len(g):3}", *(f"{k} {st.mean(x[k] for x in g):.2f}" for k in list(g[0])[1:]))
line("began on time", [x for x in out if x["late"] < .08 * period]); line("began late", [x for x in out if x["late"] >= .08 * period])
line("service within the period", [x for x in out if x["service"] <= period]); line("service over it", [x for x in out if x["service"] > period])
print("correlation with service:", *(f"{k} {st.correlation([x[k] for x in out], [x['service'] for x in out]):.2f}" for k in ("late", "others", "voters", "holders", "gen")))
def solve(ks):
    X = [[1] + [x[k] for k in ks] for x in out]; y = [x["service"] for x in out]; n = len(ks) + 1
    A = [[sum(r[i] * r[j] for r in X) for j in range(n)] + [sum(r[i] * v for r, v in zip(X, y))] for i in range(n)]
    for i in range(n):
        A[i] = [v / A[i][i] for v in A[i]]
        for j in range(n):
            if j != i: A[j] = [v - A[j][i] * w for v, w in zip(A[j], A[i])]
    print("fit", *(f"{k} {A[i][n]:.3f}" for i, k in enumerate(["const"] + ks)))
solve(["late", "others", "holders", "gen"])
print(" ".join(f"{x['service']:.0f}{'*'*x['missed']}/{x['voters']*100:.0f}/{x['holders']*100:.0f}" for x in out))
import collections
for name, ids in (("voters", c.fork_servers), ("holders", c.holders)):
    t = collections.Counter()
    for i in ids:
        for d in Path(f"/proc/{c.running[i].pid}/task").iterdir():
            f = (d / "stat").read_text(); n = re.sub(r"[-0-9]+$", "", f[f.index("(") + 1 : f.rindex(")")]); f = f[f.rindex(")") + 2 :].split()
            t[n, f[16], f[38]] += (int(f[11]) + int(f[12])) / 100
    print(name, round(sum(cpu_s(c, i) for i in ids), 1), [(k, round(v, 1)) for k, v in t.most_common(8)])

