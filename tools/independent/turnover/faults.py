"""What happens to the cluster and its store while the clients work."""

from __future__ import annotations

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from harness import inject
from harness.cluster import Cluster
from harness.network import open_network

from .clients import Client, Record

MACHINES = [(2, 0), (2, 0), (1, 1), (0, 2)]
MENDING_SECONDS = 12
"""The leader notices within 5 s that the store has gone back, and must then have time to save everything."""
KINDS = [
    *("put_back", "put_back_under_new_leader", "put_back_and_lose_log", "put_back_and_lose_most_agents"),
    *("second_cluster", "second_cluster_and_restart", "hang_store_and_stop", "rewind_masters"),
    *("lose_log", "freeze_task", "restart_masters_and_kill_machine"),
    *("put_back_and_undo", "second_cluster_on_backup", "put_back_with_masters_stopped"),
]


class Faults:
    """It owns the clusters, of which the clients should use the newest."""

    def __init__(self, folder: Path, record: Record, seed: int) -> None:
        self._folder, self._record, self._rng = folder, record, random.Random(seed)
        self._store, self._backup, self._network = folder / "store", folder / "backup", open_network()
        self.clusters: list[Cluster] = []
        self.clients: list[Client] = []

    @property
    def cluster(self) -> Cluster:
        return self.clusters[-1]

    def start_cluster(self) -> None:
        folder = self._folder / f"cluster-{len(self.clusters)}"
        if self.clusters:
            shutil.copytree(self.cluster.node_credentials.parent, folder / "credentials")
        self.clusters.append(Cluster(folder, self._network, 3, 6, str(self._store)))
        for counts in MACHINES:
            self.cluster.add_machine(*counts)
        self.cluster.wait_until_up()

    def close(self) -> None:
        for cluster in self.clusters:
            cluster.close()

    def run(self, seconds: float, kinds: list[str]) -> None:
        """Goes through the kinds in a shuffled order."""
        deadline, order = time.monotonic() + seconds, []
        while time.monotonic() < deadline:
            order = order or self._rng.sample(kinds, len(kinds))
            self._pause(2, 5)
            self.strike(order.pop())

    def strike(self, kind: str) -> None:
        self._record.call("fault", getattr(self, kind), kind=kind)

    def stop_and_lose_log(self) -> None:
        restart = inject.kill(self.cluster.machines)
        self.lose_log()
        restart()

    def lose_log(self) -> None:
        inject.swap_disks(dict.fromkeys(self.cluster.masters))()

    def kill_leader(self) -> None:
        inject.kill([self.cluster.leader(2) or self.cluster.masters[0]])()

    def rewind_masters(self) -> None:
        for master in self.cluster.masters:
            master.copy_disk()
        self._pause(2, 6)
        inject.swap_disks({master: master.old_disks[-1] for master in self.cluster.masters})()

    def restart_masters_and_kill_machine(self) -> None:
        """The machine may be a witness."""
        heal = inject.kill([self._rng.choice(self.cluster.machines)])
        inject.kill(self.cluster.masters)()
        self._pause(0, 8)
        heal()

    def freeze_task(self) -> None:
        machine = self._rng.choice(self.cluster.machines)
        heal = inject.freeze_task(machine, self._rng.choice(machine.tasks() or [None]))
        self._pause(1, 6)
        heal()

    def hang_store_and_stop(self) -> None:
        """Saves that have waited 10 s share one checkpoint, which is then all that is left."""
        heal = inject.hang_store(self._store)
        self._pause(10, 12)
        heal()
        self._pause(0.2, 5)
        self.stop_and_lose_log()

    def put_back(self, meanwhile: Callable[[], inject.Heal] = lambda: inject.nothing) -> None:
        """The log survives, so the cluster must write all that it confirmed again, unasked."""
        self.cluster.wait_until_up()
        self._back_up()
        self._pause(3, 10)
        self._exchange_store(meanwhile())
        time.sleep(MENDING_SECONDS)
        self.stop_and_lose_log()

    def put_back_under_new_leader(self) -> None:
        def elect() -> inject.Heal:
            self.kill_leader()
            self._pause(0, 3)
            return inject.nothing

        self.put_back(elect)

    def put_back_with_masters_stopped(self) -> None:
        self.put_back(lambda: inject.kill(self.cluster.masters))

    def put_back_and_lose_log(self, most_agents: bool = False) -> None:
        """What was confirmed since the backup is erased. One agent brings its memories late."""
        late, *others = self._rng.sample(self.cluster.machines, len(MACHINES))

        def erase() -> dict:
            self._back_up()
            self._pause(3, 8)
            restart = inject.swap_disks(dict.fromkeys(self.cluster.masters))
            inject.freeze([late])
            return self._exchange_store(restart, inject.kill(others if most_agents else []))

        self._record.call("erase", erase)
        self._pause(6, 12)
        late.signal(signal.SIGCONT)

    def put_back_and_lose_most_agents(self) -> None:
        self.put_back_and_lose_log(most_agents=True)

    def put_back_and_undo(self) -> None:
        """New masters work on a backup for a while, and then the real store returns under them."""

        def put_back() -> dict:
            self._back_up()
            self._pause(2, 5)
            return self._exchange_store(inject.swap_disks(dict.fromkeys(self.cluster.masters)))

        def put_back_and_undo() -> dict:
            self._record.call("erase", put_back)
            self._pause(4, 8)
            return self._exchange_store(inject.kill(self.cluster.masters))

        self._record.call("erase", put_back_and_undo)

    def second_cluster(self) -> None:
        self._take_over(inject.nothing)

    def second_cluster_and_restart(self) -> None:
        self._take_over(inject.kill(self.cluster.masters))

    def second_cluster_on_backup(self) -> None:
        """The first has the higher token, and its masters come back with their log."""

        def erase() -> dict:
            self._back_up()
            for _ in range(2):
                self.kill_leader()
                self._pause(2, 3)
            inject.kill(self.cluster.masters)
            return self._exchange_store()

        self._record.call("erase", erase)
        self._take_over(inject.together(master.start for master in self.cluster.masters))

    def _take_over(self, heal_first: inject.Heal) -> None:
        """Clients go over one by one, so that both clusters are asked to save and to drop."""
        first = self.cluster
        self.start_cluster()
        heal_first()
        for client in self._rng.sample(self.clients, len(self.clients)):
            client.cluster = self.cluster
            self._pause(0, 0.8)
        first.close()

    def _exchange_store(self, *restarts: inject.Heal) -> dict:
        """Keeps the lost store as the backup. Returns the moment until which confirmations may be erased."""
        revived = self._store.with_name("revived")
        inject.put_back(revived, self._backup)
        inject.exchange(self._store, revived)
        shutil.rmtree(self._backup)
        revived.rename(self._backup)
        erased = time.monotonic()
        inject.together(restarts)()
        return {"until": erased}

    def _back_up(self) -> None:
        """Takes a snapshot. No file is ever changed in place, so links will do."""
        shutil.rmtree(self._backup, ignore_errors=True)
        wake = inject.freeze(self.cluster.nodes)
        time.sleep(0.1)
        subprocess.run(["cp", "-al", self._store, self._backup], check=True)
        wake()

    def _pause(self, least: float, most: float) -> None:
        time.sleep(self._rng.uniform(least, most))
