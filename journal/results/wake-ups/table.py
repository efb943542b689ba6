#!/usr/bin/env python3
# ruff: noqa
"""Reads the traces of the switches' build, and prints a block's time for each variant."""
import sys, lzma, collections as c, statistics as st
W, EDGE = 400_000, 30_000
rows, cpu = c.defaultdict(lambda: c.defaultdict(list)), c.defaultdict(lambda: [0]*6)
for path in sys.argv[1:]:
    role = path.split('.xz')[0].split('.')[-2]
    text = (lzma.open if path.endswith('.xz') else open)(path, 'rt').read().splitlines()
    words, last, reqs = {}, None, []
    for f in map(str.split, text):
        if f[0] == 'r' and len(f) == 18: reqs.append(list(map(int, f[1:])))
        if f[0] == 'w' and len(f) >= 13:
            n = list(map(int, f[3:])); words[int(f[1])] = f[2]
            now = [1, n[0], n[1], n[9], sum(n[2:10]), n[5] + n[6]]
            if last and last[0] != '-':
                for i in range(6): cpu[last[0], role][i] += now[i] - last[1][i] * (i > 0)
            last = f[2], now
    for a, b in zip(reqs, reqs[1:]):
        word, gap = words.get(a[0] // W), b[0] - a[0] - a[7]
        if word not in (None, '-') and a[5] and b[5] and gap < 40_000 and a[7] < 150_000 and EDGE < a[0] % W < W - EDGE / 3:
            rows[word][path].append(a + [gap])
cols = dict(all=lambda r: r[7] + r[17], list=lambda r: r[1], send=lambda r: r[2] - r[1], first=lambda r: r[3] - r[2], last=lambda r: r[4] - r[3],
    wake=lambda r: r[5] - r[4], work=lambda r: max(r[6] - r[5], 0), rest=lambda r: r[7] - max(r[5], r[6]), client=lambda r: r[17], holder=lambda r: r[13])
mean = lambda rs, f: sum(map(f, rs)) / max(len(rs), 1)
print('word      n ' + ''.join(f'{k:>7}' for k in cols) + ' | p50 after:path,none msgs scouts late | srv cli hold (cores) ctx/s steal% | by machine')
paths = sorted({p for m in rows.values() for p in m}, key=lambda p: mean([r for m in rows.values() for r in m.get(p, [])], cols['all']))
for word, by in sorted(rows.items()):
    every = [r for rs in by.values() for r in rs]
    after = lambda r: r[7] - r[4]
    use = lambda role: cpu[word, role][1] / max(cpu[word, role][0], 1) / 40
    s = cpu[word, 'server']
    print(f'{word:6}{len(every):6}' + ''.join(f'{st.mean(mean(rs, f) for rs in by.values()) * .296:7.0f}' for f in cols.values())
        + f' | {st.median(map(cols["all"], every)):5.0f} {mean([r for r in every if r[10]], after):5.0f} {mean([r for r in every if not r[10]], after):4.0f}'
        + f' {mean(every, lambda r: r[8]):4.1f} {mean(every, lambda r: r[9]):3.1f} {mean(every, lambda r: r[11]):4.2f} | {use("server"):4.2f} {use("client"):4.2f} {use("holder"):4.2f} {s[2] / max(s[0], 1) / .4:6.0f} {100 * s[3] / max(s[4], 1):4.1f} |'
        + ''.join(f'{mean(by.get(p, []), cols["all"]) * .296:5.0f}' for p in paths))
