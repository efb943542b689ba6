"""The proxies that every connection goes through."""

import ctypes
import errno
import heapq
import random
import select
import socket
import struct
from contextlib import suppress
from itertools import count

from common import now

SO_ATTACH_FILTER = 26


def filter_packets(sock, above):
    """Has the kernel drop what arrives and is longer than that, unacknowledged. None drops
    nothing."""
    limit = 1 << 30 if above is None else above
    # Load the length; if it is greater, keep no byte; else keep all.
    steps = [(0x80, 0, 0, 0), (0x25, 0, 1, limit), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFFFFFF)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    sock.setsockopt(
        socket.SOL_SOCKET,
        SO_ATTACH_FILTER,
        struct.pack("HP", len(steps), ctypes.addressof(program)),
    )


def proxy(listeners, control):
    """listeners: {socket: (from, to, address)}. A blocked direction holds its bytes, as TCP does
    while packets are lost. A narrow one passes small packets only, so each connection works until
    its first large message after the handshake. One that loses packets, and a dead connection, drop
    them below TCP."""
    losing, delays, delayed, turns = {}, {}, [], count()
    poll, blocked, narrow, ends = select.epoll(), set(), set(), {}
    listeners = {s.fileno(): (s, *link) for s, link in listeners.items()}
    for fd in [*listeners, control.fileno()]:
        poll.register(fd, select.EPOLLIN)

    class End:
        def __init__(self, sock, link):
            self.sock, self.link, self.out, self.mask, self.other = sock, link, b"", 0, None
            self.reads, self.stuck, self.dead, self.dialled = 0, False, False, False
            self.due, self.owed, self.has_ended = 0, 0, False
            if link in losing:
                filter_packets(sock, losing[link])
            sock.setblocking(False)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            ends[sock.fileno()] = self

    def watch(end):
        mask = (
            select.EPOLLIN
            if end.link not in blocked and not end.other.out and not end.has_ended
            else 0
        ) | (select.EPOLLOUT if end.out and not end.stuck else 0)
        if mask != end.mask:
            if not mask:
                poll.unregister(end.sock)
            else:
                (poll.modify if end.mask else poll.register)(end.sock, mask)
            end.mask = mask

    def drop(end, reset=False):
        for e in (end, end.other):
            if ends.pop(e.sock.fileno(), None):
                if e.mask:
                    poll.unregister(e.sock)
                if reset:
                    e.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                e.sock.close()

    def flush(end):
        with suppress(BlockingIOError):
            if not end.stuck:
                end.out = end.out[end.sock.send(end.out) :]

    def pass_on(end, data):
        """No bytes close the connection."""
        if not data:
            raise OSError(errno.EPIPE, "closed")
        end.other.out += data
        end.reads += 1
        end.other.stuck |= end.link in narrow and end.reads > 3 and len(data) > 700
        flush(end.other)

    def deaden(links, share, seed):
        """That share of those links' connections, or else one."""
        rng, fit = random.Random(seed), [e for e in ends.values() if e.dialled and e.link in links]
        for near in rng.sample(fit, min(len(fit), max(1, int(share * len(fit))))):
            for end in (near, near.other):
                end.dead = True
                filter_packets(end.sock, 0)

    while True:
        while delayed and delayed[0][0] <= now():
            _, _, end, data = heapq.heappop(delayed)
            end.owed -= 1
            if end.sock.fileno() >= 0:
                try:
                    pass_on(end, data), watch(end), watch(end.other)
                except OSError:
                    drop(end)
        for fd, events in poll.poll(max(0, delayed[0][0] - now()) if delayed else None):
            if fd == control.fileno():
                verb, links = control.recv()
                if verb == "block":
                    blocked = links
                elif verb == "narrow":
                    narrow = links
                elif verb == "delay":
                    delays = links
                elif verb == "deaden":
                    deaden(*links)
                elif verb == "lose":
                    for end in (e for e in ends.values() if e.link in losing or e.link in links):
                        filter_packets(end.sock, links.get(end.link))
                    losing = links
                elif verb == "bury":
                    for end in [e for e in ends.values() if e.dead and e.dialled]:
                        drop(end, True)
                for end in list(ends.values()):
                    if end.sock.fileno() >= 0:
                        end.stuck = end.stuck and (
                            end.other.link in narrow or end.other.link in blocked
                        )
                        watch(end) if verb != "reset" else end.link in links and drop(end, True)
                control.send(None)
                break
            if fd in listeners:
                listener, a, b, address = listeners[fd]
                with suppress(OSError):
                    near = End(listener.accept()[0], (a, b))
                    far = End(socket.socket(), (b, a))
                    near.other, far.other, near.dialled = far, near, True
                    far.sock.connect_ex(address)
                    watch(near), watch(far)
            elif end := ends.get(fd):
                try:
                    if end.out and events & ~select.EPOLLIN:
                        flush(end)
                    if end.mask & select.EPOLLIN and events & ~select.EPOLLOUT:
                        with suppress(BlockingIOError):
                            data = end.sock.recv(1 << 18)
                            if end.owed or end.link in delays:
                                end.due = max(end.due, now() + delays.get(end.link, 0))
                                end.owed, end.has_ended = end.owed + 1, not data
                                heapq.heappush(delayed, (end.due, next(turns), end, data))
                            else:
                                pass_on(end, data)
                    watch(end), watch(end.other)
                except OSError:
                    drop(end)
