"""Changes of the cluster's shape: new servers, drains, removals and the upgrade."""

import time

from checks import membership
from cluster import Disk, Server, set_key
from dice import Dice, Skip
from host import TIMED_OUT, Done, Stuck, until
from model import Violation
from traffic import new_identity, unpin
from world import GRACE_S, PATIENCE_S, World

MOST_SERVERS = 9


def admin(w: World, dice: Dice, *words: object) -> Done:
    """Runs an admin's command, which may be killed and repeated. A refusal changes nothing."""
    if w.is_upgraded and dice.chance("killed", 15):
        w.cluster.command("admin", *words, seconds=dice.scale("ms", 500) / 1000)
        return w.cluster.command("admin", *words)
    before = membership(w)
    done = w.cluster.command("admin", *words)
    is_refusal = done.code == 1 and "unavailable" not in done.err and "unknown" not in done.err
    if w.is_upgraded and is_refusal and not until(lambda: membership(w) == before, 5):
        raise Violation("a refusal changes", f"{done}\nfrom {before}\nto {membership(w)}")
    if done.code not in (0, 1, TIMED_OUT) and w.is_upgraded:
        raise Violation("crash", f"`admin {words[0]}` gave {done}")
    return done


def join(w: World, dice: Dice, role: str, *options: object) -> Server:
    if len(w.cluster.servers) >= MOST_SERVERS:
        raise Skip
    server = w.focus = w.cluster.issue(role, *options)
    w.boot(dice, [server])
    return server


def add_follower(w: World, dice: Dice) -> None:
    join(w, dice, "follower")


def add_archive(w: World, dice: Dice) -> None:
    join(w, dice, "follower", "--archive")


def add_holder(w: World, dice: Dice) -> None:
    if not w.cluster.having("holder"):
        raise Skip
    join(w, dice, "holder", "--holder", "--zone", dice.between("zone", 1, 3))


def add_mirror(w: World, dice: Dice) -> None:
    if w.cluster.having("mirror"):
        raise Skip
    address, dir = w.host.new_address(), w.host.new_path("mirror")
    client = new_identity(w, "mirror").dir / "client.toml"
    w.host.must(w.cluster.program, "mirror", address, "--of", client, "--dir", dir)
    w.focus = w.cluster.install(dir, "mirror", address)
    w.boot(dice, [w.focus])


def drain(w: World, dice: Dice) -> None:
    """A drain that is not forced leaves a majority of the voters, and of the copies."""
    first = w.choose(dice, [it for it in w.cluster.members if it.is_up])
    for server in [first, *w.peers(first)][: dice.pick("how many", [1, 3])]:
        is_forced = dice.sub(server).chance("force", 40)
        words = ("drain", server.id, "--no-wait", *["--force"] * is_forced)
        if not server.is_up or not admin(w, dice.sub(server), *words).ok:
            continue
        server.is_drained = True
        peers = w.peers(server)
        left = [it for it in peers if it.is_up and not it.is_drained]
        has_majority = 2 * len(left) > len(peers) + 1
        # With more holders than copies, only the cluster knows who has which extent.
        is_known = server.role == "voter" or (server.role == "holder" and len(peers) == 2)
        if is_known and not is_forced and not has_majority:
            raise Violation("drains a majority", f"{server} may go, and {len(left)} stay")
    for server in [it for it in w.cluster.members if it.is_drained and not w.may_stop(it)]:
        server.is_drained = not w.cluster.command("admin", "undrain", server.id).ok


def losses(w: World, dice: Dice, server: Server) -> list[str]:
    """Now and then the operator gives up a server's history."""
    if not dice.chance("drop history", 20):
        return []
    others = [it for it in w.cluster.servers if it is not server and it.disk is not Disk.DAMAGED]
    w.model.risk_all_but(it.history for it in others)
    w.model.kept &= w.model.owed
    return ["--drop-history"]


def learn_members(w: World, done: Done, leaver: Server | None, joiner: Server | None) -> None:
    """Follows a change that may have been cut short. A server that has left is destroyed."""
    if not done.ok:
        time.sleep(1)
    listed = w.cluster.led_status()["servers"]
    if joiner and (done.ok or listed.get(joiner.id, {}).get("voter")):
        joiner.role = "voter"
    if leaver and done.ok:
        w.host.say(f"destroy {leaver}")
        leaver.stop()
        leaver.wipe()
        w.cluster.servers.remove(leaver)
        w.former.append(leaver)
    elif leaver and leaver.id not in listed:
        # No command has said that its machine may go, and nothing can ask for that any more.
        leaver.stop()
        w.cluster.servers.remove(leaver)
    elif leaver:
        leaver.is_retiring = bool(listed[leaver.id].get("retiring"))
    w.cluster.list_voters()


def remove(w: World, dice: Dice) -> None:
    voters = w.cluster.having("voter")
    spared = [it for it in voters if len(voters) < 3 or not w.may_stop(it)]
    server = w.choose(dice, [it for it in w.cluster.members if it not in spared])
    done = admin(w, dice, "remove", server.id, "--yes", *losses(w, dice, server))
    learn_members(w, done, server, None)


def promote(w: World, dice: Dice) -> None:
    """A new server or a follower becomes a voter, beside the others or in the place of one."""
    voters = w.cluster.having("voter")
    followers = [it for it in w.cluster.having("follower") if it.is_well]
    old = None
    if dice.chance("replace", 60) and w.is_upgraded:
        old = dice.pick("old", [it for it in voters if not it.is_well] or voters)
    elif len(voters) not in (1, 3):
        raise Skip
    else:
        w.need_all_voters()
    if followers and dice.chance("follower", 70):
        new = w.choose(dice, followers)
        new.stop(gently=True)
        new.was_promoted = True
        for key in ("archive", "takes_clients"):
            set_key(new.config, key, None)
        new.config.write_text(new.config.read_text().replace('"follower"', '"voter"'))
    elif len(w.cluster.servers) < MOST_SERVERS:
        new = w.cluster.issue("follower", "--voter")
    else:
        raise Skip
    w.cluster.start(new)
    until(lambda: w.cluster.status()["servers"].get(new.id, {}).get("reachable"), 3)
    words: tuple[object, ...] = ("add-voter", new.id, new.address)
    if old:
        words = ("replace-voter", old.id, new.id, new.address, "--yes", *losses(w, dice, old))
    done = admin(w, dice, *words)
    if not done.ok:
        unpin(w)
        done = w.cluster.command("admin", *words)
    learn_members(w, done, old, new)
    if new.role != "voter":
        new.stop()
        own = f'address = "{new.address}"\nrole = '
        new.config.write_text(new.config.read_text().replace(f'{own}"voter"', f'{own}"follower"'))
        w.cluster.start(new)
    w.await_ready([new])


def come_back(w: World, dice: Dice) -> None:
    """A former server's machine is pointed at the cluster, with its old certificate."""
    old = dice.pick("former", w.former)
    dir, address = w.host.new_path("former"), w.host.new_address()
    (dir / "node-90").mkdir(parents=True)
    listed = [(it.id, it.address, "voter") for it in w.cluster.having("voter")]
    id = 90 if old.id in [it.id for it in w.cluster.servers] else old.id
    text = f'cluster = "{w.cluster.name}"\nid = {id}\n'
    for member in [*listed, (id, address, "follower")]:
        text += '[[members]]\nid = {}\naddress = "{}"\nrole = "{}"\n'.format(*member)
    own = old.dir / f"node-{old.id}"
    text += f'[tls]\nca = "{w.cluster.dir}/ca.pem"\ncert = "{own}.pem"\nkey = "{own}.key"\n'
    (dir / "node-90" / "server.toml").write_text(text)
    visitor = w.cluster.install(dir, "follower", address)
    w.cluster.servers.remove(visitor)
    w.cluster.start(visitor)
    until(lambda: not visitor.is_up or visitor.is_ready(), GRACE_S)
    if visitor.is_ready():
        raise Violation("admits a former server", f"{old} of {old.dir.parent}")
    visitor.stop()
    w.host.say(f"it is kept out: {visitor.last_words()}")


def upgrade(w: World, dice: Dice) -> None:
    """Stops all servers, and starts them with the program under test."""
    unpin(w)
    if not until(w.cluster.has_all_copies, PATIENCE_S):
        raise Stuck("the earlier release does not complete its copies")
    for server in w.cluster.servers:
        server.stop(gently=True)
    release = w.host.must(w.cluster.program, "--version").out.split()[1]
    needs_command = release < "0.2"
    w.cluster.program = w.program
    for server in w.cluster.members if needs_command or dice.chance("command", 30) else []:
        done = w.offline(dice.sub(server), "upgrade", "--config", server.config)
        if not done.ok:
            raise Violation("does not upgrade", f"{server}: {done}")
    # The changelog's step for a plain follower that 0.3.0 or earlier made a voter.
    for voter in w.cluster.having("voter"):
        if release < "0.4" and voter.was_promoted and not voter.is_archive:
            w.host.must(w.program, "adopt", "--data", voter.data, "--no-history")
    # The changelog's step for a client's config of 0.3.0 or earlier.
    client = w.cluster.client.read_text()
    if "\ncluster = " not in f"\n{client}":
        lines = w.cluster.members[0].config.read_text().splitlines(keepends=True)
        name = next(it for it in lines if it.startswith("cluster = "))
        w.cluster.client.write_text(name + client)
    w.boot_all(dice)
