"""The honest user of the scenarios."""

import contextlib
from typing import ClassVar

from harness.memory import TASK_MIB
from judge.needs import Need as Need
from judge.options import Options
from judge.record import Recorder
from judge.site import Layout, Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job as new_job

from .clients import Trainer
from .meaning import Meaning

PATIENCE_SECONDS = 40


class Chains(Workload):
    """One small step at a time, and saves, with one copy and two, on tasks of little memory."""

    name, model = "chains", Meaning
    defaults: ClassVar = {"faults": "runbook", "links": True}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        self.record = Recorder(self.folder / "calls.jsonl")
        self.clients = [
            Trainer(self.record, site.cluster, name, copies, site.seed)
            for copies, name in enumerate(("one", "two"), 1)
        ]

    @staticmethod
    def layout(options: Options) -> Layout:
        return Layout(agent_flags=[f"--{kind}-memory={TASK_MIB}MiB" for kind in ("parameter", "compute")])

    def working(self) -> contextlib.AbstractContextManager:
        return self.threads(self.clients, Trainer.work, PATIENCE_SECONDS)

    def survey(self) -> None:
        for trainer in self.clients:
            self.survey_with(trainer)

    def survey_with(self, trainer: Trainer) -> None:
        self.site.expect("calls_end", not trainer.waiting_since, f"a call to {trainer.workspace}")
        if not trainer.waiting_since:
            self.site.expect("work_resumes", trainer.survey(), f"{trainer.workspace} can be read")

    def has_worked_since(self, since: float) -> bool:
        return all(trainer.committed_since > since for trainer in self.clients)
