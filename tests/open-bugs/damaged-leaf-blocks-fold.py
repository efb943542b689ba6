"""One flipped bit in a leaf, behind a backlog of over 128 layers, stops a voter for good.

A fork pins an old block on voter 1 while 200 blocks are committed. An early one adds the key just
below an old key, so that folding it must read that key's leaf. A late one changes that leaf. A bit
of it then flips in the base, and the fork ends. The scrub is off, as if it had not come by yet.

`control` flips nothing.
"""

from bed import CONTROL, commit, main, on, until
from testbed import MEMORY, fresh


def flip_leaf(c, key, next_key):
    with open(c.data(1) / "base/part-1/1.leaves", "r+b") as file:
        content = file.read()
        at = content.index(key.to_bytes(32, "big") + next_key.to_bytes(32, "big")) + 20
        file.seek(at)
        file.write(bytes([content[at] ^ 1]))


def test(c):
    client, keeper, keys = on(c, 2), on(c, 1), fresh(2000)
    key, next_key = sorted(int(it, 16) for it in keys)[1000:1002]

    def add(**leaves):
        assert "error" not in (answer := commit(client, **leaves)), answer

    add(nullifiers=keys)
    for _ in range(3):
        add()
    assert until(60, lambda: not (c.data(1) / "layers/1").exists())
    assert "error" not in keeper.ask({"op": "fork", "name": "old"})[0]
    add(nullifiers=[hex(key - 1)])
    for turn in range(200):
        add(nullifiers=[hex(key + 1)]) if turn == 180 else add(notes=fresh(1))
    if not CONTROL:
        flip_leaf(c, key, next_key)
    keeper.ask({"op": "close", "fork": "old"})
    add(notes=fresh(1))
    has_folded = until(40, lambda: not (c.data(1) / "layers/190").exists())
    return not has_folded and "voter 1 neither repairs the leaf nor copies the state"


main(test, 3, history=2, limits=f"{MEMORY}\nscrub_bytes_per_s = 0")
