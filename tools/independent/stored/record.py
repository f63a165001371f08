"""Making a record on a local cluster with a real S3 server, and judging it."""

import contextlib
import dataclasses
import json
import random
import shutil
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness.causes import read_causes
from harness.cluster import Cluster, layout, running
from harness.gate import Gate
from harness.seaweed import Seaweed
from harness.threads import at_work

from .. import checker as load_checker
from ..clients import Job
from ..record import load, new_job
from ..record import record as record_load
from ..workload import Size
from .checker import check
from .clerks import CLERKS, Clerk, Saver
from .faults import StoreFaults


@dataclasses.dataclass
class Site:
    cluster: Cluster
    job: Job
    faults: StoreFaults

    def hire(self, team: str, kinds: Iterable[type[Clerk]] = CLERKS) -> list[Clerk]:
        job = dataclasses.replace(self.job, folder=self.job.folder / "clerks")
        job.folder.mkdir(exist_ok=True)
        (job.folder / "size.json").write_text(json.dumps(dataclasses.asdict(job.size)))
        others = self.cluster.node_credentials, self.cluster.credentials_of("eve")
        return [kind(job, f"{team}{n}-{kind.__name__.lower()}", *others) for n, kind in enumerate(kinds)]


@contextlib.contextmanager
def site(folder: Path, size: Size, seed: int, machines: int) -> Iterator[Site]:
    job = new_job(folder, "", None, size, seed)
    with contextlib.ExitStack() as stack:
        server = Seaweed(folder / "s3")
        stack.callback(shutil.rmtree, server.folder)
        stack.callback(server.stop)
        server.start()
        gate = stack.enter_context(contextlib.closing(Gate(server.ports["s3.port"])))
        store = server.url("stored").replace(f":{gate.target}", f":{gate.port}")
        counts = layout(size.shards, size.replicas, machines)
        cluster = stack.enter_context(
            running(folder / "cluster", counts, spares=1, shard_grace=6, store=store)
        )
        job = dataclasses.replace(
            job, addresses=cluster.address, credentials=str(cluster.credentials_of("ada"))
        )
        yield Site(cluster, job, StoreFaults(cluster, folder, seed, server.process, gate))


def working(clerks: list[Clerk], seed: int) -> contextlib.AbstractContextManager:
    def work(clerk: Clerk, stop: threading.Event) -> None:
        rng = random.Random(f"{seed}/{clerk.workspace}/{clerk.run}")
        while not stop.is_set():
            clerk.attempt(clerk.change)
            time.sleep(rng.random())
            clerk.insist(clerk.look)

    return at_work(clerks, work)


def record(folder: Path, size: Size, seed: int, seconds: float, machines: int) -> None:
    with site(folder, size, seed, machines) as it:

        def meanwhile() -> None:
            with working(it.hire("busy", [*CLERKS, *[Saver] * 4]) if size.clients else [], seed):
                it.faults.alternate(seconds, it.hire("ambushed"), storms=size.clients > 0)

        record_load(it.job, meanwhile, str(it.cluster.credentials_of("eve")) if size.clients else None)


def judge(folder: Path) -> tuple[dict[str, list], dict]:
    causes = read_causes(folder)
    violations, summary = load_checker.check(*load(folder), causes)
    more, clerks = check(load(folder / "clerks")[1], causes)
    faults = sum("healed" not in line for line in (folder / "faults.txt").read_text().splitlines())
    violations |= {f"clerks' {rule}": found for rule, found in more.items()}
    return violations, {**summary, "faults": faults, "clerks": clerks}
