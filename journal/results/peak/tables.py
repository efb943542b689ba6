#!/usr/bin/env python3
# ruff: noqa
"""tables.py DIR RUN [m]: the tables of a run such as new-flat. With m, the servers' metrics too.
DIR has a folder for each machine, named like its host: PREFIX and a number. Holders count from 0, then come voters,
validators' servers, builders, the first generator and validators. Each has the files of sample.py, and ping.py's lines
as pings-new or pings-old. The first generator's also has RUN.json and RUN.finishes, from bench."""
import sys, json, glob, os, bisect, statistics as st, collections as co, itertools as it
D, RUN = sys.argv[1:3]; H, V, F, B = map(int, os.environ.get('LAYOUT', '117 5 27 30').split()); GEN = H + V + F + B; P = os.environ.get('PREFIX', 'host')
def q(v, p): v = sorted(v); return v[max(0, -(-len(v) * p // 100) - 1)] if v else 0
mean = lambda v: st.fmean(v) if v else 0
r = json.load(open(f'{D}/{P}{GEN}/{RUN}.json')); fin = [json.loads(l) for l in open(f'{D}/{P}{GEN}/{RUN}.finishes')]
for k in 'slot_ms build_ms validate_ms commit_ms missed_slots unfinished_slots late_validators restarts rewinds bulk_writes wrong audited steps tails forks_rebuilt fetches refusals server_cpu_s_per_slot server_bytes_sent_per_slot server_peak_memory_bytes hash_kernels generator_processes window_full notes'.split(): print(k, r[k])
print('slots', [(round(s['slot_ms']), round(s['build_ms'])) for s in r['per_slot']][:30])
for k, o in r['operations'].items(): print(' op', k, o['answered'], o['ms']['p50'], o['ms']['p99'], o['ms']['max'])
for s in r['server_steps']: print(' step', s['part'], s['step'], s['servers'], *(round(s[k]) for k in ('p50_ms', 'p90_ms', 'slowest_ms')))
print('last_to_fork', co.Counter(s['last_to_fork'] for s in r['per_slot']).most_common(8))
KEYS = list(r['chains']['proposer']); print('chains', *KEYS)
def chain(name, fs): print(f' {name:26} n={len(fs):5} moves={mean([f["moves"] for f in fs]):.2f}', *(f'{mean([f["split"][k] for f in fs]):6.0f}' for k in KEYS))
chain('proposer', [dict(moves=0, split=r['chains']['proposer'])])
tot = lambda f: f['split']['total_ms']; by = co.defaultdict(list); lasts = {}
for f in fin: by[f['kind'], f['slot']].append(f)
for kind in ('build', 'validation'):
    first, last = [], []
    for (k, _), fs in by.items():
        if k == kind: fs.sort(key=tot); n = -(-len(fs) * 9 // 10); first += fs[:n]; last += fs[n:]
    al = first + last; lasts[kind] = last; chain(kind + ' first 90%', first); chain(kind + ' last 10%', last)
    for m in range(4): chain(f'  moves {m}', [f for f in al if min(f['moves'], 3) == m])
    if kind == 'build':
        chain('  own server', [f for f in al if f['server'] == V + F + 1 + f['client']]); chain('  elsewhere', [f for f in al if f['server'] != V + F + 1 + f['client']])
    for key in ('client', 'server'):
        g = co.defaultdict(list)
        for f in al: g[f[key]].append(tot(f))
        c = co.Counter(f[key] for f in last); m = mean(list(map(tot, al))); var = sum((tot(f) - m) ** 2 for f in al) or 1
        top = c.most_common(max(1, len(g) // 10))
        print(f'  by {key}: {len(g)}; explains {sum(len(v) * (mean(v) - m) ** 2 for v in g.values()) / var:.2f} of variance; its worst tenth has {sum(n for _, n in top)}/{len(last)} of the last;', [(k, n, len(g[k]), round(mean(g[k]))) for k, n in top[:8]])
COLS = 'user sys idle iowait irq steal su ss bu bs tu ts rx rxp tx txp rd rkb rms wkb dbusy pcpu pio retr'.split(); N = {}; rtts = co.defaultdict(list)
for d in glob.glob(f'{D}/{P}*'):
    i = int(d.rsplit(P, 1)[1])
    try: rows = [list(map(int, l.split())) for l in open(d + '/samples')]; m = json.load(open(d + '/machine')); ps = [json.loads(l) for l in open(d + '/pings-' + RUN.split('-')[0])]
    except Exception: continue
    rows = [x for x in rows if len(x) == len(COLS) + 1]; t = 0
    for j, x in enumerate(rows):  # A sampler that starts again begins with totals.
        if j and x[0] > 1e12: rows[j] = x = [x[0] - t] + [0] * len(COLS)
        t += x[0]
    cols = [list(it.accumulate(c)) for c in zip(*rows)]
    off = next((p['offset'] for p in ps if p['to'] == f'{P}{GEN}'), 0)
    m['rtt'] = [x for p in ps if p['to'] != f'{P}{GEN}' for x in p['rtt'][1:]]
    N[i] = dict(m, t=[t + off for t in cols[0]], c=cols[1:])
def grow(i, a, b):
    n = N[i]
    def at(t):
        j = min(max(bisect.bisect(n['t'], t), 1), len(n['t']) - 1); w = min(1, max(0, (t - n['t'][j - 1]) / max(1, n['t'][j] - n['t'][j - 1])))
        return [c[j - 1] + w * (c[j] - c[j - 1]) for c in n['c']]
    return [y - x for x, y in zip(at(a), at(b))]
def use(i, wins):
    g = dict(zip(COLS, map(sum, zip(*(grow(i, a, b) for a, b in wins))))); ms = sum(b - a for a, b in wins); T = ms / 10 * N[i]['cores'] / 100
    return dict(busy=(g['user'] + g['sys'] + g['irq']) / T, srv_u=g['su'] / T, srv_k=g['ss'] / T, client=(g['bu'] + g['bs']) / T, tunnel=(g['tu'] + g['ts']) / T, steal=g['steal'] / T, iowait=g['iowait'] / T, idle=g['idle'] / T,
        psi_cpu=100 * g['pcpu'] / ms, psi_io=100 * g['pio'] / ms, rxMBs=g['rx'] / ms, txMBs=g['tx'] / ms, kpps=(g['rxp'] + g['txp']) / ms, reads_s=1e3 * g['rd'] / ms, read_ms=g['rms'] / max(1, g['rd']), wMBs=g['wkb'] / ms, retr_s=1e3 * g['retr'] / ms)
S = [s for s in r['per_slot'] if s['finished']] or r['per_slot']; nb = r['workload']['builders']
W = dict(build=[(s['due_unix_ms'], s['due_unix_ms'] + s['build_ms']) for s in S], validate=[(s['due_unix_ms'] + s['build_ms'], s['due_unix_ms'] + s['build_ms'] + max(1, s['tails']['votes']['p90_ms'])) for s in S])
R = dict(holders=range(H), voters=range(H, H + V), vservers=range(H + V, H + V + F), builders=range(H + V + F, H + V + F + nb), generator=[GEN], validators=range(GEN + 1, 1000))
R = {k: [i for i in v if i in N] for k, v in R.items()}; U = {}
for k, v in R.items():
    x = [t for i in v for t in N[i]['rtt']]; print(k, len(v), 'rtt min/p10/p50/mean/p90/p99', q(x, 0), q(x, 10), q(x, 50), round(mean(x), 2), q(x, 90), q(x, 99), 'loop_ms', [round(q([N[i]['loop_ms'] for i in v], p)) for p in (0, 50, 90, 100)], co.Counter((N[i]['model'], N[i]['ifma']) for i in v))
for ph, wins in W.items():
    U[ph] = {i: use(i, wins) for i in N}; names = list(U[ph][GEN]); print(f'{ph:22}', *(f'{n:>7}' for n in names))
    for k, v in R.items():
        for label, f in (('mean', mean), ('p90', lambda x: q(x, 90)), ('max', lambda x: q(x, 100))): print(f' {k:12}{label:9}', *(f'{f([U[ph][i][n] for i in v]):7.1f}' for n in names))
show = lambda i, ph: f"loop {N[i]['loop_ms']:.0f} rtt {q(N[i]['rtt'], 50)} " + ' '.join(f'{k} {U[ph][i][k]:.0f}' for k in ('busy', 'srv_u', 'srv_k', 'tunnel', 'steal', 'kpps', 'txMBs'))
for b, i in enumerate(R['builders']):
    fs = [f for f in fin if f['kind'] == 'build' and f['client'] == i - H - V - F]
    print(f' builder {b} n={len(fs)} own={sum(f["server"] == i - H + 1 for f in fs)}', *(f'{mean([f["split"][k] for f in fs]):.0f}' for k in ('total_ms', 'client_ms', 'network_ms', 'in_flight_ms', 'lookups_ms', 'hashing_ms')), show(i, 'build'))
for i in R['vservers']:
    fs = [f for f in fin if f['kind'] == 'validation' and f['server'] == i - H + 1]
    print(f' vserver {i - H + 1} validators={len(fs) / len(S):.1f} last={sum(f["server"] == i - H + 1 for f in lasts["validation"])}', *(f'{mean([f["split"][k] for f in fs]):.0f}' for k in ('total_ms', 'network_ms', 'to_leave_ms', 'in_flight_ms')), show(i, 'validate'))
nv = len(R['validators']); c = co.Counter(f['client'] for f in lasts['validation'])
if nv and not r['workload']['bulk_forks'] and nb == B:
    mach = lambda cl: R['validators'][cl % nv]; bad = [cl for cl, _ in c.most_common(40)]
    for name, cls in (('most often last', bad), ('the rest', set(range(400)) - set(bad))):
        print(' validators', name, *(f'{k} {mean([U["validate"][mach(cl)][k] for cl in cls]):.1f}' for k in ('busy', 'steal')), 'rtt', round(mean([q(N[mach(cl)]['rtt'], 50) for cl in cls]), 2), 'sharing', mean([cl >= nv or cl + nv < 400 for cl in cls]))
a, b = S[0]['due_unix_ms'] / 1e3, (S[-1]['due_unix_ms'] + S[-1]['slot_ms']) / 1e3
for k in ('holders', 'voters', 'vservers', 'builders'):
    th, me = co.defaultdict(list), co.defaultdict(list)
    for i in R[k]:
        try: ps = [p for p in map(json.loads, open(f'{D}/{P}{i}/pages')) if a <= p[0] <= b]
        except Exception: continue
        if len(ps) > 1:
            x, y = ps[0], ps[-1]; slots = (y[0] - x[0]) / (b - a) * len(r['per_slot'])
            for n, v in y[1].items(): th[n].append([10 * (v[j] - x[1].get(n, [0, 0])[j]) / slots for j in (0, 1)])
            for n, v in y[2].items():
                if '_total' in n or '_sum' in n or '_count' in n: me[n].append((float(v) - float(x[2].get(n, 0))) / slots)
    print(k, 'threads, ms a slot (user, kernel):', {n: [round(mean(c)) for c in zip(*v)] for n, v in th.items() if mean(list(map(sum, v))) > 8})
    if len(sys.argv) > 3: print('   a slot:', {n[9:]: float(f'{mean(v):.3g}') for n, v in me.items() if mean(v) > 0})
