#!/usr/bin/env python3
# ruff: noqa
"""sample.py DIR PERIOD_S IS_SERVER: this machine's counters into DIR/samples, and a server's metrics into DIR/pages.
It echoes UDP with its time, for ping.py. SENDS_ON and RECEIVES_ON name network devices, and TUNNEL a process that carries the traffic."""
import os, sys, time, socket, threading, re, random, urllib.request, glob, json
out, period, is_server = sys.argv[1], float(sys.argv[2]), sys.argv[3] == '1'
def read(p):
    try:
        fd = os.open(p, os.O_RDONLY)
        try: return os.read(fd, 65536).decode()
        finally: os.close(fd)
    except OSError: return ''
def echo():
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.bind((os.environ.get('ECHO_ON', '0.0.0.0'), 7999))
    while True:
        d, a = s.recvfrom(64); s.sendto(d[:8] + b' %f' % time.time(), a)
threading.Thread(target=echo, daemon=True).start()
pids = {}
def scan():
    found = {}
    for p in os.listdir('/proc'):
        if p.isdigit():
            c = read(f'/proc/{p}/comm').strip()
            if c == os.environ.get('TUNNEL'): found[p] = 2
            elif c.startswith('forkwood'): found[p] = 1 if '\0bench\0' in read(f'/proc/{p}/cmdline') else 0
    return found
def pages():
    time.sleep(random.random() * 20)
    while True:
        try:
            page = urllib.request.urlopen(os.environ.get('METRICS', 'http://127.0.0.1:7480/metrics'), timeout=3).read().decode()
            threads = {}
            for p, kind in list(pids.items()):
                for t in glob.glob(f'/proc/{p}/task/*/stat') if kind == 0 else []:
                    s = read(t)
                    if s:
                        f = s[s.rindex(')') + 2:].split(); n = re.sub(r'\d+', '', s[s.index('(') + 1:s.rindex(')')])
                        a = threads.setdefault(n, [0, 0]); a[0] += int(f[11]); a[1] += int(f[12])
            m = dict(l.rsplit(' ', 1) for l in page.splitlines() if l and l[0] != '#' and '_bucket' not in l)
            with open(out + '/pages', 'a') as f: print(json.dumps([time.time(), threads, m, read('/proc/meminfo').split()[7]]), file=f)
        except Exception: pass
        time.sleep(20)
if is_server: threading.Thread(target=pages, daemon=True).start()
cpu = read('/proc/cpuinfo'); t = time.process_time(); sum(i * i for i in range(1000000))
json.dump(dict(cores=os.cpu_count(), model=re.search(r'model name.*: (.*)', cpu)[1], ifma='avx512ifma' in cpu, loop_ms=(time.process_time() - t) * 1e3,
  dev=read('/proc/net/dev'), disks=read('/proc/diskstats')), open(out + '/machine', 'w'))
# ms, then growth of: ticks (user sys idle iowait irq steal), ticks of server, bench, tunnel (user, sys each), rx KB, rx packets, tx KB, tx packets,
# disk reads, read KB, read ms, written KB, busy ms, pressure cpu ms, pressure io ms, TCP retransmissions
f = open(out + '/samples', 'a', buffering=1); last = None; seen = {}; procs = [0] * 6; n = 0
is_disk = re.compile(r'([vs]d[a-z]|xvd[a-z]|nvme\d+n\d+)$').match
while True:
    if n % int(2 / period) == 0: pids = scan()
    n += 1; now = int(time.time() * 1e3)
    c = list(map(int, read('/proc/stat').split('\n', 1)[0].split()[1:]))
    for p, kind in pids.items():
        s = read(f'/proc/{p}/stat')
        if s:
            g = s[s.rindex(')') + 2:].split(); u, k = int(g[11]), int(g[12]); a, b = seen.get(p, (u, k)); seen[p] = u, k
            procs[2 * kind] += u - a; procs[2 * kind + 1] += k - b
    net = [0] * 4
    for l in read('/proc/net/dev').splitlines()[2:]:
        name, g = l.split(':'); g = g.split()
        if name.strip() == os.environ.get('SENDS_ON', 'eth0'): net[2:] = net[2] + int(g[8]), net[3] + int(g[9])
        if name.strip() == os.environ.get('RECEIVES_ON', 'eth0'): net[:2] = int(g[0]), int(g[1])
    d = [0] * 5
    for l in read('/proc/diskstats').splitlines():
        g = l.split()
        if is_disk(g[2]): d = [d[i] + int(g[j]) for i, j in enumerate((3, 5, 6, 9, 12))]
    psi = [int((read('/proc/pressure/' + k).split('\n')[0] or '=0').rsplit('=', 1)[1]) // 1000 for k in ('cpu', 'io')]
    tcp = [l for l in read('/proc/net/snmp').splitlines() if l.startswith('Tcp:')]
    row = [now, c[0] + c[1], c[2], c[3], c[4], c[5] + c[6], c[7], *procs, net[0] >> 10, net[1], net[2] >> 10, net[3], d[0], d[1] // 2, d[2], d[3] // 2, d[4], *psi, int(tcp[1].split()[12]) if tcp else 0]
    print(*(row if last is None else [a - b for a, b in zip(row, last)]), file=f); last = row
    time.sleep(period - time.time() % period)
