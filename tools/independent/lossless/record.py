"""Making a record, and doing so on a local cluster."""

import contextlib
import dataclasses
import json
import threading
from pathlib import Path

from harness.cluster import layout, running
from harness.memory import watching
from harness.threads import at_work

from ..clients import Job
from ..record import PATIENCE, new_job
from ..workload import Size
from .clients import QUOTA, Caller, Keeper, Neighbour, Trainer
from .faults import Operator
from .workload import WRITERS, write_files

KINDS = ("write",) * WRITERS + ("look", "aside")


def work(client: Caller, stop: threading.Event) -> None:
    def until_stopped() -> None:
        while not stop.is_set():
            client.act()

    client.call("work", until_stopped)


class Users:
    """The clients, which are the same whoever makes the faults."""

    def __init__(self, ada: Job, eve: Job, files: Path | str | None) -> None:
        (ada.folder / "size.json").write_text(json.dumps(dataclasses.asdict(ada.size)))
        self.trainers = [Trainer(ada, f"{kind}{index}", kind, files) for index, kind in enumerate(KINDS)]
        self.trainers[0].call("source", lambda: None, from_files=bool(files))
        self.clients = [*self.trainers, Keeper(ada), Neighbour(eve)]

    def working(self, *others: Caller) -> contextlib.AbstractContextManager:
        return at_work([*self.clients, *others], work, PATIENCE)

    def survey(self) -> None:
        self.trainers[0].call("work", self.trainers[0].survey)


def record(folder: Path, size: Size, seed: int, seconds: float, machines: int) -> None:
    job = new_job(folder, "", None, size, seed)
    write_files(folder / "files", size)
    counts = layout(size.shards, size.replicas, machines)
    with running(folder / "cluster", counts, agent_flags=[f"--read-root={folder / 'files'}"]) as cluster:
        ada, eve = (
            dataclasses.replace(job, addresses=cluster.address, credentials=str(cluster.credentials_of(user)))
            for user in ("ada", "eve")
        )
        cluster.allow(user="eve", memory=QUOTA)
        users, operator = Users(ada, eve, folder / "files"), Operator(ada, cluster)
        with (
            users.working(),
            watching(cluster, lambda peaks: operator.call("memory", lambda: None, peaks=peaks)),
        ):
            operator.call("work", lambda: operator.run(seconds))
        users.survey()
