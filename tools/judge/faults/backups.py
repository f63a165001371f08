"""What happens to the cluster and its store while the clients work."""

from __future__ import annotations

import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from typing import ClassVar

from harness import inject
from judge.faults.driver import ANY_COPIES, ONE_COPY, Driver, Kind
from judge.needs import Need
from judge.site import Site
from judge.workload import Workload

MENDING_SECONDS = 12
"""The leader notices within 5 s that the store has gone back, and must then have time to save everything."""
ERASES = Kind(ANY_COPIES, Need.FOLDER | Need.BACKUPS)
TAKES_OVER = Kind(ANY_COPIES, Need.FOLDER | Need.BACKUPS | Need.TAKEOVERS)


class Backups(Driver):
    """A store that goes back or passes to a second cluster, and then is often all that is left."""

    KINDS: ClassVar = {
        "put_back": ERASES,
        "put_back_under_new_leader": ERASES,
        "put_back_and_lose_log": ERASES,
        "put_back_and_lose_most_agents": ERASES,
        "second_cluster": TAKES_OVER,
        "second_cluster_and_restart": TAKES_OVER,
        "hang_store_and_stop": Kind(ANY_COPIES, Need.FOLDER | Need.OUTAGES),
        "rewind_masters": Kind(ANY_COPIES),
        "lose_log": Kind(ANY_COPIES),
        "freeze_task": Kind(ONE_COPY),
        "restart_masters_and_kill_machine": Kind(ANY_COPIES),
        "put_back_and_undo": ERASES,
        "second_cluster_on_backup": TAKES_OVER,
        "put_back_with_masters_stopped": ERASES,
    }

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self._store, self._backup = self.cluster.store, site.folder / "backup"
        self._names = (f"cluster-{number}" for number in itertools.count(1))

    def run(self) -> None:
        """Goes through the kinds in a shuffled order."""
        deadline, order = time.monotonic() + self.options.seconds, []
        while time.monotonic() < deadline:
            order = order or self.rng.sample(self.kinds, len(self.kinds))
            self._pause(2, 5)
            with self.fault(kind := order.pop(), unsettled=True):
                getattr(self, kind)()
                self.note_healed()

    def lose_log(self) -> None:
        self.swap_disks(dict.fromkeys(self.cluster.masters))()

    def kill_leader(self) -> None:
        self.kill([self.cluster.leader(2) or self.cluster.masters[0]])()

    def rewind_masters(self) -> None:
        for master in self.cluster.masters:
            master.copy_disk()
        self._pause(2, 6)
        self.swap_disks({master: master.old_disks[-1] for master in self.cluster.masters})()

    def restart_masters_and_kill_machine(self) -> None:
        """The machine may be a witness."""
        heal = self.kill([self.rng.choice(self.cluster.machines)])
        self.kill(self.cluster.masters)()
        self._pause(0, 8)
        heal()

    def freeze_task(self) -> None:
        machine = self.rng.choice(self.cluster.machines)
        self.note("silence", [machine])
        heal = inject.freeze_task(machine, self.rng.choice(machine.tasks() or [None]))
        self._pause(1, 6)
        heal()

    def hang_store_and_stop(self) -> None:
        """Saves that have waited 10 s share one checkpoint, which is then all that is left."""
        self.note_store_away(is_total=False)
        heal = inject.hang_store(self._store)
        self._pause(10, 12)
        heal()
        self._pause(0.2, 5)
        self.start_from_store()

    def put_back(self, meanwhile: Callable[[], inject.Heal] = lambda: inject.nothing) -> None:
        """The log survives, so the cluster must write all that it confirmed again, unasked."""
        self.cluster.wait_until_up()
        self._back_up(is_stopped=False)
        self._pause(3, 10)
        self._exchange_store(meanwhile())
        time.sleep(MENDING_SECONDS)
        self.start_from_store()

    def put_back_under_new_leader(self) -> None:
        def elect() -> inject.Heal:
            self.kill_leader()
            self._pause(0, 3)
            return inject.nothing

        self.put_back(elect)

    def put_back_with_masters_stopped(self) -> None:
        self.put_back(lambda: self.kill(self.cluster.masters))

    def put_back_and_lose_log(self, most_agents: bool = False) -> None:
        """What was confirmed since the backup is erased. One agent brings its memories late."""
        late, *others = self.rng.sample(self.cluster.machines, len(self.cluster.machines))
        self._back_up()
        self._pause(3, 8)
        restart = self.swap_disks(dict.fromkeys(self.cluster.masters))
        self.freeze([late])
        self._exchange_store(restart, self.kill(others if most_agents else []))
        self._pause(6, 12)
        late.signal(signal.SIGCONT)

    def put_back_and_lose_most_agents(self) -> None:
        self.put_back_and_lose_log(most_agents=True)

    def put_back_and_undo(self) -> None:
        """New masters work on a backup for a while, and then the real store returns under them."""
        undoing = self.record.begin("erasure", is_stopped=True)
        self._back_up()
        self._pause(2, 5)
        self._exchange_store(self.swap_disks(dict.fromkeys(self.cluster.masters)))
        self._pause(4, 8)
        self._erasure = undoing
        self._exchange_store(self.kill(self.cluster.masters))

    def second_cluster(self) -> None:
        self._take_over(inject.nothing)

    def second_cluster_and_restart(self) -> None:
        self._take_over(self.kill(self.cluster.masters))

    def second_cluster_on_backup(self) -> None:
        """The first has the higher token, and its masters come back with their log."""
        self._back_up()
        for _ in range(2):
            self.kill_leader()
            self._pause(2, 3)
        self.kill(self.cluster.masters)
        self._exchange_store()
        self._take_over(inject.together(master.start for master in self.cluster.masters))

    def _take_over(self, heal_first: inject.Heal) -> None:
        """Clients go over one by one, so that both clusters are asked to save and to drop."""
        first, name = self.cluster, next(self._names)
        self.note("store")
        shutil.copytree(first.node_credentials.parent, self.site.folder / name / "credentials")
        self.site.cluster = self.site.start(name, self.workloads[0].layout(self.options))
        heal_first()
        clients = [client for it in self.workloads for client in it.clients]
        for client in self.rng.sample(clients, len(clients)):
            client.cluster = self.cluster
            self._pause(0, 0.8)
        first.close()

    def _exchange_store(self, *restarts: inject.Heal) -> None:
        """Keeps the lost store as the backup."""
        revived = self._store.with_name("revived")
        inject.put_back(revived, self._backup)
        inject.exchange(self._store, revived)
        shutil.rmtree(self._backup)
        revived.rename(self._backup)
        self.record.end(self._erasure)
        inject.together(restarts)()

    def _back_up(self, is_stopped: bool = True) -> None:
        """Takes a snapshot. No file is ever changed in place, so links will do."""
        self.note("store")
        self._erasure = self.record.begin("erasure", is_stopped=is_stopped)
        shutil.rmtree(self._backup, ignore_errors=True)
        wake = inject.freeze(self.cluster.nodes)
        time.sleep(0.1)
        subprocess.run(["cp", "-al", self._store, self._backup], check=True)
        wake()

    def _pause(self, least: float, most: float) -> None:
        time.sleep(self.rng.uniform(least, most))
