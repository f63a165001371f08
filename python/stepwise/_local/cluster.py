"""`sw.local`: real processes on this machine."""

from __future__ import annotations

import contextlib
import dataclasses
import fcntl
import os
import sys
import time
import weakref
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from stepwise._local.command import run_command
from stepwise._local.nodes import Node, Role, described, with_tasks
from stepwise._local.supervisor import Supervisor
from stepwise._session import control
from stepwise._session.allowances import allow, revoke
from stepwise._session.connection import Connection, Folder
from stepwise._session.control import Priority
from stepwise._session.forks import Fork
from stepwise._session.maintenance import drain
from stepwise._session.remote import RemoteSession, connect
from stepwise.errors import LaunchError, Unavailable

Memory = int | str | Sequence[int | str] | None
Speed = float | Sequence[float] | None

JOIN_PATIENCE_SECONDS = 120


def local(
    parameter_tasks: int = 2,
    compute_tasks: int = 4,
    machines: int = 1,
    masters: int = 1,
    data: Folder | None = None,
    *,
    tls: bool = False,
    spares: int = 0,
    zones: int = 1,
    store: Folder | None = None,
    read_roots: Folder | Sequence[Folder] = (),
    write_roots: Folder | Sequence[Folder] = (),
    disk: Folder | None = None,
    python: Folder | None = None,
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
        tls: Whether to use mutual TLS, with credentials made in `data`. Once it has had TLS, it keeps it.
        spares: How many more machines to hold in reserve.
        zones: How many zones to deal the machines out to, in turn: `zone-0` and up.
        store: Where checkpoints go instead: a folder, or an `s3://` URL. `data` remembers it.
        read_roots: The folders and `s3://` URLs under which `sw.data` may read.
        write_roots: Those under which `sw.predict` may write.
        disk: A folder where parameter tasks keep the rows that do not fit in their memory.
        python: An interpreter for every user's own code, in a sandbox under TLS. By default this one runs
            only yours.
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
        "zones": zones,
        "store": store,
        "disk": disk,
        "python": python,
        "own-python": sys.executable or None,
        "shard-grace": shard_grace,
        "parameter-memory": parameter_memory,
        "compute-memory": compute_memory,
        "parameter-speed": parameter_speed,
        "compute-speed": compute_speed,
    }
    flags = [f"--{name}={_flag_value(value)}" for name, value in options.items() if value is not None]
    for use, roots in (("read", read_roots), ("write", write_roots)):
        flags += [f"--{use}-root={it}" for it in ([roots] if isinstance(roots, str | os.PathLike) else roots)]
    return LocalCluster([*flags, *(["--tls"] if tls else [])], data)


def _flag_value(value: Any) -> str:
    return ",".join(map(str, value)) if isinstance(value, list | tuple) else str(value)


class LocalCluster:
    """A cluster on this machine. Make one with `sw.local`."""

    def __init__(self, flags: list[str], data: Folder | None) -> None:
        self._supervisor = Supervisor(flags, data)
        self._sessions: weakref.WeakSet[RemoteSession] = weakref.WeakSet()
        description = self._supervisor.description
        self.address: str = description["address"]
        """The masters' addresses, as `sw.connect` takes them."""
        self.credentials = description["credentials"] and Path(description["credentials"])
        """A user's credentials, if it is under TLS."""
        self.data = Path(description["data"])
        """Its folder."""
        self.store: str = description["store"]
        """Where its checkpoints go."""
        self._node_credentials = self.credentials and self.data / "credentials" / "node"
        self._connection = Connection(self.address, None, self.credentials)
        self._last_status = self.status()

    def session(
        self,
        workspace: str = "default",
        run: str | None = None,
        *,
        user: str | None = None,
        owner: str | None = None,
        fork: Fork | None = None,
    ) -> RemoteSession:
        """Opens a session, as a `user` of that name if the cluster is under TLS. See `sw.connect`."""
        if not self._supervisor.stop.alive:
            raise LaunchError("the cluster has stopped")
        credentials = self.credentials if user is None else self.credentials_of(user)
        session = connect(self.address, workspace, run, owner=owner, credentials=credentials, fork=fork)
        # `sw.local(...).session(...)` must not lose its cluster to the garbage collector.
        session._cluster = self
        self._sessions.add(session)
        return session

    def credentials_of(self, user: str) -> Path:
        """A user's credentials, which are made if need be."""
        if not self.credentials:
            raise LaunchError("only a cluster under TLS tells users apart; start it with tls=True")
        folder = self.credentials.with_name(user)
        # A user's folder exists before its files do, and the program's forks may be making it too.
        with open(os.open(self.data / "credentials.lock", os.O_WRONLY | os.O_CREAT, 0o600), "w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not folder.exists():
                    run_command("credentials", self.data / "credentials", f"--user={user}")
            finally:
                # A fork may have the file open, so closing it is not enough.
                fcntl.flock(lock, fcntl.LOCK_UN)
        return folder

    def allow(
        self,
        *,
        user: str | None = None,
        workspace: str | None = None,
        memory: int | None = None,
        priority: Priority | None = None,
        limits: Mapping[str, int] | None = None,
        owner: str | None = None,
    ) -> None:
        """Sets a quota, a priority and limits, as the cluster's operator. See `sw.allow`."""
        allow(
            self.address,
            user=user,
            workspace=workspace,
            memory=memory,
            priority=priority,
            limits=limits,
            owner=owner,
            credentials=self._node_credentials,
        )

    def revoke(self, user: str) -> None:
        """Ends a user's access at once, and for good. See `sw.revoke`."""
        if not self.credentials:
            raise LaunchError("only a cluster under TLS tells users apart; start it with tls=True")
        revoke(self.address, user, credentials=self._node_credentials)

    def status(self) -> dict[str, Any]:
        """The cluster as its leader sees it, as `stepwise status --json` gives it."""
        self._last_status = control.status(self._connection)
        return self._last_status

    def nodes(self, role: Role | None = None) -> list[Node]:
        """Every process, or those of one role. With no leader, tasks are as they last were."""
        nodes = self._masters_and_agents()
        if role != "master":
            with contextlib.suppress(TimeoutError, Unavailable):
                self._last_status = control.start_status(self._connection).result(timeout=3)
            nodes = with_tasks(nodes, self._last_status)
        return [node for node in nodes if role in (None, node.role)]

    def leader(self) -> Node:
        """The master that leads, waiting out any election."""
        address = self.status()["leader"]
        return next(node for node in self.nodes("master") if node.address == address)

    def restart(self, node: Node | str, wait: bool = False, *, executable: Folder | None = None) -> None:
        """Starts a master or an agent again with the same name, address and folder, killing it if need be.

        With `wait`, returns only when the leader has seen an agent's tasks come up. Tasks need no such call:
        their agent restarts them. With `executable`, the node runs that `stepwise` from now on, as after an
        upgrade.
        """
        name = node if isinstance(node, str) else node.name
        path = None if executable is None else str(Path(executable).absolute())
        self._supervisor.order({"restart": {"name": name, "executable": path}})
        if wait and name not in {master.name for master in self.nodes("master")}:
            self._wait_for(name)

    def add_machine(self, parameter_tasks: int = 0, compute_tasks: int = 0, spare: bool = False) -> Node:
        """Starts one more machine, and returns its agent once its tasks are up."""
        counts = {"parameter_tasks": parameter_tasks, "compute_tasks": compute_tasks}
        return self._wait_for(self._supervisor.order({"add_machine": {**counts, "spare": spare}}))

    def drain(self, machine: Node | str, *, undo: bool = False, wait: float = 3600) -> bool:
        """Takes every shard and all work off a machine. See `sw.drain`."""
        name = machine if isinstance(machine, str) else machine.machine
        return drain(self.address, name, undo=undo, wait=wait, credentials=self._node_credentials)

    def close(self) -> None:
        """Ends its sessions and every one of its processes. What was not saved is lost."""
        for session in list(self._sessions):
            session.close(wait=False)
        self._connection.close(wait=False)
        self._supervisor.stop()

    def __enter__(self) -> LocalCluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<LocalCluster at {self.address}, in {self.data}>"

    def _masters_and_agents(self) -> list[Node]:
        return [described(fields) for fields in self._supervisor.order("describe")["nodes"]]

    def _wait_for(self, name: str) -> Node:
        deadline = time.monotonic() + JOIN_PATIENCE_SECONDS
        while True:
            agent = next(node for node in self._masters_and_agents() if node.name == name)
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
