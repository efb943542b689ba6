"""The hashes, from docs/reference/trees.md."""

import hashlib
from itertools import accumulate, islice
from types import SimpleNamespace

from common import HEIGHTS, INDEXED, hx

P = 0x30644E72E131A029B85045B68181585D2833E84879B9709143E1F593F0000001
D0, D1, D2, D3 = (
    0x10DC6E9C006EA38B04B1E03B4BD9490C0D03F98929CA1D7FB56821FD19D3B6E7,
    0x0C28145B6A44DF3E0149B3D0A30B3BB599DF9756D4DD9B84A86B38CFB45A740B,
    0x00544B8338791518B2C7645A50392798B21F75BB60E3596170067D00141CAC15,
    0x222C01175718386F2E2E82EB122789E352E105A3B8FA852613BC534433EE428B,
)


def constants():
    def grain():
        b = [int(bit) for bit in f"{1:02b}{0:04b}{254:012b}{4:012b}{8:010b}{56:010b}" + "1" * 30]
        while True:
            b = b[1:] + [b[0] ^ b[13] ^ b[23] ^ b[38] ^ b[51] ^ b[62]]
            yield b[-1]

    bits = islice(grain(), 160, None)
    kept = (second for first, second in zip(bits, bits, strict=False) if first)
    while True:
        if (candidate := int("".join(map(str, islice(kept, 254))), 2)) < P:
            yield candidate


RC = list(islice(constants(), 88))


def permute(a, b, c, d):
    def mix(a, b, c, d):
        return (
            5 * a + 7 * b + c + 3 * d,
            4 * a + 6 * b + c + d,
            a + 3 * b + 5 * c + 7 * d,
            a + b + 4 * c + 6 * d,
        )

    def full(s, first):
        for at in range(first, first + 16, 4):
            s = mix(*(pow(x + k, 5, P) for x, k in zip(s, RC[at : at + 4], strict=False)))
        return s

    a, b, c, d = full(mix(a, b, c, d), 0)
    for k in RC[16:72]:
        a = pow(a + k, 5, P)
        t = a + b + c + d
        a, b, c, d = (D0 * a + t) % P, (D1 * b + t) % P, (D2 * c + t) % P, (D3 * d + t) % P
    return [x % P for x in full((a, b, c, d), 72)]


def poseidon2(*inputs):
    s = [0, 0, 0, len(inputs) << 64]
    for start in range(0, len(inputs), 3):
        for i, x in enumerate(inputs[start : start + 3]):
            s[i] += x
        s = permute(*s)
    return s[0]


assert poseidon2(0, 0) == 0x0B63A53787021A4A962A452C2921B3663AFF1FFD8D5510540F8E659E782956F1
Z, ZEROS = [], []  # The roots of empty subtrees.
WORD = SimpleNamespace(
    bits=253, limit=P, digest=None
)  # What a key may be, and the byte hash if any.


def use_hash(name):
    """SHA-256 is Python's own. The others need the packages blake3 and pycryptodome."""
    if name == "blake3":
        from blake3 import blake3 as new
    elif name == "keccak256":
        from Crypto.Hash import keccak

        def new(data):
            return keccak.new(data=data, digest_bits=256)
    else:
        new = hashlib.sha256
    WORD.bits, WORD.limit, WORD.digest = (
        (253, P, None) if name == "poseidon2" else (256, 1 << 256, new)
    )
    Z[:] = accumulate(range(40), lambda z, _: H(z, z), initial=0)
    ZEROS[:] = map(hx, Z)


def H(*inputs):
    if not WORD.digest:
        return poseidon2(*inputs)
    return int.from_bytes(WORD.digest(b"".join([x.to_bytes(32) for x in inputs])).digest())


EMPTY = (0, 0, 0, 0)  # key, value, next key, next index


def leaf_hash(tree, leaf):
    if tree not in INDEXED:
        return leaf
    return (
        0 if leaf == EMPTY else H(*leaf) if tree == "public_data" else H(leaf[0], leaf[2], leaf[3])
    )


def climb(nodes, first, last):
    for level in range(first, last):
        nodes = [
            H(nodes[i], nodes[i + 1] if i + 1 < len(nodes) else Z[level])
            for i in range(0, len(nodes), 2)
        ]
    return nodes[0] if nodes else Z[last]


def subtree(tree, leaves):
    return climb([leaf_hash(tree, leaf) for leaf in leaves], 0, 10)


def root_by_path(tree, index, leaf, path):
    node = leaf_hash(tree, leaf)
    for level, sibling in enumerate(path):
        node = H(int(sibling, 16), node) if index >> level & 1 else H(node, int(sibling, 16))
    return hx(node)


def root_by_multiproof(tree, size, leaves, siblings):
    """A sibling is listed with the nearest leaf that it serves."""
    wanted = []
    for level in range(HEIGHTS[tree]):
        for at in {i >> level for i in leaves}:
            if (at ^ 1) << level < size and not any(i >> level == at ^ 1 for i in leaves):
                wanted.append(
                    ((min if at & 1 else max)(i for i in leaves if i >> level == at), level, at ^ 1)
                )
    given = {
        (level, at): int(x, 16) for (_, level, at), x in zip(sorted(wanted), siblings, strict=False)
    }
    nodes = {i: leaf_hash(tree, leaf) for i, leaf in leaves.items()}
    for level in range(HEIGHTS[tree]):
        nodes = {
            up: H(*(nodes.get(at, given.get((level, at), Z[level])) for at in (2 * up, 2 * up + 1)))
            for up in {at >> 1 for at in nodes}
        }
    return len(wanted) == len(siblings) and hx(nodes[0])
