"""Making a record, and reading one back."""

import bz2
import dataclasses
import json
import multiprocessing
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path

from harness.cluster import layout, running

from . import clients
from .clients import Job
from .faults import Faults
from .workload import Size

PATIENCE = clients.SETTLE_SECONDS + 60


def record(job: Job, meanwhile: Callable[[], None], intruder: str | None = None) -> None:
    """Runs each client in a process of its own. They share this machine's monotonic clock."""
    (job.folder / "size.json").write_text(json.dumps(dataclasses.asdict(job.size)))
    context = multiprocessing.get_context("spawn")
    stop = context.Event()

    def start(target: Callable, *arguments: object) -> multiprocessing.Process:
        process = context.Process(target=target, args=(job, *arguments), daemon=True)
        process.start()
        return process

    def finish(*processes: multiprocessing.Process) -> None:
        deadline = time.monotonic() + PATIENCE
        for process in processes:
            process.join(max(0, deadline - time.monotonic()))
            process.kill()
        if any(process.exitcode not in (0, None) for process in processes):
            raise RuntimeError("a client crashed")

    finish(start(clients.open_up))
    workers = [start(clients.work, index, stop) for index in range(job.size.clients)]
    if intruder:
        workers.append(start(clients.intrude, intruder, stop))
    print(f"recording in {job.folder}", file=sys.stderr)
    try:
        meanwhile()
    finally:
        stop.set()
    finish(*workers)
    finish(start(clients.close_up))


def new_job(folder: Path, addresses: str, credentials: str | None, size: Size, seed: int) -> Job:
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.glob("*.jsonl*")):
        raise FileExistsError(f"{folder} already holds a record")
    return Job(folder, addresses, f"audit-{uuid.uuid4().hex[:8]}", credentials, size, seed)


def record_locally(
    folder: Path,
    size: Size,
    seed: int,
    seconds: float,
    machines: int,
    kinds: list[str] | None = None,
    grace: float = 6,
    hold: float = 0,
) -> None:
    counts = layout(size.shards, size.replicas, machines)
    with running(folder / "cluster", counts, spares=1, shard_grace=grace) as cluster:
        job = new_job(folder, cluster.address, str(cluster.credentials_of("ada")), size, seed)
        intruder = str(cluster.credentials_of("eve"))
        record(job, lambda: Faults(cluster, folder, seed, kinds).run(seconds, hold), intruder)


def load(folder: Path) -> tuple[Size, list[dict]]:
    """Every call, each client's in the order made. One that was never answered has no `outcome`."""
    calls: dict[tuple[str, int], dict] = {}
    for path in sorted([*folder.glob("*.jsonl"), *folder.glob("*.jsonl.bz2")]):
        client, data = path.name.partition(".")[0], path.read_bytes()
        for line in (bz2.decompress(data) if path.suffix == ".bz2" else data).split(b"\n")[:-1]:
            fields = json.loads(line)
            calls.setdefault((client, fields["id"]), {"client": client}).update(fields)
    return Size(**json.loads((folder / "size.json").read_text())), list(calls.values())
