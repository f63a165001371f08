"""Making a record."""

import dataclasses
import json
import threading
import time
from pathlib import Path

from harness.cluster import layout, running

from ..record import PATIENCE
from ..workload import Size
from .clients import Bystander, Client, Heir, Keeper, Meddler, Neighbour, Site, Trainer, Writer
from .faults import ZONES, MixedFaults
from .workload import REPLICAS, SHARDS

CAST = (Trainer, Meddler, Bystander, Bystander, Writer, Keeper, Heir, Neighbour)


def record(
    folder: Path,
    seed: int,
    seconds: float,
    copies: int,
    placer: str,
    kinds: list[str] | None = None,
    until_loss: bool = False,
) -> None:
    folder.mkdir(parents=True)
    (folder / "size.json").write_text(json.dumps(dataclasses.asdict(Size(SHARDS, REPLICAS, len(CAST)))))
    counts, memory = layout(6, REPLICAS, 12), ["--parameter-memory=512MiB", "--compute-memory=512MiB"]
    with running(folder / "cluster", counts, zones=ZONES, shard_grace=6, agent_flags=memory) as cluster:
        site = Site(cluster, folder, seed, copies, placer)
        closing = Client(site, "closing", 1)
        closing.call("begin", lambda: None, copies=copies)
        for kind in closing.graphs:
            closing.insist(lambda kind=kind: closing.compiled(kind))
        stop = threading.Event()
        clients = [kind(site, f"{kind.__name__.lower()}-{i}", i) for i, kind in enumerate(CAST, 2)]
        threads = [threading.Thread(target=work, args=(client, stop), daemon=True) for client in clients]
        for thread in threads:
            thread.start()
        try:
            MixedFaults(site, kinds).run(seconds, until_loss)
        finally:
            stop.set()
        deadline = time.monotonic() + PATIENCE
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        closing.insist(closing.save)
        closing.insist(closing.survey)


def work(client: Client, stop: threading.Event) -> None:
    def act_until_stopped() -> None:
        while not stop.is_set():
            if client.ready():
                client.act()
        if client.session:
            client.session.close()

    # A client that crashes shows in the record, as a call with an error that nothing allows.
    client.call("life", act_until_stopped)
