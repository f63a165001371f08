"""One fault at a time. The next waits until all copies are whole and every client has got on again."""

import random
import time
from collections.abc import Callable, Sequence

from harness import inject
from harness.cluster import Cluster, Node
from harness.inject import Heal

from .clients import Client, Record

CALM_SECONDS = 90


def kinds(cluster: Cluster, draw: random.Random) -> dict[str, Callable[[], Heal]]:
    """Only those whose names begin with `kill_holder` may cost steps, and only with one copy."""

    def cut(node: Node, others: Sequence[Node]) -> Heal:
        out = [(node.host, it.host) for it in others if it is not node]
        back = [(to, source) for source, to in out]
        return inject.cut(cluster.network, draw.choice([out, back, out + back]))

    def stutter(node: Node) -> Heal:
        for _ in range(20):
            wake = inject.freeze_task(node, draw.choice(node.tasks() or [None]))
            time.sleep(draw.uniform(0, 0.1))
            wake()
        return inject.nothing

    harms: dict[str, Callable[[Node], Heal]] = {
        "kill_{}": lambda it: inject.kill([it]),
        "freeze_{}": lambda it: inject.freeze([it]),
        "cut_{}_from_masters": lambda it: cut(it, cluster.masters),
        "cut_{}_from_agents": lambda it: cut(it, cluster.machines),
        "cut_{}_from_clients": lambda it: inject.cut_from_here(cluster.network, it),
    }
    of_machines = harms | {
        "kill_{}_agent": inject.kill_agent,
        "kill_{}_task": lambda it: inject.kill_task(it, draw.choice(it.tasks())),
        "freeze_{}_task": lambda it: inject.freeze_task(it, draw.choice(it.tasks())),
        "stutter_{}_tasks": stutter,
    }
    victims = {
        "leader": lambda: cluster.leader(5) or cluster.masters[0],
        "holder": lambda: draw.choice([it for it in cluster.machines if it.parameter_tasks]),
        "worker": lambda: draw.choice([it for it in cluster.machines if it.compute_tasks]),
    }
    return {
        name.format(role): lambda harm=harm, victim=victim: harm(victim())
        for role, victim in victims.items()
        for name, harm in (harms if role == "leader" else of_machines).items()
        if cluster.network.can_cut or not name.startswith("cut")
    }


def strike(
    cluster: Cluster, record: Record, clients: Sequence[Client], seed: int, seconds: float, only: str
) -> None:
    draw, deadline = random.Random(seed), time.monotonic() + seconds
    faults = {name: it for name, it in kinds(cluster, draw).items() if only in name}
    while True:
        for name in draw.sample(list(faults), len(faults)):
            with record.call("fault", name=name) as it:
                heal = faults[name]()
                time.sleep(draw.choice([0.1, 0.5, 1] if name.startswith("kill") else [0.3, 1.5, 4, 7]))
                heal()
                it["healed"] = time.monotonic()
                it["is_calm"] = calms_down(cluster, clients)
                it["died"] = [node.name for node in cluster.nodes if node.has_died()]
            if not it["is_calm"] or time.monotonic() > deadline:
                return


def calms_down(cluster: Cluster, clients: Sequence[Client]) -> bool:
    since = time.monotonic()
    while time.monotonic() < since + CALM_SECONDS:
        if all(it.succeeded > since for it in clients) and cluster.is_whole():
            return True
        time.sleep(0.1)
    return False
