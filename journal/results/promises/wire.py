"""Calls to single servers, from forkwood.proto."""

import hashlib
import json
import socket
import ssl
import struct
import tomllib
from collections import defaultdict
from contextlib import closing, suppress

from common import ANSWER_S, HEIGHTS, hx, now, saw


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def fields(data):
    """A protobuf message, as lists of integers and bytes by field number."""
    found, at = defaultdict(list), 0

    def number():
        nonlocal at
        value = shift = 0
        while True:
            value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return value

    while at < len(data):
        key = number()
        if key & 7 == 0:
            found[key >> 3].append(number())
        else:
            size = {1: 8, 5: 4}.get(key & 7) or number()
            found[key >> 3].append(data[at : at + size])
            at += size
    return found


HUFFMAN = dict(
    zip(
        "abcdefghijklmnopqrstuvwxyz_",
        "00011 100011 00100 100100 00101 100101 100110 100111 00110 1110100 1110101 101000 "
        "101001 101010 00111 101011 "
        "1110110 101100 01000 01001 101101 1110111 1111000 1111001 1111010 1111011 100010".split(),
        strict=False,
    )
)
CODES = (
    "invalid_argument fork_not_found block_not_found block_pruned stale_base duplicate_key "
    "finalized no_checkpoint tree_full overloaded unavailable "
    "outcome_unknown not_committed permission_denied corrupt storage"
).split()


def literal(text):
    """A header's value as HPACK writes it."""
    bits = "".join(HUFFMAN[x] for x in text)
    bits += "1" * (-len(bits) % 8)
    return bytes([128 | len(bits) // 8]) + int(bits, 2).to_bytes(len(bits) // 8, "big")


def message(*items):
    """Pairs of a field's number and an integer or bytes."""
    return b"".join(
        bytes([n << 3]) + varint(x)
        if isinstance(x, int)
        else bytes([n << 3 | 2]) + varint(len(x)) + x
        for n, x in items
    )


def last(values, default=0):
    return values[-1] if values else default


def trees_of(states):
    return {
        name: {"root": hx(int.from_bytes(last(t[1], b""), "big")), "size": last(t[2])}
        for name, t in zip(HEIGHTS, map(fields, states), strict=False)
    }


def header_of(h):
    return {
        "block": last(h[1]),
        "parent": last(h[2]),
        "height": last(h[3]),
        "trees": trees_of(h[4]),
    }


class Wire:
    """Just enough gRPC to ask one server, and no other, for thousands of headers. `forkwood block`
    takes a process for each."""

    def __init__(self, c, i, timeout=20, config=None):
        config = config or c.dir / "client.toml"
        tls, context = (
            tomllib.loads(config.read_text())["tls"],
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
        )
        context.load_verify_locations(config.parent / tls["ca"])
        context.load_cert_chain(config.parent / tls["cert"], config.parent / tls["key"])
        context.set_alpn_protocols(["h2"])
        self.sock = context.wrap_socket(
            socket.create_connection(c.address[i], timeout=timeout), server_hostname=c.address[i][0]
        )
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.stream, self.name = self.sock.makefile("rb"), -1, c.name(i)
        self.sock.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + self.frame(4, 0, 0, struct.pack(">HIHI", 4, 1 << 24, 1, 0))
            + self.frame(8, 0, 0, struct.pack(">I", 1 << 30))
        )

    def close(self):
        self.input.close(), self.sock.close()

    @staticmethod
    def frame(kind, flags, stream, body):
        return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body

    def ask(self, method, messages):
        """The fields of each answer, or None for a refusal."""
        head = {
            ":method": "POST",
            ":scheme": "https",
            ":authority": self.name,
            ":path": f"/forkwood.v1.Forkwood/{method}",
            "content-type": "application/grpc",
            "te": "trailers",
        }
        head, bodies, out = (
            b"".join(
                bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode()
                for k, v in head.items()
            ),
            {},
            b"",
        )
        for message in messages:
            self.stream += 2
            bodies[self.stream] = b""
            out += self.frame(1, 4, self.stream, head) + self.frame(
                0, 1, self.stream, struct.pack(">BI", 0, len(message)) + message
            )
        self.sock.sendall(out)
        self.code = None  # Of the last refusal.
        waiting, deadline = set(bodies), now() + ANSWER_S
        while waiting:
            if len(start := self.input.read(9)) < 9 or now() > deadline:
                raise OSError("it stopped answering")
            (kind, flags, stream), body = (
                struct.unpack(">BBI", start[3:]),
                self.input.read(int.from_bytes(start[:3], "big")),
            )
            if kind in (4, 6) and not flags & 1:  # Settings and pings want an acknowledgement.
                self.sock.sendall(self.frame(kind, 1, 0, body * (kind == 6)))
            if kind == 0 and stream in waiting:
                bodies[stream] += body
            if kind == 1 and flags & 1:
                self.code = next((code for code in CODES if literal(code) in body), None)
            if kind == 3 or kind in (0, 1) and flags & 1:
                waiting.discard(stream)
        return [fields(body[5:]) if body else None for body in bodies.values()]

    def describe(self):
        """The trees' names, and for each member whether it votes."""
        if (answer := self.ask("Describe", [b""])[0]) is None:
            raise OSError("it does not describe the cluster")
        return [fields(tree)[1][0].decode() for tree in answer[4]], {
            s[1][0]: any(s[3]) for s in map(fields, answer[3])
        }

    def headers(self, method, first, end):
        """By number or by height, until `end` or the first refusal. Numbers are asked for with
        `or_next`, which finds a leap."""
        trees, by_number = self.describe()[0], method == "GetHeader"
        while first < end:
            asked = range(first, min(first + 50, end))
            for n, h in zip(
                asked,
                self.ask(method, [message((1, n), *[(2, 1)] * by_number) for n in asked]),
                strict=False,
            ):
                if h is None:
                    return
                if by_number and n < first == last(h[1]) + 1:  # In the gap of a leap.
                    continue
                first = max(n, last(h[1]) * by_number) + 1
                states = {
                    name: {"root": hx(int.from_bytes(last(t[1], b""), "big")), "size": last(t[2])}
                    for name, t in zip(trees, map(fields, h[4]), strict=False)
                }
                yield {
                    "block": last(h[1]),
                    "parent": last(h[2]),
                    "height": last(h[3]),
                    "metadata": last(h[5], b"").hex(),
                    "trees": states,
                }


def brief(header):
    return (
        f"parent {header['parent']}, height {header['height']}, digest "
        f"{hashlib.sha256(json.dumps(header).encode()).hexdigest()[:8]}"
    )


class Chains:
    """Every version of every header that a server has given. A later loss of its disk must not hide
    what it once had."""

    def __init__(self, cluster, run):
        self.c, self.run, self.versions, self.known, self.split = (
            cluster,
            run,
            defaultdict(dict),
            {},
            False,
        )

    def read(self, ids, when, final=False):
        """During the run, only what a server says that it has and was not asked for since it
        started, so that nothing waits."""
        for i in (i for i in ids if i not in self.c.holders):
            process, numbers, canonical = self.c.running.get(i), [], []
            with suppress(OSError), closing(Wire(self.c, i)) as wire:
                first = 0 if final else self.known.get(process, 0)
                end = 1 << 53 if final else int(self.c.metric(i, "tip_block") or -1) + 1
                for header in wire.headers("GetHeader", first, end):
                    numbers.append(number := header["block"]), saw(number)
                    self.versions[number].setdefault(json.dumps(header), set()).add(i)
                    self.known[process] = number + 1
                canonical = (
                    [header["block"] for header in wire.headers("CanonicalAt", 0, end)]
                    if final
                    else []
                )
            if final:
                self.run.setdefault("ends", []).append(
                    {"server": i, "numbers": numbers, "canonical": canonical}
                )
        if not self.split and (
            differ := [n for n, versions in self.versions.items() if len(versions) > 1]
        ):
            self.split = True
            self.run["problems"].append(
                ["saved", f"the servers' chains differ from block {min(differ)} on, {when}"]
            )

    def save(self):
        self.run["chains"] = {
            n: [{"servers": sorted(ids), "header": json.loads(h)} for h, ids in versions.items()]
            for n, versions in self.versions.items()
        }
