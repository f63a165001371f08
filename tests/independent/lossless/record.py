"""Making a record on a local cluster."""

import dataclasses
import json
import threading
from pathlib import Path

import stepwise as sw

from ..record import PATIENCE, new_job
from ..workload import Size
from .clients import QUOTA, Neighbour, Trainer
from .faults import Operator
from .workload import write_files

KINDS = ("write", "write", "look", "aside")


def work(client: Trainer | Neighbour, stop: threading.Event) -> None:
    def until_stopped() -> None:
        while not stop.is_set():
            client.act()

    client.call("work", until_stopped)


def record(folder: Path, size: Size, seed: int, seconds: float, machines: int) -> None:
    job = new_job(folder, "", None, size, seed)
    (folder / "size.json").write_text(json.dumps(dataclasses.asdict(size)))
    write_files(folder / "files", size)
    with sw.local(
        size.shards, size.replicas, machines, 3, folder / "cluster", tls=True, read_roots=folder / "files"
    ) as cluster:
        ada, eve = (
            dataclasses.replace(job, addresses=cluster.address, credentials=str(cluster.credentials_of(user)))
            for user in ("ada", "eve")
        )
        cluster.allow(user="eve", memory=QUOTA)
        trainers = [Trainer(ada, f"{kind}{index}", kind) for index, kind in enumerate(KINDS)]
        operator, stop = Operator(ada, cluster), threading.Event()
        clients = [*trainers, Neighbour(eve)]
        threads = [threading.Thread(target=work, args=(client, stop), daemon=True) for client in clients]
        for thread in threads:
            thread.start()
        operator.call("work", lambda: operator.run(seconds))
        stop.set()
        for thread in threads:
            thread.join(PATIENCE)
        trainers[0].call("work", trainers[0].survey)
