"""Making a record."""

import contextlib
import dataclasses
import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import running
from harness.memory import watching
from harness.threads import at_work
from stepwise.bench.hostile import Attackers

from ..record import PATIENCE
from ..workload import Size
from .clients import Bystander, Client, Hauler, Heir, Keeper, Meddler, Neighbour, Site, Trainer, Writer
from .faults import ZONES, MixedFaults
from .shapes import SHAPES, SHARDS

USUAL_KINDS = ("train", "sparse", "count", "dense", "decay", "shift", "peek", "survey")
CAST = (Trainer, Meddler, Bystander, Bystander, Writer, Keeper, Heir, Neighbour)


def record(
    folder: Path,
    seed: int,
    seconds: float,
    copies: int,
    placer: str,
    kinds: list[str] | None = None,
    until_loss: bool = False,
    shape: str = "small",
    hostile: bool = False,
) -> None:
    """Starts a cluster, and records it under faults."""
    folder.mkdir(parents=True)
    size = SHAPES[shape]
    memory = [f"--parameter-memory={size.parameter_memory}", "--compute-memory=512MiB"]
    with running(
        folder / "cluster", size.machines, zones=ZONES, shard_grace=6, agent_flags=memory
    ) as cluster:
        site = Site(cluster, folder, seed, copies, placer, size)
        with (
            working(site, shape, hostile) as closing,
            watching(cluster, lambda peaks: closing.call("memory", lambda: None, peaks=peaks)),
        ):
            MixedFaults(site, kinds).run(seconds, until_loss)
        closing.call("probes", lambda: None, hits=cluster.probes())


@contextlib.contextmanager
def working(site: Site, shape: str, hostile: bool) -> Iterator[Client]:
    """Keeps the clients at work, whoever makes the faults, and afterwards records all that stands."""
    cast = [kind for kind in CAST if not (site.shape.is_tight and kind is Heir)]
    cast += [Hauler] if site.shape.heavy_kinds else []
    size = Size(SHARDS, site.shape.replicas, len(cast))
    (site.folder / "size.json").write_text(json.dumps(dataclasses.asdict(size)))
    closing = Client(site, "closing", 1)
    closing.call("begin", lambda: None, copies=site.copies, shape=shape, unix=time.time())
    for kind in closing.light([*USUAL_KINDS, *site.shape.heavy_kinds]):
        closing.insist(lambda kind=kind: closing.compiled(kind))
    clients = [kind(site, f"{kind.__name__.lower()}-{i}", i) for i, kind in enumerate(cast, 2)]
    with at_work(clients, work, PATIENCE), contextlib.ExitStack() as stack:
        if hostile:
            attackers = Attackers(site.cluster.address, site.cluster.credentials_of)
            stack.callback(closing.call, "attacks", lambda: {"outcomes": attackers.stop()}, dict)
        yield closing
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
