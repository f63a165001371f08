"""Many features at once, in one workspace. journal/mixed-check.md lists the rules."""

import contextlib
import functools
import random
import time
from collections.abc import Callable, Iterator
from typing import ClassVar

from judge.needs import Need
from judge.options import Options
from judge.record import Recorder as Recorder
from judge.site import Layout, Site
from judge.waiting import PATIENCE as PATIENCE
from judge.workload import Workload
from judge.workloads.job import Job as Job
from judge.workloads.job import Size as Size
from judge.workloads.job import new_job as new_job

from .clients import (
    WORKSPACE,
    Bystander,
    Client,
    Hauler,
    Heir,
    Keeper,
    Meddler,
    Neighbour,
    Team,
    Trainer,
    Writer,
)
from .meaning import Meaning
from .shapes import SHAPES, SHARDS

USUAL_KINDS = ("train", "sparse", "count", "dense", "decay", "shift", "peek", "survey")
CAST = (Trainer, Meddler, Bystander, Bystander, Writer, Keeper, Heir, Neighbour)


class Mixed(Workload):
    """Training with owners, whole-variable steps, large writes, warm starts and revocations."""

    name, model = "mixed", Meaning
    defaults: ClassVar = {"faults": "damage", "shard_grace": 6, "copies": 1, "placer": "flat"}

    def __init__(self, site: Site) -> None:
        super().__init__(site)
        options, shape, copies = self.options, SHAPES[self.options.shape], self.options.copies or 1
        self.allows = Need.OUTAGES | Need.SCRUBS | (Need.ROLLBACKS if copies == 1 else Need.NOTHING)
        store = site.store.direct_url
        self._team = Team(site.cluster, store, self.folder, site.seed, copies, options.placer, shape)
        self._operator, self._closing = Client(self._team, "operator", 0), Client(self._team, "closing", 1)
        cast = [kind for kind in CAST if not (shape.is_tight and kind is Heir)]
        cast += [Hauler] if shape.heavy_kinds else []
        self.clients = [kind(self._team, f"{kind.__name__.lower()}-{i}", i) for i, kind in enumerate(cast, 2)]
        for kind in self._closing.light([*USUAL_KINDS, *shape.heavy_kinds]):
            self._closing.insist(lambda kind=kind: self._closing.compiled(kind))

    @staticmethod
    def layout(options: Options) -> Layout:
        shape = SHAPES[options.shape]
        memory = [f"--parameter-memory={shape.parameter_memory}", "--compute-memory=512MiB"]
        return Layout(shape.machines, zones=3, agent_flags=memory)

    def working(self) -> contextlib.AbstractContextManager:
        return self.threads(self.clients, Client.work)

    def survey(self) -> None:
        self._closing.insist(self._closing.save)
        self._closing.insist(self._closing.survey)

    def is_whole(self) -> bool:
        """A read is answered only once the leader has dealt with whatever was lost before it."""
        time.sleep(0.2)
        operator = self._operator
        status = (
            operator.ready() and operator.look() and operator.call("status", self.site.cluster.ask_status)
        )
        return bool(status) and self.site.shows_whole(status, WORKSPACE)

    def has_lost_steps(self) -> bool:
        operator = self._operator
        return bool(operator.ready() and operator.call("status", operator.session.losses))

    def move_shards(self, rng: random.Random) -> None:
        operator = self._operator
        for name in rng.choices(["table", "tally", "dense"], k=4):
            shard = 0 if name == "dense" else rng.randrange(SHARDS)
            if operator.ready():
                operator.call("move", functools.partial(operator.session.move, name, shard))

    @contextlib.contextmanager
    def damaging(self) -> Iterator[None]:
        """The live shards are the only good copy until the next save, so no shard is lost before that."""
        with self._team.intact_store:
            self._operator.insist(self._operator.look)
            self._team.restorable = []
            yield
            self._operator.insist(self._operator.save)

    def damage(self, do: Callable[[], None], kind: str) -> None:
        self._operator.call("damage", do, kind=kind)

    def scrub(self) -> None:
        with self._team.saving:
            operator = self._operator
        operator.insist(
            lambda: operator.call("scrub", lambda: {"count": len(operator.session.scrub())}, dict)
        )
