"""Steps that each leave a ticket in a log, so that every answer shows all the steps before it.

Any rollback is allowed that has a cause and is reported. journal/independent-check.md lists the rules.
"""

import contextlib
import multiprocessing
import time
from collections.abc import Callable, Iterator
from typing import ClassVar

from harness.cluster import layout
from judge.needs import Need as Need
from judge.options import Options
from judge.record import Recorder as Recorder
from judge.site import Layout, Site
from judge.waiting import PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job

from . import clients
from .meaning import Meaning


class Tickets(Workload):
    """Bursts, retries, hang-ups, reads, saves and restores in one workspace, and an intruder."""

    name, model = "tickets", Meaning
    defaults: ClassVar = {"faults": "volleys", "seconds": 120, "shard_grace": 6}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        self._job, self._context = new_job(self), multiprocessing.get_context("spawn")

    @staticmethod
    def layout(options: Options) -> Layout:
        return Layout(layout(options.parameter_tasks, options.compute_tasks, options.machines), spares=1)

    @contextlib.contextmanager
    def working(self) -> Iterator[None]:
        """Each client has a process of its own."""
        stop = self._context.Event()
        finish(self._start(clients.open_up))
        processes = [self._start(clients.work, index, stop) for index in range(self.options.clients)]
        if processes:
            processes.append(self._start(clients.intrude, self.site.cluster.credentials_of("eve"), stop))
        try:
            yield
        finally:
            stop.set()
        finish(*processes)

    def survey(self) -> None:
        finish(self._start(clients.close_up))

    def _start(self, target: Callable, *arguments: object) -> multiprocessing.Process:
        process = self._context.Process(target=target, args=(self._job, *arguments), daemon=True)
        process.start()
        self.site.stack.callback(process.kill)
        return process


def finish(*processes: multiprocessing.Process) -> None:
    deadline = time.monotonic() + PATIENCE
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
        process.kill()
    if any(process.exitcode not in (0, None) for process in processes):
        raise RuntimeError("a client crashed")
