"""Backups, and new clusters that are founded on a backup, on survivors or on an export."""

import shutil
from pathlib import Path

from checks import check_store, fingerprint, learn_tip
from cluster import Cluster, Disk, Server
from dice import Dice, Skip
from host import until
from model import Block, Model, Violation
from traffic import commit_blocks, unpin
from world import PATIENCE_S, Backup, World


def need_known_tip(w: World) -> None:
    if w.in_doubt:
        raise Skip


def take_backup(w: World, dice: Dice) -> Backup | None:
    """A backup that succeeds restores, with every block that it was not allowed to lack."""
    need_known_tip(w)
    backup = Backup(w.host.new_path("backup"), w.model.snapshot())
    words: list[object] = ["backup", "--to", backup.dir, "--cluster", w.cluster.client]
    if not w.is_upgraded:
        backup.model.kept = set()
    elif dice.chance("allow", 15):
        words += ["--allow-missing-history", "--allow-missing-witnesses"]
        backup.model.kept = set()
    seconds = PATIENCE_S if all(it.is_well for it in w.cluster.members) else 15
    if not w.offline(dice, *words, into=backup.dir, seconds=seconds).ok:
        return None
    w.backups.append(backup)
    if w.is_upgraded:
        check_store(w, gather(w, dice, backup), backup.model, "a backup")
    return backup


def gather(w: World, dice: Dice, backup: Backup) -> Path:
    store = w.host.new_path("store")
    if not restore_from(w, dice, [backup.dir], store, "--data", store):
        raise Violation("a backup does not restore", str(backup))
    return store


def follow(w: World, dice: Dice) -> None:
    """A followed backup is killed while blocks come. It restores at some block since its copy."""
    need_known_tip(w)
    backup, first = Backup(w.host.new_path("backup"), w.model.snapshot()), len(w.model.chain)
    words = ("backup", "--to", backup.dir, "--follow", "--cluster", w.cluster.client)
    with open(log := w.host.new_path("follow"), "w") as output:
        child = w.host.spawn([w.program, *words], output=output)
    until(lambda: "verified" in log.read_text() or child.poll() is not None, 15)
    has_copied = "verified" in log.read_text() and commit_blocks(w, dice, 7)
    child.kill()
    child.wait()
    w.host.say(f"{backup} was followed: {log.read_text()[-700:]}")
    if has_copied:
        store = gather(w, dice, backup)
        [tip] = w.host.script(w.program, ("--data", store), [{"op": "tip"}], PATIENCE_S)
        backup.model.chain += w.model.chain[first : tip.get("height", 0) + 1]
        check_store(w, store, backup.model, "a followed backup")
        w.backups.append(backup)


def backup(w: World, dice: Dice) -> None:
    take_backup(w, dice)


def restore_from(w: World, dice: Dice, sources: list[Path], into: Path, *target: object) -> bool:
    """A restore changes none of its sources, whether it succeeds or not."""
    before = fingerprint(sources)
    done = w.offline(dice, "restore", "--from", *sources, *target, into=into)
    if changed := before.items() ^ fingerprint(sources).items():
        raise Violation("a restore changes its source", str(min(changed)[0]))
    return done.ok


def survivors(w: World, dice: Dice) -> tuple[list[Server], Model]:
    """Some of the servers, among them every holder and a voter that has the tip."""
    need_known_tip(w)
    w.need_all_voters()
    voter = dice.pick("voter", w.cluster.having("voter"))

    def has_tip() -> bool:
        return bool(w.cluster.status()["servers"][voter.id].get("tip") == w.model.tip.number)

    if not until(has_tip, 10):
        raise Skip
    chosen = [
        it
        for it in w.cluster.members
        if it.data.exists() and (it is voter or it.role == "holder" or dice.chance(it, 75))
    ]
    model = w.model.snapshot()
    model.kept &= set().union(*(it.history for it in chosen if it.disk is Disk.SOUND))
    # Success claims a damaged archive's blocks too, unless too little of it is left to tell.
    for it in chosen:
        if it.disk is Disk.DAMAGED and (it.data / "archive").exists():
            model.kept |= it.history & w.model.kept
    return chosen, model


def found(w: World, dice: Dice, server: Server) -> bool:
    """A file may not have reached the hosts. If that is noticed, the operator copies it."""
    files = [it.name for it in server.dir.glob("*.toml") if it != server.config]
    if files and dice.chance("forgotten", 40):
        file = server.dir / dice.pick("file", files)
        w.host.say(f"forget to copy {file}")
        aside = file.rename(w.host.new_path("aside"))
        if w.host.run(w.program, "found", "--config", server.config).ok:
            server.knows_its_fellows = False
            return True
        aside.rename(file)
    done = w.offline(dice.sub(server), "found", "--config", server.config)
    return done.ok or (done.has_met_fault and "belongs to a server already" in done.err)


def set_up(w: World, dice: Dice, sources: list[Path], server: Server, *options: str) -> bool:
    target = ("--config", server.config, *options)
    is_restored = restore_from(w, dice.sub(server), sources, server.data, *target)
    return is_restored and found(w, dice, server)


def new_cluster(w: World, dice: Dice, is_spread: bool, has_history: bool) -> Cluster:
    new = Cluster(w.host, w.program)
    counts = {"voter": dice.weighted("voters", {1: 2, 3: 1}), "holder": 3 * is_spread}
    options = ["--keep-authority", w.cluster.dir, "--offline"] * dice.chance("authority", 65)
    new.init(counts, *options)
    if has_history:
        archive = w.focus = new.issue("follower", "--archive", "--offline")
        shutil.copy(new.servers[0].dir / "genesis.toml", archive.dir)
    return new


def move_to(w: World, dice: Dice, new: Cluster, model: Model) -> None:
    """The new cluster owes what its sources had."""
    is_kept = (new.dir / "ca.pem").read_text() == (w.cluster.dir / "ca.pem").read_text()
    for identity in model.identities:
        identity.is_welcome &= is_kept
    archives = [it for it in new.servers if it.is_archive]
    if not archives or not all(it.knows_its_fellows for it in new.servers):
        model.kept = set()
    model.owed, model.oldest = set(model.kept), len(model.chain) - 1
    for archive in archives:
        archive.history = set(model.kept)
    w.former += w.cluster.members
    w.cluster, w.model, w.backups = new, model, []
    w.boot_all(dice)
    if "block" in (tip := new.ask([{"op": "tip"}], 15)[0]):
        learn_tip(w, tip["block"])


def lose_cluster(w: World) -> None:
    unpin(w)
    w.host.say("the cluster is lost")
    for server in w.cluster.servers:
        server.stop()


def carry_on(w: World, dice: Dice) -> None:
    """The restore was refused, so the old cluster must be as it was."""
    w.boot(dice.sub("again"), list(w.cluster.servers))


def restore(w: World, dice: Dice) -> None:
    w.need_all_voters()
    holders: list[Server] = []
    options: list[str] = []
    if dice.chance("survivors", 50):
        chosen, model = survivors(w, dice)
        sources = [it.data for it in chosen]
        holders = [it for it in chosen if it.role == "holder"]
        is_sound = all(it.disk is Disk.SOUND for it in chosen) and w.cluster.has_all_copies()
        # An operator who leaves an archive out has to say so. The others' blocks are still owed.
        if is_sound and any(it.is_archive and it not in chosen for it in w.cluster.members):
            options = ["--allow-missing-history"]
    else:
        source = dice.pick("backup", w.backups) if w.backups else take_backup(w, dice)
        if not source:
            raise Skip
        sources, model, is_sound = [source.dir], source.model.snapshot(), True
    lose_cluster(w)
    is_spread = dice.chance("spread", 60 if holders else 25)
    new = new_cluster(w, dice, is_spread, bool(model.kept) and dice.chance("archive", 85))
    for server in new.servers:
        if not set_up(w, dice, sources, server, *options):
            if is_sound and len(sources) == 1:
                raise Violation("a sound source does not restore", f"onto {server}")
            return carry_on(w, dice)
    move_to(w, dice, new, model)


def restore_keeping_holders(w: World, dice: Dice) -> None:
    """One voter survives, and the holders' data stays on their machines."""
    holders = sorted(w.cluster.having("holder"), key=lambda it: it.zone)
    if [it.zone for it in holders] != ["1", "2", "3"] or not all(it.is_well for it in holders):
        raise Skip
    chosen, model = survivors(w, dice)
    source = [it for it in chosen if it.role == "voter" and not it.is_archive]
    if not source or not w.cluster.has_all_copies():
        raise Skip
    lose_cluster(w)
    new = new_cluster(w, dice, is_spread=True, has_history=False)
    for old, server in zip(holders, new.having("holder"), strict=True):
        old.data.rename(server.data)
    for server in new.servers:
        if not set_up(w, dice, [it.data for it in source], server):
            raise Violation("a sound source does not restore", f"onto {server}")
    move_to(w, dice, new, model)


def export(w: World, dice: Dice) -> None:
    """A new cluster begins with the leaves of the tip, as its block 0."""
    need_known_tip(w)
    w.need_all_voters()
    leaves = w.host.new_path("export")
    if not w.offline(dice, "export", "--to", leaves, "--cluster", w.cluster.client, into=leaves).ok:
        return
    lose_cluster(w)
    new = new_cluster(w, dice, is_spread=False, has_history=False)
    window = ("--history-blocks", w.model.window)
    for server in new.servers:
        words = ("import", "--from", leaves, "--data", server.data, *window)
        if not w.offline(dice.sub(server), *words, into=server.data).ok:
            raise Violation("an export does not import", str(leaves))
        if not found(w, dice, server):
            return carry_on(w, dice)
    model = w.model.snapshot()
    model.chain = [Block(0, model.tip.questions, model.tip.answers)]
    move_to(w, dice, new, model)
