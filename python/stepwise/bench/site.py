"""The cluster that a benchmark runs on, and what can be measured of it from outside."""

from __future__ import annotations

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import stepwise as sw
from stepwise.bench import rows_on_disk
from stepwise.bench.hostile import TASK_BYTES
from stepwise.bench.irregular import unequal_tasks
from stepwise.bench.job import Tasks
from stepwise.bench.options import Options

HEARTBEAT_SECONDS = 0.5
MACHINES_A_HEARTBEAT = 400
"""For each so many more, heartbeats are spaced out further."""

T = TypeVar("T")


class Site:
    """A workspace of the benchmark's own. `cluster` is None unless the benchmark started it."""

    def __init__(self, options: Options, cluster: sw.LocalCluster | None, began: float | None = None) -> None:
        self.options, self.cluster = options, cluster
        self.began = began or time.monotonic()
        """When the cluster was started, or first called."""
        self.workspace = f"{options.name}-{secrets.token_hex(4)}" if cluster is None else options.name
        address = options.connect if cluster is None else cluster.address
        assert address is not None, "a site has a cluster of its own, or else one to connect to"
        self.address = address
        self.credentials = options.credentials if cluster is None else cluster.credentials
        self.session = self._patiently(self.open_session)
        """For everything but training."""

    def open_session(self) -> sw.RemoteSession:
        if self.cluster is not None:
            return self.cluster.session(self.workspace)
        return sw.connect(self.address, self.workspace, credentials=self.options.credentials)

    def machines(self) -> list[dict[str, Any]]:
        """The status of those that can take work."""
        return [
            machine for machine in self.session.status()["machines"] if machine["up"] and not machine["spare"]
        ]

    def tasks(self) -> Tasks:
        """All of the cluster's tasks, or as many as the options ask for."""
        return self._patiently(self._tasks)

    def _patiently(self, attempt: Callable[[], T]) -> T:
        """The cluster may still be starting."""
        while True:
            try:
                return attempt()
            except (sw.PlacementError, sw.Unavailable, sw.OutcomeUnknown):
                if time.monotonic() - self.began >= self.options.wait:
                    raise
            time.sleep(HEARTBEAT_SECONDS)

    def _tasks(self) -> Tasks:
        tasks = [task for machine in self.machines() for task in machine["tasks"] if task["up"]]

        def named(kind: str, wanted: int | None) -> list[str]:
            names = [task["name"] for task in tasks if task["kind"].lower() == kind]
            if len(names) < (wanted or 1):
                raise sw.PlacementError(
                    f"the cluster has {len(names)} {kind} tasks, and the job needs {wanted or 1}"
                )
            return names[:wanted]

        return Tasks(
            named("parameter", self.options.parameter_tasks),
            named("compute", self.options.compute_tasks),
            {task["name"]: task["speed"] for task in tasks},
        )

    def traffic(self) -> dict[tuple[str, int], tuple[int, int]]:
        """The bytes sent to and received from other machines so far, by machine and its agent's process."""
        return {(m["name"], m["pid"]): (m["sent_bytes"], m["received_bytes"]) for m in self.machines()}

    def settle(self) -> None:
        """Waits until the leader has heard from every machine about all that is past."""
        time.sleep((2.5 + len(self.machines()) // MACHINES_A_HEARTBEAT) * HEARTBEAT_SECONDS)

    def leader_load(self) -> dict[str, Any]:
        """What the leader has done in its term, and how many epochs the workspace has had."""
        status = self.session.status()
        return {**status["load"], "epoch": self._workspace_in(status)["epoch"]}

    def backups(self) -> list[dict[str, Any]]:
        """For each machine whose replicas have had a backup, how often that ran and was the quicker."""
        return list(self._workspace_in(self.session.status()).get("backups", ()))

    def _workspace_in(self, status: dict[str, Any]) -> dict[str, Any]:
        return next(space for space in status["workspaces"] if space["name"] == self.workspace)

    def processes(self) -> dict[int, str]:
        """The role of each of the cluster's processes, by its id, if they are on this host.

        The masters count only if the benchmark started them: a cluster does not tell their processes.
        """
        machines = self.machines()
        if not all(machine["address"].startswith(("127.", "[::1]")) for machine in machines):
            return {}
        masters = self.cluster.nodes("master") if self.cluster is not None else []
        roles = {master.pid: "master" for master in masters}
        for machine in machines:
            kinds = " and ".join(sorted({task["kind"] for task in machine["tasks"]}))
            roles[machine["pid"]] = f"{kinds} agent"
            roles |= {task["pid"]: f"{task['kind']} task" for task in machine["tasks"]}
        return {pid: role for pid, role in roles.items() if pid}

    def memory_bytes(self) -> int | None:
        """The proportional set size of those processes."""
        return sum(map(_proportional_set_bytes, self.processes())) or None


@contextlib.contextmanager
def open_site(options: Options) -> Iterator[Site]:
    """Connects to a cluster and tidies up after the benchmark, or else starts one for it."""
    if options.connect is None:
        settings: dict[str, Any] = {"tls": options.tls, "spares": options.spares, "store": options.store}
        settings |= unequal_tasks(options) if options.name == "irregular" else {}
        settings |= rows_on_disk.settings(options) if options.disk or options.memory_share else {}
        if options.hostile:
            settings["parameter_memory"] = max(TASK_BYTES, int(8e6 * options.shard_mb))
        began = time.monotonic()
        settings["read_roots"] = settings["write_roots"] = options.input_folder or ()
        with sw.local(*options.local_size, options.masters, options.data, **settings) as cluster:
            site = Site(options, cluster, began)
            with site.session:
                yield site
        return
    site = Site(options, None)
    try:
        yield site
    finally:
        site.session.close(wait=False)
        with contextlib.suppress(sw.Error):
            site.open_session().drop_workspace()


def _proportional_set_bytes(pid: int) -> int:
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    except OSError:
        return 0
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith("Pss:"))
