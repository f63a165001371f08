"""Faults and drains that the documents say cost no step: one holder at a time, once every copy is back."""

import random
import time
from collections.abc import Sequence
from typing import ClassVar

from harness.cluster import Node
from judge.faults.driver import ONE_COPY, Kind
from judge.faults.volleys import Volleys
from judge.site import Site
from judge.waiting import wait_until
from judge.workload import Workload

PATIENCE = 120


class Failovers(Volleys):
    """One holder is lost or drained at a time, so two copies must lose no step."""

    KINDS: ClassVar = dict.fromkeys(
        [
            *("kill_holder", "drain", "freeze_holder", "kill_parameter", "kill_during_a_drain"),
            *("kill_compute", "kill_holder_and_leader", "kill_during_a_rebuild"),
        ],
        Kind(ONE_COPY),
    )

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self.draw = random.Random(f"{site.seed}/operator")

    def run(self) -> None:
        """Begins with a calm, in which only another user could be to blame for an error."""
        deadline = time.monotonic() + self.options.seconds
        time.sleep(self.options.seconds / 10)
        turn, is_well = 0, True
        while is_well and (time.monotonic() < deadline or turn < 2):
            is_well, turn = self.strike(self.kinds[turn % len(self.kinds)]), turn + 1
            time.sleep(self.draw.random())

    def strike(self, kind: str) -> bool:
        with self.fault(kind) as found:
            if is_whole := wait_until(self.is_whole, PATIENCE):
                self.find_tasks()
                getattr(self, kind)()
                time.sleep(self.draw.choice([0.5, 2, 5]))
                self.heal()
            found["resumed"] = is_whole and self.settle(PATIENCE)
        return found["resumed"]

    def a_holder(self) -> str:
        return self.draw.choice(self.machines_in_use() or [it.name for it in self.holders])

    def nodes_of(self, machine: str) -> list[Node]:
        return [node for node in self.cluster.machines if node.name == machine]

    def kill_holder(self) -> None:
        self.kill(self.nodes_of(self.a_holder()))

    def freeze_holder(self) -> None:
        self.freeze(self.nodes_of(self.a_holder()))
        time.sleep(3)

    def kill_holder_and_leader(self) -> None:
        self.kill(self.leader() + self.nodes_of(self.a_holder()))

    def kill_during_a_rebuild(self) -> None:
        self.kill_holder()
        time.sleep(self.draw.uniform(0.9, 1.4))
        self.kill_leader()

    def kill_during_a_drain(self) -> None:
        leaving = self.a_holder()
        victim = self.draw.choice([leaving, self.a_holder()])
        self.order_drain(leaving, wait=0)
        time.sleep(self.draw.random() * 0.2)
        self.kill(self.nodes_of(victim))
        time.sleep(2)
        self.undo_drain(leaving, PATIENCE)

    def drain(self) -> None:
        """A drained machine holds nothing, so losing it and another is still one loss."""
        machine = self.a_holder()
        if self.order_drain(machine, must_empty=True, wait=PATIENCE):
            self.kill(self.nodes_of(machine) + self.nodes_of(self.a_holder()))
        self.undo_drain(machine, PATIENCE)
