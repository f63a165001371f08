"""What the runner and the schedules of faults ask of a workload."""

import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, ClassVar

from harness.threads import at_work
from judge.checks.model import Model
from judge.needs import Need
from judge.options import Options
from judge.site import Layout, Site
from judge.waiting import PATIENCE, SETTLE_SECONDS, wait_until
from stepwise.bench.hostile import Attackers

TAIL_BYTES = 1 << 17


class Workload:
    name: ClassVar[str]
    model: ClassVar[type[Model]]
    defaults: ClassVar[dict[str, Any]]
    """The options that it sets if it is a run's first workload."""
    allows = Need.ROLLBACKS | Need.OUTAGES
    is_surveyed_from_the_store = False
    """Whether every node stops, and the masters lose their disks, before its survey."""
    is_attacked_to_the_end = False
    """Whether hostile users go on while its clients finish, and during its survey."""

    def __init__(self, site: Site) -> None:
        self.site, self.options, self.folder = site, site.options, site.folder / self.name
        self.folder.mkdir()
        self.clients: list[Any] = []

    @staticmethod
    def layout(options: Options) -> Layout:
        """The cluster that it gets if it is a run's first workload."""
        return Layout()

    def working(self) -> contextlib.AbstractContextManager:
        """Keeps its clients at work during the block."""
        raise NotImplementedError

    def survey(self) -> None:
        """Records all that stands, once the faults have ended and the clients have stopped."""

    def has_worked_since(self, since: float) -> bool:
        return any(committed_since(path, since) for path in self.folder.glob("*.jsonl"))

    def is_whole(self) -> bool:
        """Whether every machine is up, and each of its shards has all its copies."""
        return self.site.is_whole()

    def await_mending(self) -> None:
        """Waits until it has got over the faults from outside, which may have taken machines for good."""
        since = time.monotonic()
        wait_until(lambda: self.has_worked_since(since), SETTLE_SECONDS)

    def holders(self) -> set[str]:
        """Tasks that its clients are told hold its shards."""
        return set()

    def ambushed(self) -> list[Any]:
        """Idle clients, each of which can `change` something just before a fault and `look` for it after."""
        return []

    def threads(
        self, clients: Sequence[Any], work: Callable[[Any, threading.Event], None], patience: float = PATIENCE
    ) -> contextlib.AbstractContextManager:
        """Keeps each client at work in a thread. One that crashes or hangs shows in the record."""

        def live(client: Any, stop: threading.Event) -> None:
            with self.site.life(f"{self.name}/{client.name}"):
                work(client, stop)

        return at_work(clients, live, patience)


def committed_since(path: Path, since: float) -> bool:
    """Whether the end of a client's file has a step that was sent after that time, and succeeded."""
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - TAIL_BYTES))
        lines = [json.loads(line) for line in file.read().split(b"\n")[1:-1]]
    sent = {it["id"] for it in lines if it.get("op") == "step" and it["start"] > since}
    return any(it.get("outcome") == "ok" and it["id"] in sent for it in lines)


@contextlib.contextmanager
def working(site: Site, workloads: Sequence[Workload]) -> Iterator[None]:
    """Keeps them all at work during the block, and any hostile users too."""
    with contextlib.ExitStack() as stack:
        for workload in workloads:
            stack.enter_context(workload.working())
        if site.options.hostile:
            attackers = Attackers(site.cluster.address, site.cluster.credentials_of, wrap=site.as_a_client)
            until = site.stack if all(it.is_attacked_to_the_end for it in workloads) else stack
            until.callback(lambda: site.record.note("attacks", outcomes=attackers.stop()))
        with site.life("faults"):
            yield
