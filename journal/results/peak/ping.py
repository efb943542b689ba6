#!/usr/bin/env python3
# ruff: noqa
"""ping.py HOST...: a JSON line for each, with the round trips in ms and that host's clock less ours."""
import sys, socket, time, json
for host in sys.argv[1:]:
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.settimeout(1); got = []; lost = 0
    for i in range(21):
        try:
            t = time.time(); s.sendto(b'%08d' % i, (host, 7999))
            while (d := s.recv(64))[:8] != b'%08d' % i: pass
            e = time.time(); got.append(((e - t) * 1e3, (float(d[9:]) - (t + e) / 2) * 1e3))
        except OSError:
            lost += 1
            if lost > 2: break
        time.sleep(0.005)
    if got: print(json.dumps(dict(to=host, rtt=[round(r, 2) for r, _ in got], offset=min(got)[1])), flush=True)
