"""Training and transfers on several workspaces, by clients that crash and carry on from their records.

`timeline` works out the one order that the record allows, and replays it. `meaning` gives it to the checker.
"""

import contextlib
from collections.abc import Iterator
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
from judge.workloads.job import new_job as new_job
from stepwise.bench.hostile import TASK_BYTES

from .load import Load
from .meaning import Meaning
from .workload import HOT_WIDTH, Shape


class Accounts(Workload):
    """Training and sparse transfers in several workspaces, by clients that crash and start again."""

    name, model, allows = "accounts", Meaning, Workload.allows | Need.FLIPPED_BITS
    defaults: ClassVar = dict(faults="storms", seconds=60, machines=5, shard_grace=20, clients=3, links=True)
    is_attacked_to_the_end = True

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        if self.options.survivable:
            self.allows = Need.OUTAGES

    @staticmethod
    def layout(options: Options) -> Layout:
        machines = layout(options.parameter_tasks, options.compute_tasks, options.machines)
        limits = [f"--{kind}-memory={TASK_BYTES}" for kind in ("parameter", "compute")]
        return Layout(machines, agent_flags=limits * options.hostile)

    @contextlib.contextmanager
    def working(self) -> Iterator[None]:
        site, options = self.site, self.options
        access = site.cluster.address, site.cluster.credentials
        self._load = Load(*access, self.folder, shapes(options), options.clients, site.seed, site.as_a_client)
        with contextlib.closing(self._load):
            with self.threads([self._load], Load.keep_tending):
                yield
            self._load.finish()

    def survey(self) -> None:
        self._load.audit()

    def has_worked_since(self, since: float) -> bool:
        return self._load.has_progressed(since)

    def is_whole(self) -> bool:
        return self.site.cluster.is_whole()


def shapes(options: Options) -> list[Shape]:
    """The first workspace uses every task. Narrower ones go on while a shard that they lack is away."""
    return [
        Shape(
            -(-options.parameter_tasks // 2**index),
            -(-options.compute_tasks // 3**index),
            max(options.width, HOT_WIDTH) if options.hot else options.width,
            options.copies or 1,
            options.hot,
            options.placer,
            options.cover,
        )
        for index in range(options.workspaces)
    ]
