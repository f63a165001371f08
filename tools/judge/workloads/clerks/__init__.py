"""Clerks do all that is not a step. What was confirmed to them must outlast the masters' disks.

With `tickets` as the load, their usual faults also fail the store. journal/independent-check.md has more.
"""

import contextlib
import random
import threading
import time
from collections.abc import Iterable
from typing import ClassVar

from judge.needs import Need as Need
from judge.options import Options as Options
from judge.record import Recorder as Recorder
from judge.site import Layout as Layout
from judge.site import Site as Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job
from judge.workloads.tickets import Tickets

from .clerks import CLERKS, Clerk, Saver
from .meaning import Meaning


class Clerks(Workload):
    """Restores, quotas, named runs, variables, drops and lists of users, on S3."""

    name, model = "clerks", Meaning
    defaults: ClassVar = {"faults": "ambushes", "clients": 4, "shard_grace": 6, "s3": True}
    layout = staticmethod(Tickets.layout)

    def hire(self, team: str, kinds: Iterable[type[Clerk]] = CLERKS) -> list[Clerk]:
        job, cluster = new_job(self), self.site.cluster
        others = cluster.node_credentials, cluster.credentials_of("eve")
        return [kind(job, f"{team}{n}-{kind.__name__.lower()}", *others) for n, kind in enumerate(kinds)]

    def working(self) -> contextlib.AbstractContextManager:
        return self.busy(self.hire("busy", [*CLERKS, *[Saver] * 4]) if self.options.clients else [])

    def busy(self, clerks: list[Clerk]) -> contextlib.AbstractContextManager:
        def work(clerk: Clerk, stop: threading.Event) -> None:
            rng = random.Random(f"{self.site.seed}/{clerk.workspace}/{clerk.run}")
            while not stop.is_set():
                clerk.attempt(clerk.change)
                time.sleep(rng.random())
                clerk.insist(clerk.look)

        return self.threads(clerks, work)

    def ambushed(self) -> list[Clerk]:
        return self.hire("ambushed")
