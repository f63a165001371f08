"""Faults for a local cluster, drawn from a seed, several at once."""

import contextlib
import os
import random
import shutil
import signal
import time
from pathlib import Path

import stepwise as sw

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


def descends_from_us(pid: int) -> bool:
    """A listed task may be long dead, and its number someone else's."""
    with contextlib.suppress(OSError):
        while pid > 1:
            pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
            if pid == os.getpid():
                return True
    return False


def send(node: sw.Node, number: signal.Signals) -> None:
    if node.pid and descends_from_us(node.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(node.pid, number)


def await_death(node: sw.Node) -> None:
    with contextlib.suppress(OSError):
        while Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z":
            time.sleep(0.01)


class Faults:
    def __init__(self, cluster: sw.LocalCluster, folder: Path, seed: int, kinds: list[str] | None) -> None:
        self.cluster, self.rng = cluster, random.Random(seed)
        self.kinds = kinds or list(WEIGHTS)
        self.copies = folder / "old-disks"
        self.journal = (folder / "faults.txt").open("w", buffering=1)
        self.nodes = cluster.nodes()
        self.frozen: list[sw.Node] = []
        self.dead: dict[str, sw.Node] = {}
        self.copy_disks()

    def run(self, seconds: float, least_hold: float = 0) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            # Often too short to recover in, so that faults also land on recoveries.
            time.sleep(self.rng.choice([0.3, 1, 3, 5, 7]))
            self.nodes = self.cluster.nodes()
            if self.rng.random() < 0.3:
                self.copy_disks()
            count = self.rng.choice([1, 1, 2, 3])
            for kind in self.rng.choices(self.kinds, [WEIGHTS[kind] for kind in self.kinds], k=count):
                print(f"{time.monotonic():.3f} {kind}", file=self.journal)
                getattr(self, kind)()
                time.sleep(self.rng.choice([0, 0.05, 0.5]))
            # The longest outlasts the 30 s in which every call must be answered.
            hold = self.rng.choices([0, 1, 4, 10, 36], [5, 5, 4, 2, 1])[0]
            time.sleep(max(0, min(max(hold, least_hold), deadline - time.monotonic())))
            self.heal()
        shutil.rmtree(self.copies)

    def heal(self) -> None:
        for node in self.frozen:
            send(node, signal.SIGCONT)
        for name in self.rng.sample(sorted(self.dead), len(self.dead)):
            self.cluster.restart(name)
        print(f"{time.monotonic():.3f} healed {sorted(self.dead)}", file=self.journal)
        self.frozen, self.dead = [], {}

    def having(self, *roles: str) -> list[sw.Node]:
        return [node for node in self.nodes if node.role in roles]

    def some(self, *roles: str, count: int = 1) -> list[sw.Node]:
        nodes = self.having(*roles)
        return self.rng.sample(nodes, min(count, len(nodes)))

    def quorum(self) -> list[sw.Node]:
        return self.some("master", count=len(self.having("master")) // 2 + 1)

    def leader(self) -> list[sw.Node]:
        # Asking could take as long as the fault that is already in force.
        if not any(node.role == "master" for node in [*self.frozen, *self.dead.values()]):
            with contextlib.suppress(sw.Error):
                return [self.cluster.leader()]
        return self.some("master")

    def machine(self) -> list[sw.Node]:
        (agent,) = self.some("agent")
        return [n for n in self.having("agent", "parameter", "compute") if n.machine == agent.machine]

    def kill(self, nodes: list[sw.Node]) -> None:
        for node in nodes:
            send(node, signal.SIGKILL)
        self.dead |= {node.name: node for node in nodes if node.role in ("master", "agent")}

    def freeze(self, nodes: list[sw.Node]) -> None:
        for node in nodes:
            send(node, signal.SIGSTOP)
        self.frozen += nodes

    def copy_disks(self) -> None:
        masters = self.having("master")
        for node in masters:
            send(node, signal.SIGSTOP)
        time.sleep(0.05)
        shutil.rmtree(self.copies, ignore_errors=True)
        for node in masters:
            node.data.mkdir(parents=True, exist_ok=True)
            shutil.copytree(node.data, self.copies / node.name)
            send(node, signal.SIGCONT)

    def spoil(self, masters: list[sw.Node], rewind: bool) -> None:
        self.kill(masters)
        for node in masters:
            if node.pid and descends_from_us(node.pid):
                await_death(node)
            shutil.rmtree(node.data, ignore_errors=True)
            if rewind:
                shutil.copytree(self.copies / node.name, node.data)

    def kill_compute(self) -> None:
        self.kill(self.some("compute"))

    def kill_parameter(self) -> None:
        self.kill(self.some("parameter"))

    def kill_machine(self) -> None:
        self.kill(self.machine())

    def kill_leader(self) -> None:
        self.kill(self.leader())

    def freeze_task(self) -> None:
        self.freeze(self.some(self.rng.choice(["parameter", "compute"])))

    def freeze_machine(self) -> None:
        self.freeze(self.machine())

    def freeze_leader(self) -> None:
        self.freeze(self.leader())

    def freeze_quorum(self) -> None:
        self.freeze(self.quorum())

    def wipe_master(self) -> None:
        self.spoil(self.some("master"), rewind=False)

    def rewind_master(self) -> None:
        self.spoil(self.leader(), rewind=True)

    def spoil_quorum(self) -> None:
        self.spoil(self.quorum(), rewind=self.rng.random() < 0.5)

    def wipe_all_masters(self) -> None:
        self.spoil(self.having("master"), rewind=False)

    def rewind_all_masters(self) -> None:
        self.spoil(self.having("master"), rewind=True)

    def full_stop(self) -> None:
        self.kill(self.nodes)

    def full_stop_and_wipe(self) -> None:
        self.full_stop()
        self.wipe_all_masters()
