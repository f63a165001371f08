"""Large feeds, fetches and reads, which go around the leader. NumPy replays even undone steps."""

import contextlib
from typing import ClassVar

from judge.needs import Need as Need
from judge.options import Options
from judge.record import Recorder
from judge.site import Layout, Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job as new_job

from . import model
from .clients import Client, Mover, Reader, Saver, Trainer, Writer
from .meaning import Meaning

CLIENTS = (Writer, Writer, Reader, Reader, Mover, Saver, Trainer)
PATIENCE_SECONDS = 90


class Bulk(Workload):
    """Large feeds, fetches and reads, moves, saves and a training loop, with one copy and two."""

    name, model = "bulk", Meaning
    defaults: ClassVar = {"faults": "singles", "links": True}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        record = Recorder(self.folder / "calls.jsonl")
        self.clients = [
            kind(site, record, f"{'fit' if kind is Trainer else 'bulk'}-{name}", f"{name}-{index}", copies)
            for name, copies in model.COPIES.items()
            for index, kind in enumerate(CLIENTS)
        ]
        for client in self.clients:
            client.turn()

    @staticmethod
    def layout(options: Options) -> Layout:
        return Layout([(1, 0), (1, 0), (1, 0), (2, 0), (0, 4), (0, 4)])

    def working(self) -> contextlib.AbstractContextManager:
        return self.threads(self.clients, Client.work, PATIENCE_SECONDS)

    def survey(self) -> None:
        for client in {it.workspace: it for it in self.clients if isinstance(it, Reader | Trainer)}.values():
            client.attempt(client.survey)

    def has_worked_since(self, since: float) -> bool:
        return all(it.succeeded > since for it in self.clients)

    def is_whole(self) -> bool:
        return self.site.cluster.is_whole()
