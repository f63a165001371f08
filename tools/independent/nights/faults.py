"""The faults. After each, the cluster has time to become whole, and every client to get some work done."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import stepwise as sw
from harness import folders, inject
from harness.cluster import Cluster, Node
from stepwise._local import executable

from .keepers import Keeper
from .record import USER, Client, Record
from .stores import Bucket, Folder

SETTLE_SECONDS, PLACING_SECONDS, NOTICE_SECONDS, NOTICED_SECONDS = 120, 30, 25, 10
KINDS: dict[str, tuple[int, ...]] = {
    "nothing": (),
    "kill_leader": (),
    "stall_leader": (),
    "lose_answers": (),
    "restart_masters": (),
    "resume_masters": (),
    "kill_worker": (),
    "stall_holder": (),
    "give_notice": (),
    "drain_holders": (),
    "store_away": (),
    "put_back": (),
    "put_back_onto_itself": (),
    "copy_by_hand": (),
    "kill_holder": (1,),
    "kill_holders": (1, 2),
    "lose_log": (1, 2),
    "stop_everything": (1, 2),
    "storm": (1, 2),
    "put_back_and_lose_shards": (1, 2),
    "put_back_after_a_stop": (1, 2),
    "put_back_without_the_log": (1, 2),
}
"""Each kind of fault, and the numbers of copies with which a workspace may lose steps to it."""


def wait_until(holds: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def hold(heal: inject.Heal, seconds: float) -> None:
    time.sleep(seconds)
    heal()


def command(*arguments: object, seconds: float = 200) -> subprocess.CompletedProcess:
    return subprocess.run(
        [executable(), *map(str, arguments)], capture_output=True, text=True, timeout=seconds
    )


class Faults:
    def __init__(self, cluster: Cluster, store: Folder | Bucket, record: Record, folder: Path, seed: int):
        self.cluster, self.store, self.record, self.folder = cluster, store, record, folder
        self.rng, self.clients = random.Random(f"{seed}/faults"), list[Client]()
        self.has_gone_back = False
        self.holders = [it for it in cluster.machines if it.parameter_tasks]
        self.workers = [it for it in cluster.machines if not it.parameter_tasks]

    def run(self, seconds: float, kinds: Sequence[str]) -> None:
        """Every kind comes once, however long that takes, before any comes again."""
        able = [it for it in kinds if it != "copy_by_hand" or isinstance(self.store, Folder)]
        deadline, first = time.monotonic() + seconds, ["nothing", *self.rng.sample(able, len(able))]
        is_well = all(map(self.strike, first))
        while is_well and time.monotonic() < deadline:
            is_well = self.strike(self.rng.choice(able))

    def strike(self, kind: str) -> bool:
        """Whether work has resumed."""
        with self.record.call("fault", kind=kind, may_lose=KINDS[kind]) as entry:
            getattr(self, kind)()
            entry["healed"] = time.monotonic()
            entry["resumed"] = self.settle()
            entry["misplaced"] = self.misplaced() if entry["resumed"] else []
            entry["died"] = [node.name for node in self.cluster.nodes if node.has_died()]
            entry["load"] = round(os.getloadavg()[0])
        print(f"{kind}: {time.monotonic() - entry['start']:.0f} s", flush=True)
        return entry["resumed"]

    def operate(self, *arguments: str) -> subprocess.CompletedProcess:
        access = "--connect", self.cluster.address, "--credentials", self.cluster.node_credentials
        return command(*arguments, *access)

    def status(self) -> dict:
        return json.loads(self.operate("status", "--json").stdout or '{"machines": [], "workspaces": []}')

    def is_whole(self) -> bool:
        status = self.status()
        up = [it for it in status["machines"] if it["up"] and all(task["up"] for task in it["tasks"])]
        masters = json.loads(self.operate("masters", "--json").stdout or '{"masters": []}')["masters"]
        return (
            len(up) == len(self.cluster.machines)
            and not any(it["missing_copies"] for it in status["workspaces"])
            and sorted(it["role"] for it in masters) == ["follower", "follower", "leader"]
        )

    def settle(self) -> bool:
        is_whole, since = wait_until(self.is_whole, SETTLE_SECONDS), time.monotonic()
        keepers = [it for it in self.clients if isinstance(it, Keeper)]

        def has_worked() -> bool:
            times = [it.worked_since for it in self.clients] + [it.saved_since for it in keepers]
            return min(times) > since

        if is_whole and wait_until(has_worked, SETTLE_SECONDS):
            return True
        idle = [it.name for it in self.clients if it.worked_since < since]
        self.record.note("stuck", idle=idle, status=self.status(), masters=self.operate("masters").stdout)
        return False

    def misplaced(self) -> list[str]:
        """The compute tasks that still hold a copy, though every parameter task is up and has room."""
        found: list[str] = []

        def is_tidy() -> bool:
            tasks = [task for it in self.status()["machines"] for task in it["tasks"]]
            found[:] = [it["name"] for it in tasks if "compute" in it["name"] and it["shard_bytes"]]
            for keeper in (it for it in self.clients if isinstance(it, Keeper)):
                with contextlib.suppress(sw.Error), self.cluster.session(keeper.workspace, user=USER) as own:
                    held = [task for it in own.variables() for task in sum(it.standbys, it.homes)]
                    found.extend(task for task in held if "compute" in task)
            return not found

        wait_until(is_tidy, PLACING_SECONDS)
        return found

    def leader(self) -> Node:
        return self.cluster.leader(2) or self.rng.choice(self.cluster.masters)

    def stall(self, node: Node) -> inject.Heal:
        if not self.cluster.network.can_cut or self.rng.random() < 0.5:
            return inject.freeze([node])
        links = [(node.host, it.host) for it in self.cluster.nodes if it is not node]
        return inject.cut(self.cluster.network, links + [link[::-1] for link in links])

    def nothing(self) -> None:
        with self.record.call("calm"):
            time.sleep(8)

    def kill_leader(self) -> None:
        for _ in range(3):
            hold(inject.kill([self.leader()]), self.rng.uniform(0.2, 2))
            wait_until(self.is_whole, SETTLE_SECONDS)
            time.sleep(self.rng.uniform(0, 2))

    def stall_leader(self) -> None:
        hold(self.stall(self.leader()), self.rng.uniform(0.5, 5))

    def lose_answers(self) -> None:
        """The leader hears its clients, and dies before they hear it. Without cuts it only dies."""
        network = self.cluster.network
        for _ in range(4):
            leader = self.leader()
            # This process is the router, at the near end of each host's cable.
            route = ["blackhole", leader.host[:-1] + "1"]
            routes = [["ip", "route", verb, *route] for verb in ("add", "del")] if network.can_cut else []
            for each in routes[:1]:
                subprocess.run(network.wrap(leader.host, each), check=True)
            time.sleep(self.rng.uniform(0.3, 1.5))
            heal = inject.kill([leader])
            for each in routes[1:]:
                subprocess.run(network.wrap(leader.host, each), check=True)
            heal()
            wait_until(self.is_whole, SETTLE_SECONDS)
            time.sleep(self.rng.uniform(0.5, 2))

    def restart_masters(self) -> None:
        hold(inject.kill(self.cluster.masters), self.rng.uniform(0, 2))

    def resume_masters(self) -> None:
        """All stop, and the operator gives up on one. The others have their logs, so no step may be lost."""
        heal = inject.kill(self.cluster.masters)
        for master in self.rng.sample(self.cluster.masters, 2):
            master.start()
        with self.record.call("procedure", what="masters resume") as entry:
            wait_until(lambda: self.operate("masters", "--json").stdout.count('"waiting"') >= 2, 30)
            done = self.operate("masters", "resume", "--others-are-stopped")
            has_leader = wait_until(lambda: self.cluster.leader(2), 30)
            entry |= {"is_done": not done.returncode and has_leader, "why": done.stderr}
        hold(heal, self.rng.uniform(0, 4))

    def kill_worker(self) -> None:
        hold(inject.kill([self.rng.choice(self.workers)]), self.rng.uniform(0, 4))

    def stall_holder(self) -> None:
        hold(self.stall(self.rng.choice(self.holders)), self.rng.uniform(0.5, 8))

    def give_notice(self) -> None:
        """Restarts the parameter machines in turn, as Kubernetes would."""
        for node in self.rng.sample(self.holders, len(self.holders)):
            ready = self.folder / f"{node.name}.ready"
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
            inject.kill([self.leader()])()
        for node in drained:
            wait_until(lambda name=node.name: not self.operate("drain", "--undo", name).returncode, 60)

    def store_away(self) -> None:
        with self.record.call("away"):
            heal = self.store.go_away(is_silent=self.rng.random() < 0.5)
            time.sleep(self.rng.choice([1, 4, 16]))
            if self.rng.random() < 0.4:
                inject.kill([self.leader()])()
            hold(heal, 1)

    def kill_holder(self) -> None:
        hold(inject.kill([self.rng.choice(self.holders)]), self.rng.uniform(0, 5))

    def kill_holders(self) -> None:
        """The compute machines are left to take the shards, and the holders then come back one by one."""
        inject.kill(self.holders)
        for node in self.holders:
            hold(node.start, self.rng.uniform(0, 4))

    def lose_log(self) -> None:
        for master in self.cluster.masters:
            master.copy_disk()
        time.sleep(self.rng.uniform(0, 3))
        disks = {it: self.rng.choice([None, *it.old_disks]) for it in self.cluster.masters}
        inject.swap_disks(disks)()

    def stop_everything(self) -> None:
        hold(inject.kill(self.cluster.nodes), 0.5)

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
        with self.record.call("away"):
            self.run_put_back(self.store.direct_url, is_whole=not self.has_gone_back)

    def put_back_and_lose_shards(self) -> None:
        """Before the cluster can have saved them all again."""
        with self.going_back(is_stopped=True):
            pass
        time.sleep(self.rng.uniform(0, 2))
        inject.kill(self.rng.sample(self.holders, self.rng.randint(1, 3)))()

    def put_back(self) -> None:
        with self.going_back(is_stopped=False):
            pass
        if self.rng.random() < 0.5:
            time.sleep(self.rng.uniform(0, 3))
            inject.kill([self.leader()])()

    def copy_by_hand(self) -> None:
        """Once the leader has noticed, it must leave the copy alone."""
        with self.going_back(is_stopped=False) as backup:
            # The leader can only notice if a manifest has been written since.
            since = time.monotonic()
            wait_until(lambda: any(getattr(it, "saved_since", 0) > since for it in self.clients), 60)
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
            heal = inject.kill(self.cluster.nodes)
        heal()

    def put_back_without_the_log(self) -> None:
        with self.going_back(is_stopped=True):
            heal = inject.swap_disks(dict.fromkeys(self.cluster.masters))
        heal()
