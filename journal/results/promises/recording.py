"""One run: it starts a cluster and its clients, and plays the faults."""

import fnmatch
import hashlib
import json
import random
import shutil
import time
from collections import Counter
from contextlib import closing, suppress

from changes import DOUBLES, Changes
from cluster import Cluster
from common import (
    ARCHIVES,
    HEIGHTS,
    HOLDERS,
    LAYOUTS,
    LEAPS,
    LONG,
    MEMORY,
    MP,
    RECOVERY_S,
    SHORT,
    SLOTS,
    VOTER_RANGE,
    back,
    now,
    serial,
    spawn,
)
from faults import Faults
from hashing import use_hash
from wire import Chains, Wire, fields, last

from clients import Load, Session, read_export, run_client


def cards_for(layout, wanted, mixed):
    if layout.startswith("change-double"):
        return [
            card
            for card in DOUBLES
            if not wanted or any(fnmatch.fnmatchcase(card, pattern) for pattern in wanted)
        ]
    if layout in VOTER_RANGE:
        return [
            card
            for card in Changes.DECK
            if not wanted or any(fnmatch.fnmatchcase(card, pattern) for pattern in wanted)
        ]
    kinds = (
        Faults.KINDS
        + Faults.OF_HOLDERS * 2 * (layout in HOLDERS or layout == "grow")
        + Faults.OF_MIRRORS * 2 * ("mirror" in layout)
    )
    kinds += (
        Faults.OF_LINKS
        + Faults.OF_STOPS
        + Faults.OF_SLOTS * 4 * (layout in SLOTS)
        + Faults.OF_VERSIONS * 4 * mixed
    )
    return [kind for kind in wanted or kinds if kind in kinds]


def record(folder, layout, args):
    voters, followers, options = LAYOUTS[layout]
    rng, LEAPS[:] = random.Random(f"{args.seed}/{layout}"), [0] * len(LEAPS)
    roles = {
        "doomed": "admin",
        "setter": "admin",
        "builder": "committer",
        "rewinder": "admin",
        "sequencer": "committer",
        "heir": "committer",
        "proposer": "proposer",
        "teller": "committer",
    }
    kinds = {
        f"{kind}{n}": kind
        for kind, count in dict(
            builder=2,
            validator=1,
            rewinder=1,
            reader=min(4, voters + followers),
            pinner=1,
            sequencer=1,
            heir=1,
            reviewer=1,
            historian=1,
            prober=2,
            repeater=1,
            follower=1,
            watcher=1,
            proposer=1,
            teller=1,
        ).items()
        for n in range(1, count + 1)
    }
    kinds.update(
        {
            f"py-{kind}": kind
            for kind in "builder sequencer heir pinner wallet doomed setter".split()
        }
    )
    homes = {name: int(name[6:]) for name, kind in kinds.items() if kind == "reader"}
    homes.update(
        builder1=1,
        builder2=2,
        builder3=voters + followers,
        pinner1=voters + followers,
        validator1=1,
        rewinder1=3,
        sequencer1=2,
        heir1=voters + 1,
        historian1=1,
    )
    if layout in SLOTS:  # The last fork server is the first builder's own.
        roles.update(slotter="sequencer", closer_of_slots="committer")
        kinds = {
            "slotter1": "slotter",
            "slotter2": "slotter",
            "closer1": "closer_of_slots",
            "reader1": "reader",
            "pinner1": "pinner",
            "follower1": "follower",
        }
        homes = {
            "slotter1": voters + followers,
            "slotter2": 2,
            "closer1": 3,
            "reader1": 1,
            "pinner1": 1,
            "py-validator": voters + followers - 1,
            "py-wallet": 1,
            "historian1": 1,
            "follower1": 1,
        }
        validators = {
            f"validator{i}": i
            for i in ([1] if layout == "large" else range(1, voters + followers - 1))
        }
        kinds.update(dict.fromkeys([*validators, "py-validator"], "repeater_of_slots"))
        kinds.update(
            {}
            if layout == "large"
            else {"py-wallet": "wallet", "historian1": "historian", "prober1": "prober"}
        )
        homes.update(validators)
    changing = layout in VOTER_RANGE
    spares = min(80, int(args.seconds / (2 if "double" in layout else 3)) + 4) * changing or int(
        args.seconds / 10 + 4
    ) * (layout in HOLDERS or layout == "grow")
    if "mirror" in layout:
        kinds.update(
            {
                f"m-{kind}": kind
                for kind in "reader validator pinner historian reviewer follower watcher".split()
            },
            **{"m-py-wallet": "wallet"},
        )
    if layout == "slots-mirror":
        kinds["m-validator"] = "repeater_of_slots"
    if changing:  # Those that join get clients of their own too.
        kinds.update({f"reader{voters + followers + n}": "reader" for n in (1, 2)})
        homes.update(
            {f"reader{voters + followers + n}": voters + followers + n for n in (1, 2)},
            validator2=voters + followers + 1,
        )
    configs = {"settings": "", **(LONG if args.seed % 2 else SHORT)}
    configs["settings"] += f"\nstop_timeout_ms = {args.stop_timeout_ms}"
    if layout == "large":
        configs["limits"] = configs["limits"].replace(MEMORY, f"memory_bytes = {6 << 30}")
    use_hash(args.hash)
    c = Cluster(
        folder,
        voters,
        followers,
        [*options, "--hash", args.hash],
        [*kinds, "remote", "acme"],
        args.history_blocks,
        spares=spares,
        holders=HOLDERS.get(layout, 0),
        archives=ARCHIVES.get(layout, ()),
        **configs,
    )
    c.homes, c.has_large_blocks = homes, layout == "large"
    c.large_blocks, c.large_after = (
        MP.RawValue("i", 2 * c.has_large_blocks),
        MP.RawValue("d", now()),
    )
    c.most_load = args.most_load
    c.programs += [args.next_program] * bool(args.next_program)
    if layout in SLOTS and c.holders:  # The holders' replies come one by one.
        c.delays = {(h, i): 0.001 * (1 + h % 4) for h in c.holders for i in c.forkers()}
        c.network("delay", c.delays)
        c.unsound = (2, 3)  # The state grows so fast that some extent is always on the move.
    run = {
        "hash": args.hash,
        "stop_timeout": args.stop_timeout_ms / 1000,
        "layout": layout,
        "seed": args.seed,
        "history": args.history_blocks,
        "faults": [],
        "problems": [],
        "headers": [],
        "exports": [],
        "folded": {},
        "archives": c.archives,
        "lease": 60 if args.seed % 2 else 5,
        "pin": 15 if args.seed % 2 else 4,
        "clock": time.time() - now(),
    }
    clients, stop, chains, cards = (
        [],
        MP.Event(),
        Chains(c, run),
        cards_for(layout, args.faults, bool(args.next_program)),
    )
    try:
        c.start(*c.ids)
        if c.await_ready():
            raise RuntimeError("the cluster did not start")
        if c.holders:
            with closing(Wire(c, c.leader())) as wire:
                settings = {
                    last(x[1]).decode(): last(x[2]).decode()
                    for x in map(fields, wire.ask("Overview", [b""])[0][3])
                }
            if settings.get("copies") != str(c.copies):
                run["problems"].append(
                    [
                        "copies",
                        f"{voters} voters should get {c.copies} copies, and the settings "
                        f"are {settings}",
                    ]
                )
        c.tool(
            "export", "--cluster", c.dir / "client.toml", "--to", folder / "genesis", "--block", 0
        )
        genesis = read_export(folder / "genesis")
        configs = {
            name: c.client_config(name, roles.get(kind, "reader"), homes.get(name))
            for name, kind in kinds.items()
        }
        if "mirror" in layout:
            c.start_mirror(), c.await_ready()
            for name in (name for name in kinds if name.startswith("m-")):
                c.tool(
                    "issue",
                    "client",
                    name,
                    "--role",
                    "reader",
                    "--dir",
                    folder / "mirror",
                    "--offline",
                )
                configs[name] = folder / "mirror" / "clients" / name / "client.toml"
        clients = [
            spawn(
                run_client,
                folder,
                configs[name],
                name,
                kind,
                args.seed,
                genesis,
                stop,
                args.history_blocks,
                c,
            )
            for name, kind in kinds.items()
        ]
        faults = Changes(c, rng, homes, run, chains) if changing else Faults(c, rng, homes)
        run.update(losts=faults.losts, removals=faults.removals, stops=faults.stops)
        deck, deadline = ["grow"] * (layout == "grow"), now() + args.seconds
        time.sleep(2)
        began = now()
        for i in c.ids:
            faults.snapshot(i)
        run["faults"].append({"kind": "snapshots", "began": began, "ended": now(), "ready": now()})
        while now() < deadline and not run["problems"] and not faults.problems:
            time.sleep(2)
            deck = deck or rng.sample(cards, len(cards))
            if len(c.programs) > 1 and not changing and now() > deadline - args.seconds / 2:
                deck.append("finish_upgrade")
            fault = faults.play(deck.pop())
            if not run["problems"] and (left := c.await_ready()):
                status = c.tool("status", "--cluster", c.dir / "client.toml", must=False).stdout
                run["problems"].append(
                    [
                        "recovery",
                        f"servers {left} are not ready {RECOVERY_S} s after {fault}\n{status}",
                    ]
                )
            run["faults"].append({**fault, "ready": now()})
        time.sleep(2)
        run["problems"] += faults.problems
        stop.set()
        run["stopped"] = now()
        for name, client in zip(kinds, clients, strict=False):
            client.join(max(0, run["stopped"] + RECOVERY_S - now()))
            if client.exitcode != 0:
                run["problems"].append(
                    ["recovery", f"client {name} did not finish: {client.exitcode}"]
                )
                client.kill()
        chains.read(c.ids, "at the end", final=True)
        for i in (
            c.forkers()
        ):  # Each server alone: the tip, the window, every leaf of the tip, and some headers.
            config = c.client_config(f"final{i}", only=i, extra="retry_ms = 100" * bool(c.archives))
            session = Session(config, f"final{i}", folder / f"client-final{i}.jsonl")
            with suppress(EOFError):
                if (tip := session.one("tip").get("block")) is None:
                    run["problems"].append(["recovery", f"server {i} gives no tip at the end"])
                    continue
                load = Load(args.seed, f"final{i}", genesis, session, stop, args.history_blocks)
                numbers = [back(tip, serial(tip) - n) for n in range(serial(tip) + 1)]
                for block in [*numbers[-2 * args.history_blocks - 1 :], back(tip, -1)]:
                    load.send(
                        {"block": block},
                        [{"op": "roots"}] + [load.read(block, True) for _ in range(20)],
                    )
                for block in numbers if i in c.archives else ():
                    load.send(
                        {"block": block},
                        [{"op": "roots"}]
                        + [load.read(block, True) for _ in range(3)]
                        + [{"op": "changes"}] * (block > 0),
                    )
                if (
                    done := c.tool(
                        "export",
                        "--cluster",
                        config,
                        "--to",
                        folder / "export",
                        "--block",
                        tip,
                        must=False,
                    )
                ).returncode:
                    run["problems"].append(["recovery", f"export from server {i}: {done.stderr}"])
                else:
                    run["exports"].append(
                        {
                            "server": i,
                            "block": tip,
                            "digest": digest(read_export(folder / "export")),
                        }
                    )
                shutil.rmtree(folder / "export", ignore_errors=True)
                for block in rng.sample(numbers, min(len(numbers), 40)):
                    done = c.tool("block", block, "--json", "--cluster", config, must=False)
                    run["headers"].append(
                        {"server": i, "block": block, "header": json.loads(done.stdout or "null")}
                    )
            session.close()
            run["folded"][i] = c.metric(i, "folded_bytes_total")
        run["counters"] = sum((Counter(c.counters(i)) for i in c.forkers()), Counter())
        restore(c, run)
        run["programs"] = list(c.started.values())
        c.kill(*c.ids)
        for i in c.ids:
            if (done := c.tool("verify", "--data", c.data(i), must=False)).returncode:
                run["problems"].append(["verify", f"server {i}: {done.stdout} {done.stderr}"])
        for i in (i for i in c.everyone if (folder / f"server-{i}.log").exists()):
            run["problems"] += [
                ["crash", f"server {i}: {line}"]
                for line in (folder / f"server-{i}.log").read_text(errors="replace").splitlines()
                if "panicked" in line
            ]
    finally:
        for client in clients:
            client.kill()
        chains.save()
        c.close()
        run["problems"] += [["crash", f"a server ended by itself: {crash}"] for crash in c.crashes]
        (folder / "run.json").write_text(json.dumps(run))


def restore(c, run):
    """The tip's leaves must also come out of a backup that was restored."""
    backup, store, export = (c.folder / name for name in ("backup", "restored", "export"))
    without = ["--allow-missing-history", "--allow-missing-witnesses"] * bool(c.archives)
    for words in (
        ["backup", "--cluster", c.client_config("operator"), "--to", backup, *without],
        ["restore", "--from", backup, "--data", store, *without],
        ["export", "--data", store, "--to", export],
    ):
        if (done := c.tool(*words, must=False)).returncode:
            return run["problems"].append(["recovery", f"{words[0]}: {done.stderr}"])
    run["exports"] += [
        {**x, "server": "restored", "digest": digest(read_export(export))}
        for x in run["exports"][:1]
    ]
    shutil.rmtree(backup), shutil.rmtree(store), shutil.rmtree(export)


def digest(rows):
    return hashlib.sha256(repr([rows[tree] for tree in HEIGHTS]).encode()).hexdigest()
