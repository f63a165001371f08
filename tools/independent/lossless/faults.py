"""Faults and drains that the documents say cost no step: one holder at a time, once every copy is back."""

import time

from harness.cluster import Cluster, Node

from ..clients import Job
from ..faults import Faults
from .clients import Caller

PATIENCE = 120


class Operator(Caller):
    def __init__(self, job: Job, cluster: Cluster) -> None:
        super().__init__(job, "operator")
        self.cluster, self.faults = cluster, Faults(cluster, job.folder, job.seed, None)
        self.session = self.connect(job.workspace)

    def run(self, seconds: float) -> None:
        """Begins with a calm, in which the neighbour alone could be to blame for an error."""
        deadline = time.monotonic() + seconds
        time.sleep(seconds / 10)
        kinds = ["kill_holder", "drain", "freeze_holder", "kill_parameter", "kill_during_a_drain"]
        kinds += ["kill_compute", "kill_holder_and_leader", "kill_during_a_rebuild"]
        turn = 0
        while time.monotonic() < deadline or turn < 2:
            kind, turn = kinds[turn % len(kinds)], turn + 1
            self.insist("fault", lambda kind=kind: self.inflict(kind), kind=kind)
            time.sleep(self.rng.random())

    def inflict(self, kind: str) -> None:
        self.await_health()
        self.faults.find_tasks()
        try:
            (getattr(self, kind, None) or getattr(self.faults, kind))()
            time.sleep(self.rng.choice([0.5, 2, 5]))
        finally:
            self.faults.heal()
        self.await_health()

    def holders(self) -> list[set[str]]:
        """For each shard, the machines that are up and hold it."""
        machines = self.cluster.ask_status()["machines"]
        up = {task["name"]: it["name"] for it in machines for task in it["tasks"] if it["up"] and task["up"]}
        return [
            {up[task] for task in (home, *standbys) if task in up}
            for variable in self.session.variables()
            for home, standbys in zip(variable.homes, variable.standbys, strict=True)
        ]

    def await_health(self) -> None:
        deadline = time.monotonic() + PATIENCE
        while True:
            # A read is answered only once the leader has dealt with whatever was lost before it.
            self.session.read("book")
            status = self.session.status()
            (workspace,) = (it for it in status["workspaces"] if it["name"] == self.job.workspace)
            whole = all(task["up"] for machine in status["machines"] for task in machine["tasks"])
            if whole and not workspace["missing_copies"] and all(len(it) == 2 for it in self.holders()):
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"copies are still missing: {self.holders()}")
            time.sleep(0.2)

    def a_holder(self) -> str:
        return self.rng.choice(sorted(set().union(*self.holders())))

    def nodes_of(self, machine: str) -> list[Node]:
        return [node for node in self.cluster.machines if node.name == machine]

    def kill_holder(self) -> None:
        self.faults.kill(self.nodes_of(self.a_holder()))

    def freeze_holder(self) -> None:
        self.faults.freeze(self.nodes_of(self.a_holder()))
        time.sleep(3)

    def kill_holder_and_leader(self) -> None:
        self.faults.kill(self.faults.leader() + self.nodes_of(self.a_holder()))

    def kill_during_a_rebuild(self) -> None:
        self.kill_holder()
        time.sleep(self.rng.uniform(0.9, 1.4))
        self.faults.kill_leader()

    def kill_during_a_drain(self) -> None:
        leaving = self.a_holder()
        victim = self.rng.choice([leaving, self.a_holder()])
        self.cluster.drain(leaving, wait=0)
        time.sleep(self.rng.random() * 0.2)
        self.faults.kill(self.nodes_of(victim))
        time.sleep(2)
        self.insist("undrain", lambda: self.cluster.drain(leaving, undo=True))

    def drain(self) -> None:
        """A drained machine holds nothing, so losing it and another is still one loss."""
        machine = self.a_holder()

        def show(emptied: bool) -> dict:
            return {"emptied": emptied and all(machine not in it for it in self.holders())}

        if self.call("drain", lambda: self.cluster.drain(machine, wait=PATIENCE), show) is True:
            self.faults.kill(self.nodes_of(machine) + self.nodes_of(self.a_holder()))
        self.insist("undrain", lambda: self.cluster.drain(machine, undo=True))
