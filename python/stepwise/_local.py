"""`sw.local`: real processes on this machine, run by `stepwise up` and steered through its pipes."""

from __future__ import annotations

import contextlib
import dataclasses
import json
import os
import shutil
import subprocess
import sysconfig
import tempfile
import threading
import time
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal

from stepwise._session.allowances import Priority, allow
from stepwise._session.connection import Connection, Folder
from stepwise._session.maintenance import drain
from stepwise._session.remote import RemoteSession, connect
from stepwise.errors import LaunchError, Unavailable

Role = Literal["master", "agent", "parameter", "compute"]
Memory = int | str | Sequence[int | str] | None
Speed = float | Sequence[float] | None

JOIN_PATIENCE_SECONDS = 120


@dataclasses.dataclass(frozen=True)
class Node:
    """One process of a local cluster."""

    role: Role
    name: str
    machine: str
    """A task's is its agent's name. A master counts as a machine of its own."""
    pid: int | None
    """As of when it was listed. None if it is known not to be running."""
    log: Path
    address: str | None = None
    """Where a master or an agent listens."""
    data: Path | None = None
    """A master's folder. No other node keeps anything on disk."""
    spare: bool = False


def local(
    parameter_tasks: int = 2,
    compute_tasks: int = 4,
    machines: int = 1,
    masters: int = 1,
    data: Folder | None = None,
    *,
    tls: bool = False,
    spares: int = 0,
    store: Folder | None = None,
    read_roots: Folder | Sequence[Folder] = (),
    shard_grace: float | None = None,
    parameter_memory: Memory = None,
    compute_memory: Memory = None,
    parameter_speed: Speed = None,
    compute_speed: Speed = None,
) -> LocalCluster:
    """Starts a cluster on this machine, and returns once every task is up. It cannot outlive this process.

    Args:
        parameter_tasks: How many tasks hold shards: `parameter-0` and up.
        compute_tasks: How many tasks only compute: `compute-0` and up.
        machines: How many machines to pose as. If several, each has one kind of task.
        masters: 1, or 3 or 5 to survive the loss of some.
        data: The folder for logs and checkpoints. Given the same one again, the cluster goes on from them. By
            default it is temporary.
        tls: Whether to use mutual TLS, with credentials made in `data`.
        spares: How many more machines to hold in reserve.
        store: Where checkpoints go instead: a folder, or an `s3://` URL.
        read_roots: The folders and `s3://` URLs under which `sw.data` may read.
        shard_grace: The seconds that a shard may be unreachable before its workspace rolls back.
        parameter_memory: Each parameter task's limit, in bytes or like "4GiB". Here and below, a list is
            cycled through.
        compute_memory: The same for compute tasks.
        parameter_speed: Each parameter task's speed. One below 1 is held back to it.
        compute_speed: The same for compute tasks.
    """
    options = {
        "parameter-tasks": parameter_tasks,
        "compute-tasks": compute_tasks,
        "machines": machines,
        "masters": masters,
        "spares": spares,
        "store": store,
        "shard-grace": shard_grace,
        "parameter-memory": parameter_memory,
        "compute-memory": compute_memory,
        "parameter-speed": parameter_speed,
        "compute-speed": compute_speed,
    }
    flags = [f"--{name}={_flag_value(value)}" for name, value in options.items() if value is not None]
    roots = [read_roots] if isinstance(read_roots, str | os.PathLike) else read_roots
    flags += [f"--read-root={root}" for root in roots]
    return LocalCluster([*flags, *(["--tls"] if tls else [])], data)


def _flag_value(value: Any) -> str:
    return ",".join(map(str, value)) if isinstance(value, list | tuple) else str(value)


def executable() -> Path:
    """The native `stepwise` command that was installed with this package."""
    folders = [
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", "posix_user"),
        *os.get_exec_path(),
    ]
    if found := shutil.which("stepwise", path=os.pathsep.join(folders)):
        return Path(found)
    raise LaunchError("the `stepwise` executable is not installed; run `pip install .` again")


class LocalCluster:
    """A cluster on this machine. Make one with `sw.local`."""

    def __init__(self, flags: list[str], data: Folder | None) -> None:
        temporary = tempfile.mkdtemp(prefix="stepwise-") if data is None else None
        command = [executable(), "up", "--controlled", "--json", f"--data={temporary or data}", *flags]
        command += ["--temporary"] if temporary else []
        # In a session of its own, Ctrl-C interrupts the program without taking its cluster away.
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        self._supervisor = subprocess.Popen(command, text=True, start_new_session=True, **pipes)
        self._stop = weakref.finalize(self, _stop, self._supervisor, temporary, os.getpid())
        self._lock, self._unanswered = threading.Lock(), 0
        self._sessions: weakref.WeakSet[RemoteSession] = weakref.WeakSet()
        try:
            description = self._hear()
        except BaseException:
            self._stop()
            raise
        self.address: str = description["address"]
        """The masters' addresses, as `sw.connect` takes them."""
        self.credentials = description["credentials"] and Path(description["credentials"])
        """A user's credentials, if it is under TLS."""
        self.data = Path(description["data"])
        """Its folder."""
        self.store: str = description["store"]
        """Where its checkpoints go."""
        self._connection = Connection(self.address, None, self.credentials)
        self._last_status = self.status()

    def session(
        self, workspace: str = "default", run: str | None = None, *, user: str | None = None
    ) -> RemoteSession:
        """Opens a session, as a `user` of that name if the cluster is under TLS. See `sw.connect`."""
        credentials = self.credentials if user is None else self.credentials_of(user)
        session = connect(self.address, workspace, run, credentials=credentials)
        # `sw.local(...).session(...)` must not lose its cluster to the garbage collector.
        session._cluster = self
        self._sessions.add(session)
        return session

    def credentials_of(self, user: str) -> Path:
        """A user's credentials, which are made if need be."""
        if not self.credentials:
            raise LaunchError("only a cluster under TLS tells users apart; start it with tls=True")
        folder = self.credentials.with_name(user)
        if not folder.exists():
            command = [executable(), "credentials", self.data / "credentials", f"--user={user}"]
            made = subprocess.run(command, capture_output=True, text=True, check=False)
            if made.returncode != 0:
                raise LaunchError(made.stderr.strip())
        return folder

    def allow(
        self,
        *,
        user: str | None = None,
        workspace: str | None = None,
        memory: int | None = None,
        priority: Priority | None = None,
    ) -> None:
        """Sets a quota and a priority, as the cluster's operator. See `sw.allow`."""
        node = self.credentials and self.data / "credentials" / "node"
        allow(
            self.address, user=user, workspace=workspace, memory=memory, priority=priority, credentials=node
        )

    def status(self) -> dict[str, Any]:
        """The cluster as its leader sees it, as `stepwise status --json` gives it."""
        self._last_status = self._connection.call("Status")
        return self._last_status

    def nodes(self, role: Role | None = None) -> list[Node]:
        """Every process, or those of one role. With no leader, tasks are as they last were."""
        nodes = [_node(fields) for fields in self._order("describe")["nodes"]]
        if role != "master":
            with contextlib.suppress(TimeoutError, Unavailable):
                self._last_status = self._connection.start("Status").result(timeout=3)
            nodes = _with_tasks(nodes, self._last_status)
        return [node for node in nodes if role in (None, node.role)]

    def leader(self) -> Node:
        """The master that leads, waiting out any election."""
        address = self.status()["leader"]
        return next(node for node in self.nodes("master") if node.address == address)

    def restart(self, node: Node | str, wait: bool = False) -> None:
        """Starts a master or an agent again with the same name, address and folder, killing it if need be.

        With `wait`, returns only when the leader has seen an agent's tasks come up. Tasks need no such call:
        their agent restarts them.
        """
        name = node if isinstance(node, str) else node.name
        self._order({"restart": name})
        if wait and name not in {master.name for master in self.nodes("master")}:
            self._wait_for(name)

    def add_machine(self, parameter_tasks: int = 0, compute_tasks: int = 0, spare: bool = False) -> Node:
        """Starts one more machine, and returns its agent once its tasks are up."""
        counts = {"parameter_tasks": parameter_tasks, "compute_tasks": compute_tasks}
        return self._wait_for(self._order({"add_machine": {**counts, "spare": spare}}))

    def drain(self, machine: Node | str, *, undo: bool = False, wait: float = 3600) -> bool:
        """Takes every shard and all work off a machine. See `sw.drain`."""
        name = machine if isinstance(machine, str) else machine.machine
        credentials = self.credentials and self.data / "credentials" / "node"
        return drain(self.address, name, undo=undo, wait=wait, credentials=credentials)

    def close(self) -> None:
        """Ends its sessions and every one of its processes. What was not saved is lost."""
        for session in list(self._sessions):
            session.close(wait=False)
        self._connection.close(wait=False)
        self._stop()

    def __enter__(self) -> LocalCluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<LocalCluster at {self.address}, in {self.data}>"

    def _wait_for(self, name: str) -> Node:
        deadline = time.monotonic() + JOIN_PATIENCE_SECONDS
        while True:
            agent = next(
                _node(fields) for fields in self._order("describe")["nodes"] if fields["name"] == name
            )
            if agent.pid is None or time.monotonic() > deadline:
                raise LaunchError(f"{name} did not come up:\n{agent.log.read_text()[-2000:]}")
            for machine in self.status()["machines"]:
                if (
                    machine["pid"] == agent.pid
                    and machine["up"]
                    and all(task["up"] for task in machine["tasks"])
                ):
                    return dataclasses.replace(agent, spare=machine["spare"])
            time.sleep(0.02)

    def _order(self, order: Any) -> Any:
        with self._lock:
            if self._supervisor.poll() is not None:
                raise LaunchError("the cluster has stopped")
            print(json.dumps(order), file=self._supervisor.stdin, flush=True)
            # Ctrl-C may have left an earlier order's answer unread.
            self._unanswered += 1
            while self._unanswered:
                answer = self._hear()
                self._unanswered -= 1
        if "error" in answer:
            raise LaunchError(answer["error"])
        return answer["ok"]

    def _hear(self) -> dict[str, Any]:
        if line := self._supervisor.stdout.readline():
            return json.loads(line)
        raise LaunchError(self._supervisor.stderr.read().strip() or "the cluster has stopped")


def _node(fields: dict[str, Any]) -> Node:
    paths = {"log": Path(fields["log"]), "data": fields["data"] and Path(fields["data"])}
    return Node(**{**fields, **paths}, machine=fields["name"])


def _with_tasks(nodes: list[Node], status: dict[str, Any]) -> list[Node]:
    machines = {machine["name"]: machine for machine in status["machines"]}
    listed = []
    for node in nodes:
        machine = machines.get(node.name, {"spare": False, "tasks": []})
        listed.append(dataclasses.replace(node, spare=machine["spare"]))
        for task in machine["tasks"]:
            # A task ends with the agent that started it, and its id may since have gone to another process.
            pid = task["pid"] or None if machine["pid"] == node.pid else None
            listed.append(Node(task["kind"], task["name"], node.name, pid, node.log, spare=machine["spare"]))
    return listed


def _stop(supervisor: subprocess.Popen, temporary: str | None, owner: int) -> None:
    if os.getpid() != owner:
        return  # A forked child is exiting, and the cluster is still its parent's.
    with supervisor:
        supervisor.terminate()
    if temporary is not None:  # It removes the folder itself, unless it was killed.
        shutil.rmtree(temporary, ignore_errors=True)
