"""Steps that faults may delay but never lose, since every variable has two copies."""

import contextlib
import threading
from typing import ClassVar

from harness.cluster import layout
from judge.needs import Need
from judge.options import Options
from judge.record import Recorder as Recorder
from judge.site import Layout, Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job

from .clients import QUOTA, Caller, Keeper, Neighbour, Trainer
from .meaning import Meaning
from .sights import MENDING_SECONDS, Drainer, Inspector, Watcher, await_whole
from .workload import WRITERS, write_files

KINDS = ("write",) * WRITERS + ("look", "aside")


class Lossless(Workload):
    """Two copies, slow steps, cancels and Parquet, beside a neighbour who asks for too much."""

    name, model, allows = "lossless", Meaning, Need.NOTHING
    defaults: ClassVar = {"faults": "failovers", "seconds": 120, "compute_tasks": 4, "machines": 8}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        ada, eve, files = new_job(self), new_job(self, "eve"), self.options.files
        if not self.options.connect:
            write_files(files := site.data / self.name, ada.size)
        site.cluster.allow(user="eve", memory=QUOTA)
        self._trainers = [Trainer(ada, f"{kind}{index}", kind, files) for index, kind in enumerate(KINDS)]
        self._inspector = Inspector(ada)
        self._inspector.record.note("source", from_files=bool(files), workspace=ada.workspace)
        self.clients = [*self._trainers, Keeper(ada), Neighbour(eve)]
        if self.options.connect:
            self.clients += [
                Watcher(ada),
                Drainer(ada, site.cluster.node_credentials, self.options.drain_every),
            ]

    @staticmethod
    def layout(options: Options) -> Layout:
        """At least four machines must hold shards."""
        return Layout(layout(options.parameter_tasks, options.compute_tasks, options.machines))

    def working(self) -> contextlib.AbstractContextManager:
        def work(client: Caller, stop: threading.Event) -> None:
            while not stop.is_set():
                client.act()

        return self.threads(self.clients, work)

    def survey(self) -> None:
        self._trainers[0].survey()

    def has_worked_since(self, since: float) -> bool:
        """A fault excuses its errors only until the copies are whole, so nothing else is waited for."""
        return True

    def is_whole(self) -> bool:
        return self._inspector.is_whole({machine.name for machine in self.site.cluster.machines})

    def await_mending(self) -> None:
        self._inspector.call("mended", lambda: await_whole(self._inspector.session, MENDING_SECONDS), dict)

    def holders(self) -> set[str]:
        variables = self._inspector.insist("variables", self._inspector.session.variables)
        return {task for it in variables for task in sum(it.standbys, it.homes)}
