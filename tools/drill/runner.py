"""Plays a plan, and shrinks one that fails."""

import shutil
import tempfile
import traceback
from dataclasses import dataclass
from pathlib import Path

import checks
import copies
import disks
import traffic
from cluster import Cluster, Disk
from dice import Dice, Skip
from host import Host, Stuck, until
from model import Model, Violation
from plan import Plan
from world import PATIENCE_S, World


@dataclass(frozen=True)
class Failure:
    rule: str
    detail: str
    played: dict[int, str]  # Each step that began, with its action.
    dir: Path


@dataclass
class Runner:
    program: Path
    releases: dict[str, Path]
    scratch: Path
    shim: Path
    hosts: list[Host]

    def begin(self, host: Host, plan: Plan) -> World:
        program = self.releases[plan.release] if plan.release else self.program
        w = World(host, self.program, Cluster(host, program), Model(plan.window))
        # With enough leaves for several extents.
        w.cluster.init(plan.counts, "--leaves", 12_000 if plan.counts["holder"] else 100)
        for server in w.cluster.servers:
            host.must(program, "found", "--config", server.config, "--history-blocks", plan.window)
            w.cluster.start(server)
        w.await_ready(w.cluster.servers)
        traffic.first_block(w)
        return w

    def finish(self, w: World, dice: Dice) -> None:
        """Ends every fault. Then all reads, the chain goes on, and every sound disk verifies."""
        traffic.unpin(w)
        disks.mend_everything(w)
        if not until(lambda: traffic.commit_blocks(w, dice, w.model.window + 1), PATIENCE_S):
            raise Violation("does not commit", "with every server up")
        checks.check_everything(w)
        is_whole = not w.model.may_have_gaps
        is_whole &= all(it.disk is Disk.SOUND for it in w.cluster.members)
        if is_whole and not until(lambda: copies.take_backup(w, dice), PATIENCE_S / 2):
            raise Violation("takes no backup", "with every disk sound")
        for server in w.cluster.servers:
            server.stop()
        for server in [it for it in w.cluster.servers if it.disk is Disk.SOUND]:
            if server.is_archive and w.model.may_have_gaps:
                continue  # It rightly misses what it had kept under its mount point.
            if not (done := w.host.run(w.program, "verify", "--config", server.config)).ok:
                raise Violation("a sound disk does not verify", f"{server}: {done}")

    def play(self, plan: Plan) -> Failure | None:
        """Of a run that passes, it leaves only the log."""
        dir = Path(tempfile.mkdtemp(prefix=f"seed-{plan.seed}-", dir=self.scratch))
        host, dice = Host(dir, self.shim), Dice(str(plan.seed))
        played: dict[int, str] = {}
        self.hosts.append(host)
        host.say(f"seed {plan.seed}, {plan}")
        try:
            w = self.begin(host, plan)
            for step in plan.steps:
                for action in step.actions:
                    played[step.number] = action.__name__
                    host.say(f"--- {step.number}:{action.__name__}")
                    try:
                        action(w, dice.sub(step.number))
                    except Skip:
                        host.say("skipped")
                        del played[step.number]
                    else:
                        checks.check_step(w)
                        break
            host.say("--- the faults end")
            self.finish(w, dice.sub("end"))
        except Exception as error:
            rule = error.rule if isinstance(error, Violation) else "stuck"
            is_known = isinstance(error, Violation | Stuck)
            detail = (str(error) if is_known else traceback.format_exc()).replace(f"{dir}/", "")
            host.say(f"FAILED {detail}")
            return Failure(rule, detail, played, dir)
        finally:
            host.close()
        (dir / "drill.log").rename(self.scratch / f"seed-{plan.seed}.log")
        shutil.rmtree(dir)
        return None

    def shrink(self, plan: Plan, failure: Failure) -> Failure:
        """Drops runs of steps, then single ones, for as long as the same rule is broken."""
        size = max(1, len(failure.played) // 3)
        while size:
            numbers = list(failure.played)
            for start in reversed(range(0, len(numbers), size)):
                fewer = plan.only(set(failure.played) - set(numbers[start : start + size]))
                if len(fewer.steps) >= len(failure.played):
                    continue
                again = self.play(fewer)
                if again and again.rule == failure.rule:
                    failure, again = again, failure
                if again:
                    shutil.rmtree(again.dir)
            size //= 2
        return failure
