"""A launched cluster: bringing it up, keeping it whole, and taking it down."""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import functools
import getpass
import os
import re
import shutil
import sys
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import TimeoutError
from pathlib import Path
from typing import Any

from stepwise._local import executable, run_command
from stepwise._session import control
from stepwise._session.allowances import revoke
from stepwise._session.connection import Connection
from stepwise._session.forks import Fork
from stepwise._session.remote import RemoteSession, connect
from stepwise.errors import Error, LaunchError
from stepwise.launch._forks import keep_from_forks
from stepwise.launch._manager import Manager, Place, Request, Slot
from stepwise.launch._nodes import LOG, Node, bracketed, listen_host
from stepwise.launch._plan import Machine, Plan

POLL_SECONDS = 0.1
WATCH_SECONDS = 0.5
ABSENCE_SECONDS = 20.0
"""How long the leader may miss a machine that the manager still thinks is running."""
STORE_FAILING_SECONDS = 15.0
"""How long the leader of a cluster that is starting may be unable to use its store."""


class LaunchedCluster:
    """A cluster on Slurm or Ray, under mutual TLS. Make one with `sw.launch.slurm` or `sw.launch.ray`."""

    def __init__(self, plan: Plan, manager: Manager) -> None:
        self.data: Path = plan.data
        """Its folder. Each node's log is in `logs/`."""
        self.store: str = ""
        """Where its checkpoints go."""
        self.credentials: Path = plan.data / "credentials" / "users" / _user()
        """The launching user's credentials."""
        self.address: str = ""
        """The masters' addresses, as `sw.connect` takes them."""
        self._plan, self._manager = plan, manager
        self._masters: list[Node] = []
        self._agents: dict[str, Node] = {}
        self._addresses: list[str] = []
        self._ending: list[Slot] = []
        self._absent_seconds: dict[str, float] = {}
        self._answered_at: float | None = None
        self._store_failing_since: float | None = None
        self._sessions: weakref.WeakSet[RemoteSession] = weakref.WeakSet()
        self._owner, self._cleanup = os.getpid(), contextlib.ExitStack()
        self._cleanup.callback(manager.close)
        atexit.register(self.close)
        try:
            self._start()
        except BaseException:
            self.close()
            raise

    def session(
        self, workspace: str = "default", run: str | None = None, *, fork: Fork | None = None
    ) -> RemoteSession:
        """Opens a session. See `sw.connect`."""
        session = connect(self.address, workspace, run, credentials=self.credentials, fork=fork)
        self._sessions.add(session)
        return session

    def revoke(self, user: str) -> None:
        """Ends a user's access at once, and for good. See `sw.revoke`."""
        revoke(self.address, user, credentials=self.credentials.parent.with_name("node"))

    def status(self) -> dict[str, Any]:
        """The cluster as its leader sees it, as `stepwise status --json` gives it."""
        return control.status(self._connection)

    def close(self) -> None:
        """Ends its sessions and its nodes, and gives their room back. What was not saved is lost."""
        if os.getpid() == self._owner:
            atexit.unregister(self.close)
            for session in list(self._sessions):
                session.close(wait=False)
            self._cleanup.close()

    def __enter__(self) -> LaunchedCluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<LaunchedCluster on {type(self._manager).__name__} at {self.address}, in {self.data}>"

    def _start(self) -> None:
        self._deadline = time.monotonic() + self._plan.patience
        self._claim_folder()
        self.store = self._plan.settle_store()
        self._cleanup.callback(self._end_nodes)
        # One at a time, so that each can keep off the others' hosts.
        for index in range(self._plan.masters):
            taken = tuple(master.place.host for master in self._masters if master.place is not None)
            request = Request(f"master-{index}", 1, self._log(f"master-{index}"), avoid=taken)
            master = Node(self._manager, request, functools.partial(self._master_command, index))
            self._masters.append(master)
            self._wait_until(master.locate)
            place = master.pin()
            self._addresses.append(f"{bracketed(place.address)}:{place.port}")
        self._remove_former_masters()
        self.address = ",".join(self._addresses)
        self._connection = Connection(self.address, None, self.data / "credentials" / "node")
        self._cleanup.callback(self._connection.close, wait=False)
        for machine in self._plan.machines:
            request = Request(machine.name, self._plan.cpus(machine), self._log(machine.name))
            command = functools.partial(self._agent_command, machine)
            self._agents[machine.name] = Node(self._manager, request, command)
        with contextlib.ExitStack() as stack:
            as_user = Connection(self.address, None, self.credentials)
            stack.callback(as_user.close, wait=False)
            self._wait_until(functools.partial(self._is_ready, as_user))
        # A new store has an identity only now.
        self._plan.settle_store()

        stop = threading.Event()
        watcher = threading.Thread(target=self._watch, args=(stop,), name="stepwise-launch", daemon=True)
        watcher.start()
        self._cleanup.callback(watcher.join)
        self._cleanup.callback(stop.set)

    def _claim_folder(self) -> None:
        (self.data / "logs").mkdir(0o700, parents=True, exist_ok=True)
        # `stepwise up` takes the first, and the launchers of earlier releases only the second.
        for name in ("lock", "launch.lock"):
            lock = self._cleanup.enter_context(keep_from_forks((self.data / name).open("ab", 0)))
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise LaunchError(f"a cluster is already running in {self.data}") from None
            except OSError as error:  # Some parallel file systems are mounted without locks.
                LOG.warning("cannot lock %s, so take care not to launch twice in it: %s", self.data, error)
            else:  # `stepwise down` would signal the process that it names.
                lock.truncate(0)
        self._ensure_credentials()

    def _remove_former_masters(self) -> None:
        """Their logs are about to go out of date, and could outvote this launch's in a later one."""
        for folder in self.data.glob("master-[0-9]"):
            if int(folder.name[-1]) >= self._plan.masters:
                shutil.rmtree(folder.resolve())
                folder.unlink(missing_ok=True)

    def _ensure_credentials(self) -> None:
        """The first are made in a draft, so that a launch that is killed meanwhile leaves none half made."""
        folder, draft = self.data / "credentials", self.data / "credentials.new"
        if not folder.exists():
            shutil.rmtree(draft, ignore_errors=True)
            run_command("credentials", draft, "--user", self.credentials.name)
            draft.rename(folder)
        elif not self.credentials.exists():
            run_command("credentials", folder, "--user", self.credentials.name)

    def _log(self, name: str) -> Path:
        path = self.data / "logs" / f"{name}.log"
        path.touch()
        return path

    def _command(self, role: str, *flags: str) -> list[str]:
        config = [f"--config={self._plan.config}"] if self._plan.config else []
        return [str(executable()), role, *config, f"--credentials={self.data}/credentials/node", *flags]

    def _master_command(self, index: int, _place: Place) -> list[str]:
        host, _, port = self._addresses[index].rpartition(":")
        where = (
            f"--listen={listen_host(host)}:{port}",
            f"--advertise={host}:{port}",
            f"--peers={self.address}",
            # The folder is locked, and the nodes of an earlier launch ended with it.
            "--others-are-stopped",
        )
        keeping = [f"--store={self.store}", f"--shard-grace={self._plan.shard_grace}"]
        if not any(machine.parameter for machine in self._plan.machines):
            keeping.append("--no-parameter-tasks")
        return self._command("master", *where, *keeping, f"--data={self.data}/master-{index}")

    def _agent_command(self, machine: Machine, place: Place) -> list[str]:
        where = f"--listen={listen_host(place.address)}:0", f"--advertise={bracketed(place.address)}"
        python = f"--python-for={self.credentials.name}={sys.executable}"
        return self._command("agent", f"--join={self.address}", *where, python, *machine.flags)

    def _nodes(self) -> list[Node]:
        return [*self._masters, *self._agents.values()]

    def _wait_until(self, is_done: Callable[[], object]) -> None:
        while not is_done():
            # So early, a failure is most likely a mistake that trying again would only repeat.
            for node in filter(Node.has_ended, self._nodes()):
                raise LaunchError(f"{node.request.name} did not start:\n{node.last_words()}")
            if time.monotonic() > self._deadline:
                queued = [node.request.name for node in self._nodes() if node.place is None]
                why = f"still waiting for room: {', '.join(queued)}" if queued else f"see {self.data}/logs"
                raise LaunchError(f"the cluster was not ready in {self._plan.patience} s; {why}")
            time.sleep(POLL_SECONDS)

    def _is_ready(self, as_user: Connection) -> bool:
        for node in self._nodes():
            node.advance()
        if any(node.started is None for node in self._nodes()):
            return False
        if (status := _status(self._connection)) is None or not self._is_store_working(status["store_error"]):
            return False
        # A user is told nothing until the leader has read its store.
        if _status(as_user) is None:
            return False
        machines = {it["name"]: it for it in status["machines"]}
        return all(
            name in machines and machines[name]["up"] and all(task["up"] for task in machines[name]["tasks"])
            for name in self._agents
        )

    def _is_store_working(self, error: str | None) -> bool:
        """Fails the launch with the leader's reason, once that has lasted."""
        now = time.monotonic()
        self._store_failing_since = (self._store_failing_since or now) if error else None
        if now - (self._store_failing_since or now) > STORE_FAILING_SECONDS:
            store = self.store.partition("?")[0]  # A URL's query may hold a secret key.
            raise LaunchError(f"the masters in {self.data} cannot use the checkpoint store {store}: {error}")
        return not error

    def _watch(self, stop: threading.Event) -> None:
        while not stop.wait(WATCH_SECONDS):
            try:
                self._mend()
            except Exception:  # The manager may be down for a while, and the cluster runs on without it.
                LOG.exception("could not look after the cluster")
                stop.wait(ABSENCE_SECONDS)

    def _mend(self) -> None:
        for node in filter(Node.has_ended, self._nodes()):
            self._replace(node, "has ended")
        # A manager takes minutes to notice a dead host, and never notices a frozen process.
        if (status := _status(self._connection)) is None:
            self._answered_at = None
        else:
            self._replace_absent_agents({it["name"]: it for it in status["machines"]})
        for node in self._nodes():
            node.advance()
        for slot in [slot for slot in self._ending if slot.has_ended()]:
            self._ending.remove(slot)
            slot.wait()

    def _replace_absent_agents(self, machines: dict[str, Any]) -> None:
        """Like the masters, it leaves the time with no leader out of an absence, and does not begin again."""
        now = time.monotonic()
        passed, self._answered_at = now - (self._answered_at or now), now
        self._absent_seconds = {
            name: self._absent_seconds.get(name, -passed) + passed
            for name, node in self._agents.items()
            if node.started is not None and not machines.get(name, {}).get("up")
        }
        for name, seconds in list(self._absent_seconds.items()):
            # Rule: only the masters give a machine up. Its memory may hold the only sound copy of a model.
            if seconds > ABSENCE_SECONDS and not machines.get(name, {}).get("awaited"):
                self._replace(self._agents[name], "does not answer")
                del self._absent_seconds[name]

    def _replace(self, node: Node, why: str) -> None:
        assert node.slot is not None, "only a node that has a slot can be replaced"
        self._ending.append(node.slot)
        node.replace(why)

    def _end_nodes(self) -> None:
        slots = [node.slot for node in self._nodes() if node.slot is not None]
        for slot in slots:
            slot.cancel()
        for slot in slots + self._ending:
            slot.wait()


def _status(connection: Connection) -> dict[str, Any] | None:
    """None if no leader says."""
    with contextlib.suppress(Error, TimeoutError):
        return control.start_status(connection).result(timeout=2)
    return None


def _user() -> str:
    """The login name, as far as a certificate can hold it."""
    with contextlib.suppress(KeyError, OSError):
        if re.fullmatch(r"[A-Za-z0-9][\w.@-]{0,63}", name := getpass.getuser(), re.ASCII):
            return name
    return "user"
