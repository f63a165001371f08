"""Machines that join, and machines whose hosts steal their time."""

import threading
import time
from pathlib import Path

import numpy as np

import stepwise as sw
from harness import inject
from harness.threads import at_work
from judge.waiting import wait_until
from judge.workloads.job import digest

from .stage import Stage

USER, REPLICAS = "grace", 96


def train(session: sw.Session, delay: int) -> tuple[str, str]:
    """Gives the weights after a loop, and the plan that it ended on."""
    g, init = sw.Graph(), sw.init.normal(std=0.1)
    table, dense = (
        g.variable("table", (9_000, 64), init=init, shards=3),
        g.variable("dense", (64, 256), init=init),
    )
    ids = g.input("ids", (REPLICAS * 64,), "int64")
    loss = sw.replicate(lambda ids: sw.square(sw.tanh(table[ids] @ dense) - 1).mean(1), REPLICAS)(ids).mean()
    step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss, delay=delay))
    batches = ({ids: np.random.default_rng(it).zipf(1.1, ids.shape) % 9_000} for it in range(200))
    sw.fit(step, batches, save_every=50, on_result=lambda *_: time.sleep(0.03), progress=False)
    return digest(session.read(table), session.read(dense)), step.explain()


def stolen_time(site: Stage) -> None:
    """Each compute machine reads a made-up /proc/stat, by which the steady quarter of them keeps changing."""
    stats: list[Path] = []
    steady: list[Path] = []

    def write_stats(_: None, stop: threading.Event) -> None:
        ticks = {path: np.zeros(2, int) for path in stats}
        while not stop.wait(0.3):
            for path, both in ticks.items():
                both += [10_000, 0] if path in steady else [3_000, 7_000]
                with path.open("r+") as file:
                    file.write(f"cpu {both[0]:12} 0 0 0 0 0 0 {both[1]:12} 0 0\n")

    with site.training(machines=[(1, 0)] * 3 + [(0, 2)] * 24) as cluster:
        with site.phase("the compute machines restart"):
            for machine in cluster.machines[3:]:
                stats.append(site.folder / f"{machine.name}.stat")
                stats[-1].touch()
                script = 'mount --bind "$0" /proc/stat && exec "$@"'
                machine.command = ["unshare", "--mount", "sh", "-c", script, stats[-1], *machine.command]
            inject.kill(cluster.machines[3:])()
        with at_work([None], write_stats):
            for delay in (0, 2):
                with cluster.session(f"delay-{delay}", "night", USER) as session, sw.serial() as twin:
                    for _ in range(2):
                        steady[:] = site.rng.sample(stats, len(stats) // 4)
                        found, plan = site.under_a_fault(lambda it=session, delay=delay: train(it, delay))
                        site.expect("serial", found == train(twin, delay)[0], plan)


def joining_machines(site: Stage) -> None:
    """Parameter machines that join get their share of the homes, which costs no step."""
    with (
        site.training(machines=[(1, 0), (1, 0), (0, 1)]) as cluster,
        cluster.session("wide", user=USER) as session,
    ):
        session.compile(updates=sw.Graph().variable("table", (24_000, 256), shards=12).add(1)).run()

        def are_level() -> bool:
            homes = session.variables()[0].homes
            return len(set(homes)) == 4 and min(map(homes.count, homes)) >= 2

        with site.phase("two machines join", errors=()):
            for _ in range(2):
                cluster.add_machine(1, 0)
            site.expect("levelling", wait_until(are_level, 120), str(session.variables()[0].homes))
        site.expect("serial", (session.read("table") == 1).all(), "the values")


SCENARIOS = [stolen_time, joining_machines]
