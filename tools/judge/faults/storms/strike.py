"""What a fault is given: a way to choose its targets and its length."""

from __future__ import annotations

import random
from collections.abc import Sequence
from dataclasses import dataclass, field

from harness.cluster import Cluster, Node
from judge.checks.causes import HarmKind


@dataclass
class Strike:
    """One occurrence of a fault: what it may use, and what it tells the records before its first yield."""

    cluster: Cluster
    rng: random.Random
    longest_seconds: float
    harm: HarmKind | None = "silence"
    """What it does to its targets. One that does no harm excuses no error."""
    targets: list[str] = field(default_factory=list)
    may_lose_steps: bool = False
    """Whether it could excuse a rollback."""

    def aim(self, nodes: Sequence[Node]) -> Sequence[Node]:
        self.targets += [node.name for node in nodes]
        self.may_lose_steps |= any(node.parameter_tasks for node in nodes)
        return nodes

    def machine(self) -> Node:
        return self.aim([self.rng.choice(self.cluster.machines)])[0]

    def master(self) -> Node:
        return self.aim([self.rng.choice(self.cluster.masters)])[0]

    def leader(self) -> Node:
        """Any master, if none leads."""
        fallback = self.rng.choice(self.cluster.masters)
        return self.aim([self.cluster.leader() or fallback])[0]

    def most_masters(self) -> Sequence[Node]:
        masters = self.cluster.masters
        return self.aim(self.rng.sample(masters, self.rng.randint(len(masters) // 2 + 1, len(masters))))

    def seconds(self) -> float:
        """Mostly about as long as it takes to detect a failure; sometimes a blink, or past every patience."""
        limit = self.rng.choices((0.5, 6, 16, 40), weights=(4, 12, 3, 1))[0]
        return self.rng.uniform(limit / 6, limit) * min(1, self.longest_seconds / limit)
