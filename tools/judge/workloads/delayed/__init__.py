"""Training with a declared delay, held bit for bit to a reference that shares no code with the engine."""

import contextlib
from typing import ClassVar

from judge.options import Options
from judge.record import Recorder
from judge.site import Layout, Site
from judge.workload import Workload
from judge.workloads.client import Client

from .clients import Looper, Mover, Stepper
from .meaning import Meaning


class Delayed(Workload):
    """Delayed gradients, through loops, saves, restores, forks and moves, with one copy and two."""

    name, model = "delayed", Meaning
    defaults: ClassVar = {"faults": "singles", "links": True}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        common = site.cluster, Recorder(self.folder / "calls.jsonl"), site.data, site.seed
        self._learners = [
            kind(*common, f"{kind.__name__.lower()}{copies}", copies)
            for kind in (Looper, Stepper)
            for copies in (1, 2)
        ]
        self.clients = [*self._learners, *(Mover(*common, it.workspace, it.copies) for it in self._learners)]
        self.survey()

    @staticmethod
    def layout(options: Options) -> Layout:
        return Layout([(1, 0)] * 4 + [(0, 2)] * 4)

    def working(self) -> contextlib.AbstractContextManager:
        return self.threads(self.clients, Client.work)

    def survey(self) -> None:
        for learner in self._learners:
            learner.insist(learner.survey)

    def has_worked_since(self, since: float) -> bool:
        return all(it.worked_since > since for it in self._learners)
