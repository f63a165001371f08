"""A cluster under TLS whose every node is a host of its own, started as an operator would start it."""

from __future__ import annotations

import concurrent.futures
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import stepwise as sw
from harness import folders
from harness.network import Loopback, Routed, open_network
from stepwise._local import executable, run_command
from stepwise._session.connection import Connection
from stepwise.errors import Error, LaunchError

PORT = 7400
START_SECONDS = 180
USER = "default"
DEFAULT_SHARD_GRACE_SECONDS = 45


@dataclass(eq=False)
class Node:
    """A master, or a machine: an agent and its tasks, which make one process group."""

    name: str
    host: str
    command: list[str]
    log: Path
    data: Path | None = None
    parameter_tasks: int = 0
    compute_tasks: int = 0
    zone: str | None = None
    old_disks: list[Path] = field(default_factory=list)
    process: subprocess.Popen | None = None
    gone: bool = False
    doomed: bool = False
    """Whether its process was killed on purpose, and not yet cleared away."""

    def start(self) -> None:
        """Does nothing if it runs already, since faults overlap."""
        if self.doomed:
            self.kill()
        if self.process is None and not self.gone:
            with self.log.open("ab") as log:
                level = os.environ.get("STEPWISE_LOG", "info")
                self.process = subprocess.Popen(
                    self.command,
                    env=os.environ | {"STEPWISE_LOG": f"{level},coverage=debug"},
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def signal(self, number: int) -> None:
        """Signals all of its processes. Its id cannot go to another, since only `kill` waits for it."""
        if self.process:
            os.killpg(self.process.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        if self.process:
            self.process.wait()
        self.process, self.doomed = None, False

    def kill_agent(self) -> None:
        """Leaves its tasks to notice."""
        if self.process:
            os.kill(self.process.pid, signal.SIGKILL)
            self.doomed = True

    def has_died(self) -> bool:
        """Whether it ended with nobody killing it."""
        flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
        return bool(self.process and not self.doomed and os.waitid(os.P_PID, self.process.pid, flags))

    def tasks(self) -> list[int]:
        """The ids of its agent's children."""
        children = []
        for stat in folders.entries("/proc", "[0-9]*/stat") if self.process else ():
            with contextlib.suppress(OSError, IndexError):
                if int(stat.read_text().rpartition(")")[2].split()[1]) == self.process.pid:
                    children.append(int(stat.parent.name))
        return sorted(children)

    def copy_disk(self) -> None:
        """Takes a backup as a careless operator would, while the master writes."""
        copy = self.data.with_name(f"{self.name}-backup-{time.monotonic_ns()}")
        with contextlib.suppress(OSError):
            shutil.copytree(self.data, copy)
        if copy.exists():
            self.old_disks.append(copy)
        if len(self.old_disks) > 3:
            shutil.rmtree(self.old_disks.pop(0))


class Access:
    """What users and an operator can do with a running cluster, whoever started it."""

    def __init__(self, address: str, authority: Path, store: Path | str) -> None:
        """`authority` is the folder that `stepwise credentials` writes."""
        self.address, self.store, self._authority = address, store, authority
        self.credentials, self.node_credentials = authority / "users" / USER, authority / "node"
        self.credentials_of(USER)

    def credentials_of(self, user: str) -> Path:
        """A user's credentials, which are made if need be."""
        folder = self.credentials.with_name(user)
        if not folder.exists():
            run_command("credentials", self._authority, f"--user={user}")
        return folder

    def session(
        self, workspace: str, run: str | None = None, user: str = USER, owner: str | None = None, **more: Any
    ) -> sw.RemoteSession:
        credentials = self.credentials_of(user)
        return sw.connect(self.address, workspace, run, owner=owner, credentials=credentials, **more)

    def allow(self, **allowance: Any) -> None:
        sw.allow(self.address, credentials=self.node_credentials, **allowance)

    def revoke(self, user: str) -> None:
        sw.revoke(self.address, user, credentials=self.node_credentials)

    def drain(self, machine: str, **how: Any) -> bool:
        return sw.drain(self.address, machine, credentials=self.node_credentials, **how)


class Cluster(Access):
    """It must be used from the main thread, with which its nodes end."""

    def __init__(
        self,
        folder: Path,
        network: Loopback | Routed,
        masters: int,
        shard_grace: float | None,
        store: str | None = None,
        build: Path | None = None,
    ) -> None:
        """`build` is the executable that its nodes run, if that is not this checkout's."""
        self.network, self._folder, self._build = network, folder, build or executable()
        (folder / "logs").mkdir(parents=True)
        self.client_host = network.add_host()
        hosts = [network.add_host() for _ in range(masters)]
        # Its `store` is the folder that holds its checkpoints, unless it was given a URL for them.
        super().__init__(
            ",".join(f"{host}:{PORT}" for host in hosts), folder / "credentials", folder / "store"
        )
        self.shard_grace = DEFAULT_SHARD_GRACE_SECONDS if shard_grace is None else shard_grace
        self._master_flags = [f"--store={store or self.store}"]
        self._master_flags += [] if shard_grace is None else [f"--shard-grace={shard_grace}"]
        self.masters = [self._master(f"master-{i}", host) for i, host in enumerate(hosts)]
        self.machines: list[Node] = []
        self.agent_flags: list[str] = []
        self._machines_made = 0

    @property
    def nodes(self) -> list[Node]:
        return [*self.masters, *self.machines]

    def add_machine(
        self, parameter_tasks: int, compute_tasks: int, zone: str | None = None, spare: bool = False
    ) -> Node:
        name, self._machines_made = f"machine-{self._machines_made}", self._machines_made + 1
        flags = [f"--parameter-tasks={parameter_tasks}", f"--compute-tasks={compute_tasks}"]
        flags += [f"--zone={zone}"] * bool(zone) + ["--spare"] * spare + self.agent_flags
        node = self._start(
            name, self.network.add_host(), ["agent", f"--name={name}", f"--join={self.address}", *flags]
        )
        node.zone = zone
        node.parameter_tasks, node.compute_tasks = parameter_tasks, compute_tasks
        self.machines.append(node)
        return node

    def remove_machine(self, node: Node) -> None:
        """It never comes back, whatever other faults meant to do with it."""
        node.kill()
        node.gone = True
        self.machines = [machine for machine in self.machines if machine is not node]

    def ask_status(self, seconds: float | None = None) -> dict:
        """What the leader says. It waits out an election, as any call does."""
        connection = Connection(self.address, None, self.credentials)
        try:
            return connection.start("Status").result(seconds)
        finally:
            connection.close(wait=False)

    def status(self, seconds: float) -> dict | None:
        """The same, or nothing if no leader answers in time. Faults use it to aim; no checker does."""
        with contextlib.suppress(Error, concurrent.futures.TimeoutError):
            return self.ask_status(seconds)
        return None

    def is_whole(self) -> bool:
        """Whether every machine is up and every shard has all its copies, on none but those."""
        status, names = self.status(0.3), {node.name for node in self.machines}
        return (
            status is not None
            and all(
                all(task["up"] for task in it["tasks"]) if it["name"] in names else not it["in_use"]
                for it in status["machines"]
            )
            and not any(workspace["missing_copies"] for workspace in status["workspaces"])
        )

    def leader(self, seconds: float = 0.3) -> Node | None:
        status = self.status(seconds)
        return status and next(node for node in self.masters if status["leader"] == f"{node.host}:{PORT}")

    def wait_until_up(self) -> None:
        deadline = time.monotonic() + START_SECONDS
        while time.monotonic() < deadline and not any(node.has_died() for node in self.nodes):
            machines = (self.status(2) or {"machines": []})["machines"]
            if sum(m["up"] and all(task["up"] for task in m["tasks"]) for m in machines) == len(
                self.machines
            ):
                return
            time.sleep(0.1)
        raise LaunchError(f"the cluster did not come up; see {self._folder / 'logs'}")

    def panics(self) -> list[tuple[str, str]]:
        """Each node that panicked, and where. An agent restarts its tasks, so only its log shows theirs."""
        logs = {log.stem: log.read_text(errors="replace") for log in (self._folder / "logs").iterdir()}
        return [
            (name, text[at : at + 300])
            for name, text in logs.items()
            if (at := text.find("panicked at")) >= 0
        ]

    def balancings(self) -> int:
        """How often a leader has set out to cut, move or join the pieces of a hot shard."""
        logs = (self._folder / "logs").iterdir()
        return sum(log.read_text(errors="replace").count("balancing a variable") for log in logs)

    def probes(self) -> Counter[str]:
        """At least how often its nodes have reached each of the cases that the engine marks with a probe."""
        hits: Counter[str] = Counter()
        for log in (self._folder / "logs").iterdir():
            for probe, count in re.findall(r"reached (\w+) (\d+) times", log.read_text(errors="replace")):
                hits[probe] += int(count)
        return hits

    def close(self) -> None:
        for node in self.nodes:
            node.kill()

    def _master(self, name: str, host: str) -> Node:
        data = self._folder / name
        flags = [f"--peers={self.address}", f"--data={data}", *self._master_flags]
        node = self._start(name, host, ["master", *flags])
        node.data = data
        return node

    def _start(self, name: str, host: str, arguments: list[str]) -> Node:
        credentials = self.node_credentials
        common = [f"--listen={host}:{PORT}", f"--credentials={credentials}", f"--die-with={os.getpid()}"]
        command = self.network.wrap(host, [str(self._build), *arguments, *common])
        node = Node(name, host, command, self._folder / "logs" / f"{name}.log")
        node.start()
        return node


@contextlib.contextmanager
def running(
    folder: Path,
    machines: Sequence[tuple[int, int]],
    *,
    spares: int = 0,
    zones: int = 0,
    shard_grace: float | None = None,
    store: str | None = None,
    agent_flags: Sequence[str] = (),
) -> Iterator[Cluster]:
    """Three masters and some machines, all up. It is an error if any of them panics."""
    with contextlib.closing(Cluster(folder, open_network(), 3, shard_grace, store)) as cluster:
        cluster.agent_flags = list(agent_flags)
        for index, counts in enumerate(machines):
            cluster.add_machine(*counts, zone=f"zone-{index % zones}" if zones else None)
        for _ in range(spares):
            cluster.add_machine(*map(max, zip(*machines, strict=True)), spare=True)
        cluster.wait_until_up()
        yield cluster
        if panics := cluster.panics():
            raise RuntimeError(f"nodes panicked: {panics}")


def layout(parameter_tasks: int, compute_tasks: int, machines: int) -> list[tuple[int, int]]:
    """Each machine's parameter and compute tasks. The kinds get machines in proportion to their numbers."""
    if machines == 1:
        return [(parameter_tasks, compute_tasks)]
    share = round(machines * parameter_tasks / (parameter_tasks + compute_tasks))
    holding = min(max(share, 1, machines - compute_tasks), parameter_tasks, machines - 1)

    def spread(tasks: int, over: int) -> list[int]:
        return [(tasks + index) // over for index in range(over)]

    return [(n, 0) for n in spread(parameter_tasks, holding)] + [
        (0, n) for n in spread(compute_tasks, machines - holding)
    ]
