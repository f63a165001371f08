"""After each of these faults, the cluster has time to become whole, and every client to get work done."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import ClassVar

import stepwise as sw
from harness import folders, inject
from harness.cluster import Node
from judge.faults.driver import ANY_COPIES, ONE_COPY, Driver, Kind
from judge.needs import Need
from judge.site import Site, command
from judge.waiting import hold, wait_until
from judge.workload import Workload

SETTLE_SECONDS, PLACING_SECONDS, NOTICE_SECONDS, NOTICED_SECONDS = 120, 30, 25, 10


class Runbook(Driver):
    """Faults with the operator's procedures for them: SIGTERM, drains, `masters resume`, `store put-back`."""

    KINDS: ClassVar = {
        **dict.fromkeys(["nothing", "kill_leader", "stall_leader", "lose_answers"], Kind()),
        **dict.fromkeys(["restart_masters", "resume_masters"], Kind(needs=Need.OUTAGES)),
        **dict.fromkeys(["kill_worker", "stall_holder", "give_notice", "drain_holders"], Kind()),
        "store_away": Kind(needs=Need.OUTAGES),
        "put_back": Kind(needs=Need.BACKUPS),
        "put_back_onto_itself": Kind(needs=Need.BACKUPS),
        "copy_by_hand": Kind(needs=Need.BACKUPS | Need.FOLDER),
        "kill_holder": Kind(ONE_COPY),
        **dict.fromkeys(["kill_holders", "lose_log", "stop_everything", "storm"], Kind(ANY_COPIES)),
        "put_back_and_lose_shards": Kind(ANY_COPIES, Need.BACKUPS),
        "put_back_after_a_stop": Kind(ANY_COPIES, Need.BACKUPS),
        "put_back_without_the_log": Kind(ANY_COPIES, Need.BACKUPS),
    }

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self.store, self.folder, self.rng = site.store, site.folder, random.Random(f"{site.seed}/faults")
        self.has_gone_back = False

    def run(self) -> None:
        """Every kind comes once, however long that takes, before any comes again."""
        deadline = time.monotonic() + self.options.seconds
        is_well = all(map(self.strike, ["nothing", *self.rng.sample(self.kinds, len(self.kinds))]))
        while is_well and time.monotonic() < deadline:
            is_well = self.strike(self.rng.choice(self.kinds))

    def strike(self, kind: str) -> bool:
        """Whether work has resumed."""
        with self.fault(kind) as found:
            getattr(self, kind)()
            self.note_healed()
            found["resumed"] = self.resumes()
            found["misplaced"] = self.misplaced() if found["resumed"] else []
        return found["resumed"]

    def is_whole(self) -> bool:
        return self.site.is_whole() and self.site.masters_are_whole()

    def resumes(self) -> bool:
        is_whole, since = wait_until(self.is_whole, SETTLE_SECONDS), time.monotonic()
        if is_whole and wait_until(lambda: self.has_worked_since(since), SETTLE_SECONDS):
            return True
        self.record.note("stuck", status=self.site.status(), masters=self.site.command("masters").stdout)
        return False

    def misplaced(self) -> list[str]:
        """The compute tasks that still hold a copy, though every parameter task is up and has room."""
        found: list[str] = []

        def is_tidy() -> bool:
            tasks = [task for it in self.site.status()["machines"] for task in it["tasks"]]
            found[:] = [it["name"] for it in tasks if "compute" in it["name"] and it["shard_bytes"]]
            found.extend(task for it in self.workloads for task in it.holders() if "compute" in task)
            return not found

        wait_until(is_tidy, PLACING_SECONDS)
        return found

    def leader(self) -> Node:
        return self.cluster.leader(2) or self.rng.choice(self.cluster.masters)

    def stall(self, node: Node) -> inject.Heal:
        if not self.cluster.network.can_cut or self.rng.random() < 0.5:
            return self.freeze([node])
        links = [(node.host, it.host) for it in self.cluster.nodes if it is not node]
        return self.cut(links + [link[::-1] for link in links])

    def nothing(self) -> None:
        time.sleep(8)

    def kill_leader(self) -> None:
        for _ in range(3):
            hold(self.kill([self.leader()]), self.rng.uniform(0.2, 2))
            wait_until(self.is_whole, SETTLE_SECONDS)
            time.sleep(self.rng.uniform(0, 2))

    def stall_leader(self) -> None:
        hold(self.stall(self.leader()), self.rng.uniform(0.5, 5))

    def lose_answers(self) -> None:
        """The leader hears its clients, and dies before they hear it. Without cuts it only dies."""
        network = self.cluster.network
        for _ in range(4):
            leader = self.leader()
            self.note("silence", [leader])
            mend = inject.cut_from_here(network, leader) if network.can_cut else inject.nothing
            time.sleep(self.rng.uniform(0.3, 1.5))
            heal = self.kill([leader])
            mend()
            heal()
            wait_until(self.is_whole, SETTLE_SECONDS)
            time.sleep(self.rng.uniform(0.5, 2))

    def restart_masters(self) -> None:
        hold(self.kill(self.cluster.masters), self.rng.uniform(0, 2))

    def resume_masters(self) -> None:
        """All stop, and the operator gives up on one. The others have their logs, so no step may be lost."""
        heal = self.kill(self.cluster.masters)
        for master in self.rng.sample(self.cluster.masters, 2):
            master.start()
        with self.record.call("procedure", what="masters resume") as entry:
            wait_until(lambda: self.site.command("masters", "--json").stdout.count('"waiting"') >= 2, 30)
            done = self.site.command("masters", "resume", "--others-are-stopped")
            has_leader = wait_until(lambda: self.cluster.leader(2), 30)
            entry |= {"is_done": not done.returncode and has_leader, "why": done.stderr}
        hold(heal, self.rng.uniform(0, 4))

    def kill_worker(self) -> None:
        hold(self.kill([self.rng.choice(self.workers)]), self.rng.uniform(0, 4))

    def stall_holder(self) -> None:
        hold(self.stall(self.rng.choice(self.holders)), self.rng.uniform(0.5, 8))

    def give_notice(self) -> None:
        """Restarts the parameter machines in turn, as Kubernetes would."""
        for node in self.rng.sample(self.holders, len(self.holders)):
            ready = self.site.ready_file(node.name)
            self.note("silence", [node], spares_shards=True)
            with self.record.call("procedure", what=f"SIGTERM to {node.name}") as entry:
                os.kill(node.process.pid, signal.SIGTERM)
                wait_until(node.has_died, NOTICE_SECONDS + 5)
                ended = os.waitid(os.P_PID, node.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
                entry["is_done"] = bool(ended) and ended.si_status == 0 and not ready.exists()
            inject.kill([node])()
            with self.record.call("procedure", what=f"readiness of {node.name}") as entry:
                entry["is_done"] = wait_until(ready.exists, SETTLE_SECONDS)

    def drain_holders(self) -> None:
        """With two of three drained, second copies have nowhere to go but the compute tasks."""
        drained = self.rng.sample(self.holders, 2)
        for node in drained:
            with contextlib.suppress(sw.Error):
                self.cluster.drain(node.name, wait=10)
        if self.rng.random() < 0.5:
            self.kill([self.leader()])()
        for node in drained:
            wait_until(lambda name=node.name: not self.site.command("drain", "--undo", name).returncode, 60)

    def store_away(self) -> None:
        self.note_store_away(is_total=True)
        heal = self.store.go_away(is_silent=self.rng.random() < 0.5)
        time.sleep(self.rng.choice([1, 4, 16]))
        if self.rng.random() < 0.4:
            self.kill([self.leader()])()
        hold(heal, 1)

    def kill_holder(self) -> None:
        hold(self.kill([self.rng.choice(self.holders)]), self.rng.uniform(0, 5))

    def kill_holders(self) -> None:
        """The compute machines are left to take the shards, and the holders then come back one by one."""
        self.kill(self.holders)
        for node in self.holders:
            hold(node.start, self.rng.uniform(0, 4))

    def lose_log(self) -> None:
        for master in self.cluster.masters:
            master.copy_disk()
        time.sleep(self.rng.uniform(0, 3))
        disks = {it: self.rng.choice([None, *it.old_disks]) for it in self.cluster.masters}
        self.swap_disks(disks)()

    def stop_everything(self) -> None:
        hold(self.kill(self.cluster.nodes), 0.5)

    def storm(self) -> None:
        """Each fault strikes while the cluster is recovering from the last."""
        kinds = [self.kill_holder, self.kill_worker, self.restart_masters, self.stall_leader, self.lose_log]
        for _ in range(self.rng.randint(3, 6)):
            self.rng.choice(kinds)()
            time.sleep(self.rng.uniform(0, 3))

    @contextlib.contextmanager
    def going_back(self, is_stopped: bool) -> Iterator[Path]:
        """Takes a backup, which is a snapshot since only masters delete. After the block it is put back."""
        backup = self.folder / "backup"
        self.note("store")
        with self.record.call("erasure", is_stopped=is_stopped) as entry:
            wake = inject.freeze(self.cluster.masters)
            self.store.copy_to(backup)
            wake()
            time.sleep(self.rng.uniform(2, 6))
            yield backup
            entry["flaws"] = command("store", "check", backup).stderr[-400:]
            self.run_put_back(backup, is_whole=not entry["flaws"])
        self.has_gone_back = True
        shutil.rmtree(backup)

    def run_put_back(self, backup: Path | str, is_whole: bool) -> None:
        """It may be killed first, and is then run again. The old life is deleted at once."""
        put_back = ["put-back", backup, *["--incomplete"] * (not is_whole)]
        if self.rng.random() < 0.5:
            with contextlib.suppress(subprocess.TimeoutExpired):
                command(
                    "store", *put_back, "--store", self.store.direct_url, seconds=self.rng.uniform(0, 1.5)
                )
        for action in (put_back, ["clean"]):
            with self.record.call("procedure", what=action[0]) as entry:
                done = command("store", *action, "--store", self.store.direct_url)
                entry |= {"is_done": not done.returncode, "why": done.stderr[-400:]}

    def put_back_onto_itself(self) -> None:
        """That erases nothing. A name that an earlier backup lacked may still be listed as damaged."""
        self.note_store_away(is_total=False)
        self.run_put_back(self.store.direct_url, is_whole=not self.has_gone_back)

    def put_back_and_lose_shards(self) -> None:
        """Before the cluster can have saved them all again."""
        with self.going_back(is_stopped=True):
            pass
        time.sleep(self.rng.uniform(0, 2))
        self.kill(self.rng.sample(self.holders, self.rng.randint(1, 3)))()

    def put_back(self) -> None:
        with self.going_back(is_stopped=False):
            pass
        if self.rng.random() < 0.5:
            time.sleep(self.rng.uniform(0, 3))
            self.kill([self.leader()])()

    def copy_by_hand(self) -> None:
        """Once the leader has noticed, it must leave the copy alone."""
        with self.going_back(is_stopped=False) as backup:
            # The leader can only notice if a manifest has been written since.
            since = time.monotonic()
            wait_until(lambda: self.has_worked_since(since), 60)
            copy = folders.copy(backup, self.folder / "copy")
            inject.exchange(self.store.path, copy)
            time.sleep(NOTICED_SECONDS)
            with self.record.call("copied_by_hand") as entry:
                before = folders.files(self.store.path)
                time.sleep(6)
                changed = before.items() ^ folders.files(self.store.path).items()
                entry["changed"] = sorted(str(path.relative_to(self.store.path)) for path, _ in changed)
            shutil.rmtree(copy)

    def put_back_after_a_stop(self) -> None:
        with self.going_back(is_stopped=True):
            heal = self.kill(self.cluster.nodes)
        heal()

    def put_back_without_the_log(self) -> None:
        with self.going_back(is_stopped=True):
            heal = self.swap_disks(dict.fromkeys(self.cluster.masters))
        heal()
