"""What befalls machines and their disks, and how the manual says to mend it."""

import shutil
from pathlib import Path

from cluster import Disk, Server
from dice import Dice, Skip
from host import until
from model import Violation
from world import PATIENCE_S, World


def stop(w: World, dice: Dice) -> None:
    server = w.choose(dice, [it for it in w.cluster.servers if it.is_up and w.may_stop(it)])
    w.host.say(f"stop {server}")
    server.stop(gently=dice.chance("gently", 50))


def restart(w: World, dice: Dice) -> None:
    server = w.choose(dice, [it for it in w.cluster.servers if w.may_stop(it)])
    server.stop(gently=dice.chance("gently", 50))
    w.boot(dice, [server])


def power_cut(w: World, dice: Dice) -> None:
    if any(it.disk is not Disk.SOUND for it in w.cluster.having("voter")):
        raise Skip
    for server in w.cluster.servers:
        server.stop()
    w.boot_all(dice)


def victim(w: World, dice: Dice) -> Server:
    """Stops a server whose disk may fail."""
    mounted = [it for it in w.cluster.servers if it.disk is not Disk.HIDDEN]
    server = w.choose(dice, [it for it in mounted if w.may_lose_data(it)])
    server.stop(gently=dice.chance("gently", 50))
    return server


def hide_volume(w: World, dice: Dice) -> None:
    server = victim(w, dice)
    if server.disk is Disk.SOUND:
        server.hide()
    w.boot(dice, [server])


def some_entry(dice: Dice, dir: Path) -> Path:
    """Goes by place, since names may be random. A shallow entry is likelier than a deep one."""
    entries = sorted(dir.iterdir())
    # An empty file is one of many markers, which would otherwise take most of the draws.
    entries += [it for it in entries if it.is_dir() or it.lstat().st_size] * 2
    if not entries:
        raise Skip
    entry = entries[dice.between("entry", 0, len(entries) - 1)]
    is_open = entry.is_dir() and not entry.is_symlink() and any(entry.iterdir())
    return some_entry(dice.sub("in"), entry) if is_open and dice.chance("in", 70) else entry


def delete(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink()


def lose_file(w: World, dice: Dice) -> None:
    server = victim(w, dice)
    entry = some_entry(dice, server.volume)
    w.host.say(f"delete {entry}")
    delete(entry)
    w.note_loss(server)
    if entry == server.data:
        server.first_process = None
    if dice.chance("start", 80):
        w.boot(dice, [server])


def empty(w: World, server: Server) -> None:
    w.host.say(f"{server} gets a new disk")
    server.stop()
    server.wipe()
    w.note_loss(server)
    server.history, server.first_process = set(), None


def replace_disk(w: World, dice: Dice, server: Server) -> bool:
    """Takes the server's word for when it has caught up."""
    empty(w, server)
    w.boot(dice, [server])
    if until(server.is_ready, 10) and not server.is_archive:
        server.disk = Disk.SOUND
    return server.disk is Disk.SOUND


def new_disk(w: World, dice: Dice) -> None:
    replace_disk(w, dice, victim(w, dice))


def roll(w: World, dice: Dice) -> None:
    """Restarts all servers of a role, perhaps with new disks, each once the last is ready."""
    role = w.choose(dice, [it for it in w.cluster.members if w.may_lose_data(it)]).role
    servers = w.cluster.having(role)
    if not all(it.is_well for it in servers):
        raise Skip
    for server in servers:
        if not dice.chance("new disks", 60):
            server.stop(gently=True)
            w.boot(dice.sub(server), [server])
        elif not replace_disk(w, dice.sub(server), server):
            return


def bring_back(w: World, server: Server) -> None:
    if server.disk is Disk.HIDDEN:
        w.host.say(f"mount the volume of {server}")
        server.stop()
        server.mount()
        server.disk = Disk.SOUND
        # What it fetched under the mount point is gone.
        if server.is_archive:
            w.count_sound_histories()
    if server.is_drained and server.is_up:
        server.is_drained = not w.cluster.command("admin", "undrain", server.id).ok
    if server.is_retiring:
        server.is_retiring = not w.cluster.command("admin", "remove", server.id, "--cancel").ok
    if not server.is_up:
        server.stop()
        w.cluster.start(server)


def mend_all(w: World, servers: list[Server]) -> None:
    """A damaged server that does not serve gets a new data directory, and then a new disk."""
    for server in servers:
        bring_back(w, server)
    w.await_ready(servers)
    for server in servers:
        if server.disk is Disk.DAMAGED and not server.is_ready() and server.data.exists():
            w.host.say(f"move aside the data of {server}: {server.last_words()}")
            server.stop()
            delete(server.data)
            w.note_loss(server)
            server.first_process = None
            w.cluster.start(server)
            w.await_ready([server])
        if not server.is_up and (server.disk is Disk.DAMAGED or server.role == "mirror"):
            empty(w, server)
            w.cluster.start(server)


def mend(w: World, dice: Dice) -> None:
    server = w.choose(dice, [it for it in w.cluster.servers if not it.is_well])
    mend_all(w, [server])
    if server.role == "holder":
        until(w.cluster.has_all_copies, 10)


def verify(w: World, dice: Dice) -> None:
    """`verify` passes a sound directory, and fails it with any bit flipped."""
    server = None
    if w.backups and dice.chance("backup", 40):
        dir = dice.pick("backup", w.backups).dir
        words: tuple[object, ...] = ("verify", "--data", dir)
    else:
        server = w.choose(dice, [it for it in w.cluster.members if it.is_well and w.may_stop(it)])
        server.stop(gently=True)
        dir, words = server.volume, ("verify", "--config", server.config)
    if w.offline(dice, *words).ok:
        # Zeros may be room that nothing uses yet.
        files = sorted(it for it in dir.rglob("*") if it.is_file() and any(it.read_bytes()))
        for flip in range(8 if files else 0):
            file = files[dice.between(("file", flip), 0, len(files) - 1)]
            sound = file.read_bytes()
            places = [at for at, byte in enumerate(sound) if byte]
            at = places[dice.between(("byte", flip), 0, len(places) - 1)]
            file.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
            if w.host.run(w.program, *words, quiet=True).ok:
                raise Violation("verify passes a flip", f"byte {at} of {len(sound)} in {file}")
            file.write_bytes(sound)
    elif not server:
        raise Violation("verify fails a backup", str(dir))
    if server:
        w.boot(dice, [server])


def mend_everything(w: World) -> None:
    mend_all(w, w.cluster.servers)
    for server in w.cluster.servers:
        if not until(server.is_ready, PATIENCE_S):
            raise Violation("does not recover", f"{server}: {server.last_words()}")
