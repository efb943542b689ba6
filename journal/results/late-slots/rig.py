#!/usr/bin/env python3
# ruff: noqa
"""rig.py KEY=VALUE...: the programs `gens` take turns as the generator, on one cluster of FORKWOOD's.
Slots take `use` percent of their period. All servers are paused `pauses` times, for `pause` periods. Other keys go to the workload."""
from peak import *
import peak
o = dict(holders="6", gens=FW, rounds="1", use="80", pause="5", gap="16", pauses="2", period="0", v="0", who="all") 
load = dict(builders=30, validators=300, txs_per_block=3000, execution="transfers", key_skew=1, echo_share=0.8, hold_share=0.1, finalize_lag=2)
for w in sys.argv[1:]:
    k, v = w.split("=", 1)
    (o if k in o else load)[k] = v
if load["execution"] == "batches": load.update(echo_share=0, key_skew=0)
seeded = ["--leaves", 1_000_000]
H = int(o["holders"])
c = Spread(holders=H, level=18, memory=4 * GIB, options=seeded) if H else cluster(4 * GIB, options=seeded, history=8)
def flat(n, *opt):
    r = Bench(c, *opt, pace="flat", slots=n, **load).report()
    rows = r["per_slot"]; m = sum(x["slot_ms"] for x in rows) / len(rows)
    say("flat", f"mean {m:.0f} p50 {r['slot_ms']['p50']:.0f} cpu {r['server_cpu_s_per_slot']:.2f}+{sum(x['generator_cpu_s'] for x in rows)/len(rows):.2f}:", series(rows))
    if int(o["v"]): show(rows[:4])
    return m
def show(rows):
    for at, row in enumerate(rows):
        steps = " ".join(f"{name[:-3]} {ms:.0f}" for name, ms in (row.get("steps") or {}).items())
        ch = row.get("chains") or {}
        own = [round(v["total_ms"]) for v in ch.values() if isinstance(v, dict)]
        print(f"{at:3} {series([row]):6} cpu {row['server_cpu_s']:.1f}+{row['generator_cpu_s']:.1f} {steps} chains {own} builds {row['tails']['builds']['p50_ms']:.0f}/{row['tails']['builds']['last_ms']:.0f}")
period = int(o["period"]) or int(flat(16, "--fill-window") * 100 / int(o["use"]))
gap, pauses, P = int(o["gap"]), int(o["pauses"]), float(o["pause"])
say("period", period, load)
for rnd in range(int(o["rounds"])):
    for gen in o["gens"].split(","):
        peak.FW = gen
        run = Bench(c, slots=4 + (gap + int(P)) * pauses, slot_period_ms=period, **(load | dict(seed=rnd + 1)))
        run.reach(-3); 
        t0 = None
        ms = float(re.search(r": (\d+) ms", run.slots[-3])[1]) if -3 in run.slots else 0
        t0 = now() - ms / 1e3 + 3 * period / 1e3
        ends = []
        for k in range(pauses):
            at = 4 + (gap + int(P)) * k - 1 + [0.5, 0.2, 0.7, 0.35][(k + rnd * pauses) % 4]
            time.sleep(max(0, t0 + at * period / 1e3 - now()))
            ids = c.ids if o["who"] == "all" else [c.leader()]
            if P:
                [c.running[i].send_signal(signal.SIGSTOP) for i in ids]
                time.sleep(P * period / 1e3)
                [c.running[i].send_signal(signal.SIGCONT) for i in ids]
            ends.append(int(at + P) + 1)
        r = run.report(); rows = r["per_slot"]
        parts = [rows[e : e + gap - 1] for e in ends]
        say(os.path.basename(gen), "missed after", [sum(x["missed"] for x in p) for p in parts], "no block", [sum(not x["finished"] for x in p) for p in parts],
            f"cpu {sum(x['server_cpu_s'] for x in rows):.0f}+{sum(x['generator_cpu_s'] for x in rows):.0f} wrong {r['wrong']} restarts {r['restarts']} load {os.getloadavg()[0]:.0f}")
        op = {k: {a: b for a, b in v.items() if isinstance(b, int) and b} for k, v in r["operations"].items()}; n = r["blocks_committed"]; done = sorted(x["slot_ms"] for x in rows if x["finished"])
        print(f"      blocks {n}/{len(rows)} missed {r['missed_slots']} p50 {done[len(done)//2]:.0f} max {done[-1]:.0f} cpu/block {r['server_cpu_s_per_slot']:.2f} requests/block {sum(op['request'].values())/n:.0f} proposals {sum(op['publish'].values())} builds {op['build']} validations {op['validation']}")
        def service(x): return x["chains"]["proposer"]["total_ms"] + sum(x["steps"][k + "_ms"] for k in ("gossip", "quorum", "commit"))
        ok = [x for x in rows if x["steps"] and x["slot_ms"] < 2.5 * period]
        med = lambda v: f"{sorted(v)[len(v) // 2]:.0f} ({len(v)})" if v else "-"
        is_late = lambda x: x["build_ms"] - x["chains"]["proposer"]["total_ms"] > 0.08 * period
        print("      service on time", med([service(x) for x in ok if not is_late(x)]), "late", med([service(x) for x in ok if is_late(x)]))
        for p in parts: print("     ", series(p))
        if int(o["v"]): show(rows); print(r["refusals"], r["notes"], {k: {a: b for a, b in v.items() if isinstance(b, (int, float)) and b} for k, v in r["operations"].items()} if "operations" in r else list(r))
