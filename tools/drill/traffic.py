"""What clients do meanwhile: blocks, rewinds, forks that stay open, and identities."""

import json
import shutil
from itertools import islice

from checks import learn_tip, witness
from dice import Dice, Skip
from host import Json, Stuck
from model import Block, Identity
from world import World


def questions(key: str) -> list[Json]:
    return [
        {"op": "roots"},
        {"op": "low_leaf", "tree": "nullifiers", "key": key},
        {"op": "leaf", "tree": "public_data", "index": 130},
        {"op": "path", "tree": "notes", "index": 7},
    ]


def first_block(w: World) -> None:
    asked = questions("0x1")
    answers = w.cluster.ask([it | {"block": 0} for it in asked], 60)
    if any("error" in it for it in answers):
        raise Stuck(f"block 0 reads {answers}")
    w.model.chain.append(Block(0, asked, answers))


def commit_blocks(w: World, dice: Dice, count: int) -> bool:
    """Says whether all were acknowledged."""
    dice, scripts = dice.sub(w.host.new_path("burst").name), []
    for at in range(count):
        keys = [hex(dice.bits((at, it))) for it in range(3)]
        leaves = {"notes": keys, "nullifiers": keys, "public_data": [["0x77", keys[0]]]}
        asked = questions(keys[0])
        ops: list[Json] = [{"op": "write", "leaves": leaves}, *asked, {"op": "commit"}]
        ops = [{"op": "fork", "name": f"f{at}"}] + [it | {"fork": f"f{at}"} for it in ops]
        scripts.append((asked, ops))
    said = iter(w.cluster.ask([op for _, ops in scripts for op in ops], 10 + count / 2))
    saved = 0
    for asked, ops in scripts:
        base, wrote, *answers, verdict = islice(said, len(ops))
        if "base" in base:
            learn_tip(w, base["base"])
        pairs = [it for it in zip(asked, answers, strict=True) if "error" not in it[1]]
        block = Block(verdict.get("block", -1), [it[0] for it in pairs], [it[1] for it in pairs])
        if "error" not in verdict:
            w.model.add(block)
            w.in_doubt, saved = None, saved + 1
        elif "base" in base:
            w.host.say(f"a commit fails: {wrote} {verdict}")
            if verdict["error"] in ("outcome_unknown", "no_answer"):
                w.in_doubt = block
    w.host.say(f"committed {saved} of {count} blocks, up to {w.model.tip.number}")
    if w.is_upgraded and saved == count:
        w.model.tip.witness = witness(w, w.model.tip)
    return saved == count


def commit(w: World, dice: Dice) -> None:
    commit_blocks(w, dice, dice.weighted("count", {1: 1, 7: 3, 30: 1}))


def rewind(w: World, dice: Dice) -> None:
    if len(w.model.chain) - 2 < w.model.oldest or w.in_doubt:
        raise Skip
    ends = ("--from", w.model.tip.number, "--to", w.model.chain[-2].number)
    w.cluster.command("rewind", *ends, "--yes", seconds=60)
    if w.cluster.ask([{"op": "tip"}], 60)[0].get("block") == ends[-1]:
        w.model.chain.pop()


def pin(w: World, dice: Dice) -> None:
    """Opens a fork, which holds back folding, or closes the one that is open."""
    if w.pin:
        return unpin(w)
    w.pin = w.host.spawn([w.cluster.program, "run", "--cluster", w.cluster.client])
    print(json.dumps({"op": "fork", "name": "pin"}), file=w.pin.stdin, flush=True)


def unpin(w: World) -> None:
    if w.pin:
        w.pin.communicate(json.dumps({"op": "close", "fork": "pin"}) + "\n")
    w.pin = None


def shorten(w: World, dice: Dice) -> None:
    """Shortens the log or a wait, so that a short absence does what a long one would."""
    setting = dice.pick("setting", ["log_keep_bytes=1", "pin_deadline_ms=2000"])
    w.cluster.command("admin", "set", setting, "--yes")
    commit_blocks(w, dice, 30)


def new_identity(w: World, role: str) -> Identity:
    dir = w.cluster.dir / "clients" / w.host.new_path(role).name
    words = ("issue", "client", dir.name, "--role", role, "--dir", w.cluster.dir)
    w.host.must(w.cluster.program, *words)
    return Identity(dir)


def revoke(w: World, dice: Dice) -> None:
    """Issues two identities and revokes one, perhaps from another admin's machine."""
    w.model.identities.append(new_identity(w, "reader"))
    identity, client = new_identity(w, "committer"), w.cluster.client
    if dice.chance("elsewhere", 50):
        elsewhere = shutil.copytree(new_identity(w, "admin").dir, w.host.new_path("laptop"))
        client = elsewhere / "client.toml"
    words = ("admin", "revoke", identity, "--cluster", client)
    if w.host.run(w.cluster.program, *words, seconds=15).ok:
        identity.is_welcome = False
        w.model.identities.append(identity)


def renew(w: World, dice: Dice) -> None:
    """No renewal may let a revoked client in, or lock a server or a client out."""
    files = {str(it): it.dir / f"{it}.pem" for it in w.model.identities}
    files |= {str(it): it.dir / f"node-{it.id}.pem" for it in w.cluster.members}
    name = dice.pick("certificate", files)
    if w.cluster.dir in files[name].parents or name.startswith("reader"):
        w.offline(dice, "issue", "renewal", files[name], "--dir", w.cluster.dir)
