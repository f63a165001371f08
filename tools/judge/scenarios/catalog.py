"""A random walk of creations, steps, drops, saves, restores and faults on tight tasks, beside a model."""

import contextlib
import copy
import dataclasses
from collections import Counter
from collections.abc import Callable, Collection
from typing import Any

import numpy as np

import stepwise as sw
from harness import inject
from judge.waiting import wait_until
from judge.workloads.chains.clients import USER

from .stage import Stage, Stuck

TURNS = 250
WIDTH = 128
ROWS = [4, 4, 4, 100 * 1024, 300 * 1024]


@dataclasses.dataclass
class State:
    live: dict[str, int] = dataclasses.field(default_factory=dict)
    """Each variable's serial number."""
    steps: Counter[int] = dataclasses.field(default_factory=Counter)
    history: list[tuple[int, str]] = dataclasses.field(default_factory=list)


class Walker:
    """Each variable starts from its own serial number, so its value tells it from its namesakes."""

    def __init__(self, site: Stage) -> None:
        self.site, self.rng = site, site.rng
        self.session = site.cluster.session("catalog", "walker", USER)
        self.variables: dict[int, sw.Variable] = {}
        self.now, self.saved = State(), State()
        self.saves: dict[str, State] = {}
        self.keys = 0
        self.drops: list[tuple[str, int, list[tuple[int, str]]]] = []
        """The name and serial number of each dropped variable, and the steps that stood then."""
        self.used: set[int] = set()
        self.has_undone_drops = False

    def insist(self, work: Callable[[], Any]) -> Any:
        for _ in range(5):
            try:
                return work()
            except sw.StepsLost as lost:
                self.roll_back(lost)
            except (sw.Unavailable, sw.OutcomeUnknown) as error:
                self.site.record.note("retry", why=str(error))
        raise Stuck

    def roll_back(self, lost: sw.StepsLost) -> None:
        for loss in lost.losses:
            self.site.record.note("loss", loss=repr(loss))
            self.go_back(loss.undone_drops)
        self.insist(lambda: self.session.acknowledge(lost))

    def go_back(self, undone_drops: Collection[str], is_restore: bool = False) -> None:
        """A variable that the checkpoint lacks returns to its first value, unless it replaced a namesake."""
        saved, undone = self.saved.live, set(self.now.history) - set(self.saved.history)
        late = [(name, serial) for name, serial, steps in self.drops if steps and steps[-1] in undone]
        live = {name: it for name, it in self.now.live.items() if name not in undone_drops}
        live |= {name: it for name, it in saved.items() if is_restore or (name, it) in late}
        self.has_undone_drops |= bool(undone_drops)
        for name, serial in late:
            is_hidden = serial in self.used and live.get(name, 0) > serial and live[name] != saved.get(name)
            self.site.expect("catalog", not is_hidden, f"a step that is run again would use a later {name}")
        for name in undone_drops:
            is_due = name in dict(late) or (is_restore and name in saved)
            self.site.expect("catalog", is_due, f"the drop of {name} followed no undone step, yet was undone")
        steps = Counter({serial: self.saved.steps[serial] for serial in live.values()})
        self.now = State(live, steps, list(self.saved.history))

    def create(self) -> None:
        name, serial = f"v{self.rng.randrange(6)}", len(self.variables) + 1
        if name not in self.now.live:
            g, shape = sw.Graph(copies=self.rng.choice([1, 1, 2])), (self.rng.choice(ROWS), WIDTH)
            variable = g.variable(name, shape, "int64", serial * 1000, shards=self.rng.randint(1, 3))
            self.variables[serial] = variable
            with contextlib.suppress(sw.PlacementError):
                self.insist(lambda: self.session.read(variable, [0]))
                self.now.live[name] = serial

    def step(self) -> None:
        if self.now.live:
            serial, self.keys = self.rng.choice(list(self.now.live.values())), self.keys + 1
            key = f"{serial}-{self.keys}"
            result = self.insist(lambda: self.session.compile(updates=self.update(serial)).run(key=key))
            self.now.history.append((result.step, key))
            self.now.steps[serial] += 1
            self.used.add(serial)

    def update(self, serial: int) -> object:
        """The variable is declared with as many shards as it has now."""
        name, shape = self.variables[serial].name, self.variables[serial].shape
        (shards,) = (it.shards for it in self.session.variables() if it.name == name)
        variable = sw.Graph().variable(name, shape, "int64", serial * 1000, shards=shards)
        return variable.scatter_add(np.array([0, shape[0] - 1]), 1)

    def reshard(self) -> None:
        """It saves the workspace too. Only small variables are resharded, since it writes every row."""
        if small := [name for name, it in self.now.live.items() if self.variables[it].shape[0] == ROWS[0]]:
            name, shards = self.rng.choice(small), self.rng.randint(1, 3)
            self.save()
            with contextlib.suppress(sw.PlacementError):
                self.insist(lambda: self.session.reshard(name, shards, progress=False))

    def move(self) -> None:
        if self.now.live:
            name = self.rng.choice(sorted(self.now.live))
            with contextlib.suppress(sw.PlacementError):
                self.insist(lambda: self.session.move(name))

    def drop(self, chosen: str | None = None) -> None:
        if self.now.live:
            name = chosen or self.rng.choice(sorted(self.now.live))
            self.insist(lambda: self.session.drop(name))
            self.drops.append((name, self.now.live[name], list(self.now.history)))
            del self.now.steps[self.now.live.pop(name)]

    def save(self) -> None:
        checkpoint = self.insist(lambda: self.session.save(progress=False))
        self.saved = self.saves[checkpoint.id] = copy.deepcopy(self.now)

    def restore(self) -> None:
        if kept := [it.id for it in self.insist(self.session.checkpoints) if it.id in self.saves]:
            chosen = self.rng.choice(kept)
            with contextlib.suppress(sw.PlacementError):
                loss = self.insist(lambda: self.session.restore(chosen, progress=False))
                self.saved = self.saves[chosen]
                self.go_back(loss.undone_drops, is_restore=True)

    def fault(self) -> None:
        cluster = self.site.cluster
        harms = {
            "a machine": lambda: inject.kill([self.rng.choice(cluster.machines)]),
            "the leader": lambda: inject.kill([self.site.leader()]),
            "every node": lambda: inject.kill(cluster.nodes),
            "empty disks": lambda: inject.swap_disks(dict.fromkeys(cluster.masters)),
            "old disks": lambda: inject.swap_disks(
                {it: self.rng.choice([None, *it.old_disks]) for it in cluster.masters}
            ),
        }
        for master in cluster.masters if self.rng.random() < 0.4 else ():
            master.copy_disk()
        self.site.record.note("catalog_fault", name=(name := self.rng.choice(list(harms))))
        harms[name]()()
        cluster.wait_until_up()
        wait_until(self.site.masters_are_whole, 30)

    def look(self) -> dict[str, list[int]]:
        """Drops any unsaved variable that has just had to make way for one of the checkpoint's."""
        found = {}
        for it in self.session.variables():
            try:
                found[it.name] = self.session.read(it.name, [0, it.shape[0] - 1])[:, 0].tolist()
            except sw.Unavailable as error:
                serial = self.now.live.get(it.name)
                is_bare = (
                    serial not in (None, self.saved.live.get(it.name)) and not self.now.steps[serial or 0]
                )
                if not (is_bare and self.has_undone_drops and "no room" in str(error)):
                    raise
                self.drop(it.name)
        self.has_undone_drops = False
        return found

    def compare(self, after: str) -> None:
        found, history = self.insist(lambda: (self.look(), self.session.history()))
        wanted = {
            name: [serial * 1000 + self.now.steps[serial]] * 2 for name, serial in self.now.live.items()
        }
        self.site.record.note("turn", after=after, found=found, steps=len(history))
        # With nothing to read, the session has yet to hear of a rollback that the history shows.
        is_right = found == wanted and (not found or list(map(tuple, history)) == self.now.history)
        self.site.expect("catalog", is_right, f"after a {after}, it has {found}, and the model {wanted}")
        self.now.live = {name: rows[0] // 1000 for name, rows in found.items()}


def catalog(site: Stage) -> None:
    site.cluster = site.launch("cluster", [(1, 0), (1, 0), (0, 1)])
    walker = Walker(site)
    moves = {
        walker.create: 4,
        walker.step: 5,
        walker.drop: 2,
        walker.save: 2,
        walker.restore: 1,
        walker.reshard: 0.5,
        walker.move: 1,
        walker.fault: 2,
    }
    for move in site.rng.choices(list(moves), list(moves.values()), k=TURNS):
        move()
        walker.compare(move.__name__)


SCENARIOS = [catalog]
