"""Workspaces that come and go.

Hundreds are saved, dropped and made again under the same names, while a crowd saves one more at once. Each
step leaves a mark of its own and fetches all earlier marks, so every answer says exactly which steps stand.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from typing import ClassVar

from judge.checks.rules import BOUND_SECONDS
from judge.needs import Need
from judge.options import Options
from judge.record import Recorder
from judge.site import Layout, Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job as new_job

from .clients import Client, cast
from .meaning import Meaning


class Turnover(Workload):
    """Hundreds of workspaces that are saved, dropped and made again, and a crowd that saves one."""

    name, model, is_surveyed_from_the_store = "turnover", Meaning, True
    allows = Workload.allows | Need.BACKUPS | Need.TAKEOVERS
    defaults: ClassVar = {"faults": "backups", "shard_grace": 6}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        self.clients = cast(site.cluster, Recorder(self.folder / "calls.jsonl"), site.seed)

    @staticmethod
    def layout(options: Options) -> Layout:
        return Layout([(2, 0), (2, 0), (1, 1), (0, 2)])

    def working(self) -> contextlib.AbstractContextManager:
        return self.threads(self.clients, Client.work, patience=3 * BOUND_SECONDS)

    def survey(self) -> None:
        with ThreadPoolExecutor(len(self.clients)) as threads:
            list(threads.map(Client.survey, self.clients))
