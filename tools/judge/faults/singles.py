"""One fault at a time. The next waits until all copies are whole and every client has got on again."""

import time
from collections.abc import Callable, Sequence
from typing import ClassVar

from harness import inject
from harness.cluster import Node
from harness.inject import Heal
from judge.faults.driver import ONE_COPY, Driver, Kind, hold_no_shards
from judge.needs import Need
from judge.waiting import hold

CALM_SECONDS = 90
OF_NODES = ("kill_{}", "freeze_{}", "cut_{}_from_masters", "cut_{}_from_agents", "cut_{}_from_clients")
OF_MACHINES = (*OF_NODES, "kill_{}_agent", "kill_{}_task", "freeze_{}_task", "stutter_{}_tasks")
PAIRS = {
    harm.format(role): (harm, role)
    for role in ("leader", "holder", "worker")
    for harm in (OF_NODES if role == "leader" else OF_MACHINES)
}


class Singles(Driver):
    """One short fault after another, of a task, an agent, a link or the leader."""

    KINDS: ClassVar = {
        name: Kind(ONE_COPY * name.startswith("kill_holder"), Need.CUTS if "cut" in name else Need.NOTHING)
        for name in PAIRS
    }

    def run(self) -> None:
        deadline = time.monotonic() + self.options.seconds
        while True:
            for kind in self.rng.sample(self.kinds, len(self.kinds)):
                with self.fault(kind) as found:
                    self.strike(*PAIRS[kind])
                    found["resumed"] = self.settle(CALM_SECONDS, pause=0.1)
                if not found["resumed"] or time.monotonic() > deadline:
                    return

    def strike(self, harm: str, role: str) -> None:
        victim, kills = self.victim(role), harm.startswith("kill")
        also = self.cluster.machines if harm.endswith("from_agents") else []
        self.note("death" if kills else "silence", [victim, *also], hold_no_shards([victim]))
        hold(self.harms(victim)[harm](), self.rng.choice([0.1, 0.5, 1] if kills else [0.3, 1.5, 4, 7]))
        self.note_healed()

    def victim(self, role: str) -> Node:
        if role == "leader":
            return self.cluster.leader(5) or self.cluster.masters[0]
        return self.rng.choice(self.holders if role == "holder" else self.workers)

    def harms(self, node: Node) -> dict[str, Callable[[], Heal]]:
        return {
            "kill_{}": lambda: inject.kill([node]),
            "freeze_{}": lambda: inject.freeze([node]),
            "cut_{}_from_masters": lambda: self.sever(node, self.cluster.masters),
            "cut_{}_from_agents": lambda: self.sever(node, self.cluster.machines),
            "cut_{}_from_clients": lambda: inject.cut_from_here(self.site.network, node),
            "kill_{}_agent": lambda: inject.kill_agent(node),
            "kill_{}_task": lambda: inject.kill_task(node, self.rng.choice(node.tasks())),
            "freeze_{}_task": lambda: inject.freeze_task(node, self.rng.choice(node.tasks())),
            "stutter_{}_tasks": lambda: self.stutter(node),
        }

    def sever(self, node: Node, others: Sequence[Node]) -> Heal:
        out = [(node.host, it.host) for it in others if it is not node]
        back = [(to, source) for source, to in out]
        return inject.cut(self.site.network, self.rng.choice([out, back, out + back]))

    def stutter(self, node: Node) -> Heal:
        for _ in range(20):
            wake = inject.freeze_task(node, self.rng.choice(node.tasks() or [None]))
            hold(wake, self.rng.uniform(0, 0.1))
        return inject.nothing
