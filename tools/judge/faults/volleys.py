"""Faults of nodes that stay in force until all are healed together. Three more schedules build on these."""

import time
from collections.abc import Callable, Sequence
from typing import ClassVar, NamedTuple

from harness import inject
from harness.cluster import Node
from judge.checks.causes import HarmKind
from judge.faults.driver import ANY_COPIES, ONE_COPY, Driver, Kind
from judge.needs import Need
from judge.site import Site
from judge.workload import Workload

LEADER_SECONDS = 30
TASKS_SECONDS = 3

WEIGHTS = {
    "kill_compute": 3,
    "kill_parameter": 3,
    "kill_machine": 3,
    "kill_leader": 4,
    "freeze_task": 3,
    "freeze_machine": 3,
    "freeze_leader": 4,
    "freeze_quorum": 1,
    "wipe_master": 2,
    "rewind_master": 2,
    "spoil_quorum": 1,
    "wipe_all_masters": 1,
    "rewind_all_masters": 1,
    "full_stop": 1,
    "full_stop_and_wipe": 1,
}


class Task(NamedTuple):
    kind: str
    machine: Node
    pid: int | None


class Volleys(Driver):
    """Up to three faults of nodes at once, which often land on the recovery from the last."""

    KINDS: ClassVar = dict.fromkeys(WEIGHTS, Kind(ANY_COPIES)) | {
        "kill_compute": Kind(ONE_COPY),
        **dict.fromkeys(["kill_leader", "freeze_leader", "freeze_quorum"], Kind(needs=Need.OUTAGES)),
    }

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self.in_force: list[int] = []
        self.tasks: list[Task] = []
        self.frozen: list[Node | Task] = []
        self.dead: dict[str, Node] = {}
        self.heals: list[inject.Heal] = []

    def prepare(self) -> None:
        self.find_tasks()
        self.copy_disks()

    def run(self) -> None:
        self.prepare()
        deadline = time.monotonic() + self.options.seconds
        while time.monotonic() < deadline:
            # Often too short to recover in, so that faults also land on recoveries.
            time.sleep(self.rng.choice([0.3, 1, 3, 5, 7]))
            self.find_tasks()
            if self.rng.random() < 0.3:
                self.copy_disks()
            count = self.rng.choice([1, 1, 2, 3])
            for kind in self.rng.choices(self.kinds, [WEIGHTS[kind] for kind in self.kinds], k=count):
                self.inflict(kind)
                time.sleep(self.rng.choice([0, 0.05, 0.5]))
            # The longest outlasts the 30 s in which every call must be answered.
            hold = self.rng.choices([0, 1, 4, 10, 36], [5, 5, 4, 2, 1])[0]
            time.sleep(max(0, min(max(hold, self.options.hold), deadline - time.monotonic())))
            self.heal()

    def inflict(self, kind: str) -> None:
        self.in_force.append(self.begin_fault(kind, unsettled=True))
        getattr(self, kind)()

    def heal(self) -> None:
        inject.together(self.heals)()
        for name in self.rng.sample(sorted(self.dead), len(self.dead)):
            self.dead[name].start()
        self.note_healed("death", "silence", "disk")
        while self.in_force:
            self.record.end(self.in_force.pop())
        self.frozen, self.dead, self.heals = [], {}, []

    def find_tasks(self) -> None:
        """Only the leader can tell which process is which task. Without one, the last list stands."""
        if status := self.cluster.status(TASKS_SECONDS):
            tasks = {machine["name"]: machine["tasks"] for machine in status["machines"]}
            self.tasks = [
                Task(task["kind"], machine, task["pid"])
                for machine in self.cluster.machines
                for task in tasks.get(machine.name, [])
            ]

    def strike_task(
        self, kind: str, harm: HarmKind, strike: Callable[[Node, int | None], inject.Heal]
    ) -> list[Task]:
        tasks = [task for task in self.tasks if task.kind == kind]
        tasks = self.rng.sample(tasks, min(1, len(tasks)))
        self.note(harm, [task.machine for task in tasks], spares_shards=kind == "compute")
        self.heals += [strike(task.machine, task.pid) for task in tasks]
        return tasks

    def masters(self, count: int = 1) -> list[Node]:
        return self.rng.sample(self.cluster.masters, count)

    def quorum(self) -> list[Node]:
        return self.masters(len(self.cluster.masters) // 2 + 1)

    def leader(self) -> list[Node]:
        # Asking could take as long as the fault that is already in force.
        is_harmed = any(node in self.cluster.masters for node in [*self.frozen, *self.dead.values()])
        leader = None if is_harmed else self.cluster.leader(LEADER_SECONDS)
        return [leader] if leader else self.masters()

    def machine(self) -> list[Node]:
        return self.rng.sample(self.cluster.machines, 1)

    def kill(self, nodes: Sequence[Node]) -> inject.Heal:
        self.dead |= {node.name: node for node in nodes}
        return super().kill(nodes)

    def freeze(self, nodes: Sequence[Node]) -> inject.Heal:
        self.heals.append(super().freeze(nodes))
        self.frozen += nodes
        return self.heals[-1]

    def copy_disks(self) -> None:
        thaw = inject.freeze(self.cluster.masters)
        time.sleep(0.05)
        for master in self.cluster.masters:
            master.data.mkdir(parents=True, exist_ok=True)
            master.copy_disk()
        thaw()

    def spoil(self, masters: list[Node], rewind: bool) -> None:
        self.swap_disks({master: master.old_disks[-1] if rewind else None for master in masters})

    def kill_compute(self) -> None:
        self.strike_task("compute", "death", inject.kill_task)

    def kill_parameter(self) -> None:
        self.strike_task("parameter", "death", inject.kill_task)

    def kill_machine(self) -> None:
        self.kill(self.machine())

    def kill_leader(self) -> None:
        self.kill(self.leader())

    def freeze_task(self) -> None:
        self.frozen += self.strike_task(
            self.rng.choice(["parameter", "compute"]), "silence", inject.freeze_task
        )

    def freeze_machine(self) -> None:
        self.freeze(self.machine())

    def freeze_leader(self) -> None:
        self.freeze(self.leader())

    def freeze_quorum(self) -> None:
        self.freeze(self.quorum())

    def wipe_master(self) -> None:
        self.spoil(self.masters(), rewind=False)

    def rewind_master(self) -> None:
        self.spoil(self.leader(), rewind=True)

    def spoil_quorum(self) -> None:
        self.spoil(self.quorum(), rewind=self.rng.random() < 0.5)

    def wipe_all_masters(self) -> None:
        self.spoil(self.cluster.masters, rewind=False)

    def rewind_all_masters(self) -> None:
        self.spoil(self.cluster.masters, rewind=True)

    def full_stop(self) -> None:
        self.kill(self.cluster.nodes)

    def full_stop_and_wipe(self) -> None:
        self.full_stop()
        self.wipe_all_masters()
