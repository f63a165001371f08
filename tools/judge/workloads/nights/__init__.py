"""Nights of training. The clients use the public API alone, and the checker runs nothing of Stepwise."""

import contextlib
from collections.abc import Iterator
from typing import ClassVar

import stepwise as sw
from judge.needs import Need
from judge.options import Options as Options
from judge.record import Recorder
from judge.site import Layout as Layout
from judge.site import Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.client import Client
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job as new_job

from .keepers import Evaluator, Keeper
from .loops import Meddler, Nightly
from .meaning import Meaning

PATIENCE_SECONDS = 120


class Nights(Workload):
    """Names, forks, deltas, evaluations, growing folders and keyed tables, with one copy and two."""

    name, model, is_surveyed_from_the_store = "nights", Meaning, True
    allows = Workload.allows | Need.BACKUPS
    defaults: ClassVar = {"faults": "runbook", "seconds": 300, "links": True}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        self._record = Recorder(self.folder / "calls.jsonl")

        def pair(kind: type, stem: str) -> list:
            return [kind(site.cluster, self._record, site.data, site.seed, f"{stem}{n}", n) for n in (1, 2)]

        self._keepers, self._evaluators = pair(Keeper, "prod"), pair(Evaluator, "prod")
        for keeper, evaluator in zip(self._keepers, self._evaluators, strict=True):
            keeper.store, evaluator.keeper = site.store.direct_url, keeper
        self.clients = [*self._keepers, *pair(Nightly, "month"), *pair(Meddler, "meddled")]

    @contextlib.contextmanager
    def working(self) -> Iterator[None]:
        with self.threads([*self.clients, *self._evaluators], Client.work, PATIENCE_SECONDS):
            yield
        names = [it["name"] for it in self.site.status()["workspaces"]]
        self._record.note("leftovers", workspaces=[it for it in names if it.startswith("evaluation-")])

    def survey(self) -> None:
        for keeper in self._keepers:
            self.site.expect("work_resumes", keeper.insist(keeper.survey), f"the names of {keeper.workspace}")

    def has_worked_since(self, since: float) -> bool:
        return (
            min([it.worked_since for it in self.clients] + [it.saved_since for it in self._keepers]) > since
        )

    def holders(self) -> set[str]:
        tasks = set()
        for keeper in self._keepers:
            with contextlib.suppress(sw.Error), keeper.connect(keeper.workspace) as session:
                tasks |= {task for it in session.variables() for task in sum(it.standbys, it.homes)}
        return tasks
