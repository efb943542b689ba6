"""Holds the cluster's answers against the model. Every check is for every run."""

import hashlib
import json
import shutil
from functools import partial
from pathlib import Path

from cluster import Disk, Server, set_key
from host import Json, until
from model import Block, Identity, Model, Violation
from world import PATIENCE_S, World

DENIALS = ("block_pruned", "block_not_found")


def compare(blocks: list[Block], answers: list[Json], source: object) -> str | None:
    """No answer may be wrong or a denial. Gives the first read that only failed."""
    truths = [(it.number, true) for it in blocks for true in it.answers]
    failure = None
    for (number, true), answer in zip(truths, answers, strict=True):
        said = f"{source} says of block {number}: {answer}"
        if answer.get("error") in DENIALS:
            raise Violation("denies a block", said)
        if "error" in answer:
            failure = failure or said
        elif answer != true:
            raise Violation("wrong answer", f"{said}, and not {true}")
    return failure


def read(w: World, blocks: list[Block], seconds: float) -> str | None:
    ops = [op for it in blocks for op in it.reads()]
    return compare(blocks, w.cluster.ask(ops, seconds), "the cluster")


def learn_tip(w: World, number: int) -> None:
    """The tip is the model's, unless a commit without a verdict has won."""
    if w.in_doubt and number > w.model.tip.number:
        w.in_doubt.number = number
        w.model.add(w.in_doubt)
        w.in_doubt = None
    if number != w.model.tip.number:
        raise Violation("wrong tip", f"it is {number}, and not {w.model.tip.number}")


def check_store(w: World, dir: Path, model: Model, source: str) -> None:
    """A store that a command has made has the tip, and every block that was kept."""
    blocks = [it for it in model.chain if it.number in model.kept or it is model.tip]
    ops = [op for it in blocks for op in it.reads()]
    answers = w.host.script(w.program, ("--data", dir), ops, PATIENCE_S)
    try:
        failure = compare(blocks, answers, "it")
    except Violation as violation:
        failure = str(violation)
    if failure:
        raise Violation(f"{source} lacks a block", failure)


def is_served(w: World, identity: Identity, server: Server) -> bool:
    config = identity.dir / "visit.toml"
    shutil.copy(identity.dir / "client.toml", config)
    shutil.copy(w.cluster.dir / "ca.pem", identity.dir / "ca.pem")
    set_key(config, "cluster", w.cluster.name)
    set_key(config, "servers", [server.address])
    set_key(config, "prefer", server.address)
    set_key(config, "retry_ms", 200)
    return w.host.run(w.program, "tip", "--cluster", config, seconds=10, quiet=True).ok


def check_strangers(w: World, servers: list[Server]) -> None:
    for identity in w.model.identities:
        for server in servers:
            if not identity.is_welcome and is_served(w, identity, server):
                raise Violation("serves a stranger", f"{server} serves {identity}")


def check_mirror(w: World, mirror: Server) -> None:
    """It gives true answers, and takes a state on trust only when its owner has emptied it."""
    client = mirror.dir.parent / "client.toml"
    tip, *_ = w.cluster.ask([{"op": "tip"}], 5, client)
    blocks = [it for it in w.model.chain if it.number == tip.get("block")]
    ops = [op for it in blocks for op in it.reads()]
    compare(blocks, w.cluster.ask(ops, 5, client), mirror)
    status = w.cluster.status(client)["servers"].get(mirror.id, {})
    has_copied = status.get("counters", {}).get("copied_bytes")
    could_prove = any(it.is_archive for it in w.cluster.servers)
    is_restarted = mirror.process is not mirror.first_process
    if mirror.first_process and is_restarted and has_copied and not could_prove:
        raise Violation("mirror trusts again", f"{mirror} has copied a state that nothing proves")
    mirror.first_process = mirror.first_process or mirror.process


def check_step(w: World) -> None:
    """What holds at every moment, whatever is down."""
    if not w.is_upgraded:
        return w.note_histories()
    for it in w.cluster.members:
        if it.process and not it.is_up and it.disk is Disk.SOUND and not it.is_retiring:
            raise Violation("exits", f"{it}: {it.last_words()}")
    if w.in_doubt is None:
        old = [it for it in w.model.chain if it.number in w.model.kept]
        read(w, [w.model.tip, *old[:1], *old[1:][-1:]], 3)
    check_strangers(w, [it for it in w.cluster.having("voter", "follower") if it.is_up][-1:])
    for mirror in w.cluster.having("mirror"):
        if mirror.disk is not Disk.HIDDEN and mirror.is_ready():
            check_mirror(w, mirror)
    w.note_histories()


def witness(w: World, block: Block) -> bytes | None:
    file = w.host.new_path("witness")
    words = ("witness", "get", "--block", block.number, "--to", file)
    done = w.host.run(w.program, *words, "--cluster", w.cluster.client, seconds=10, quiet=True)
    return file.read_bytes() if done.ok else None


def has_witness(w: World, block: Block) -> bool:
    return witness(w, block) == block.witness


def check_everything(w: World) -> None:
    """What holds once every server runs, with its volume."""
    blocks = w.model.blocks(w.model.owed)
    if not until(lambda: read(w, blocks, 20) is None, PATIENCE_S):
        raise Violation("lost a block", str(read(w, blocks, 20)))
    for block in w.model.witnessed():
        if not until(partial(has_witness, w, block), PATIENCE_S / 2):
            raise Violation("lost a witness", f"that of block {block.number}")
    if not until(w.cluster.has_all_copies, PATIENCE_S):
        raise Violation("copies stay short", str(w.cluster.status().get("extents")))
    check_strangers(w, w.cluster.having("voter", "follower"))
    voter = w.cluster.having("voter")[0]
    for identity in [it for it in w.model.identities if it.is_welcome]:
        if not until(partial(is_served, w, identity, voter), PATIENCE_S / 2):
            raise Violation("refuses a client", f"{voter} does not serve {identity}")


def fingerprint(dirs: list[Path]) -> dict[Path, str]:
    files = [it for dir in dirs for it in dir.rglob("*") if it.is_file()]
    return {it: hashlib.sha256(it.read_bytes()).hexdigest() for it in files}


def membership(w: World) -> str:
    """All of `status` that an operator's command can change."""
    status = w.cluster.led_status()
    up = {it.id for it in w.cluster.members if it.is_well}
    servers = {
        id: [it.get("voter"), bool(it.get("retiring")), id in up and bool(it.get("draining"))]
        for id, it in status["servers"].items()
        if id in {it.id for it in w.cluster.members if it.is_well or it.role == "voter"}
    }
    revoked = status["servers"].get(status["leader"], {}).get("revoked")
    return json.dumps([servers, revoked, status.get("settings")], sort_keys=True)
