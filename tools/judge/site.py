"""Where a run takes place: its folder, its network, its store and its clusters."""

import contextlib
import dataclasses
import json
import subprocess
import threading
import traceback
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import Access, Cluster
from harness.network import open_network
from harness.threads import at_work
from judge.options import Options
from judge.record import OPTIONS, SITE, Recorder
from judge.stores import Bucket, Folder
from judge.watch import Watch
from stepwise._local import executable


@dataclasses.dataclass(frozen=True)
class Layout:
    machines: Sequence[tuple[int, int]] = ((1, 0), (1, 0), (1, 0), (0, 1), (0, 1))
    """Each one's parameter and compute tasks."""
    spares: int = 0
    zones: int = 0
    agent_flags: Sequence[str] = ()


def command(*arguments: object, seconds: float = 200) -> subprocess.CompletedProcess:
    return subprocess.run(
        [executable(), *map(str, arguments)], capture_output=True, text=True, timeout=seconds
    )


class Site:
    cluster: Cluster
    """The one that clients should use. Of a cluster that runs elsewhere, this is only the `Access`."""
    store: Folder | Bucket

    def __init__(self, folder: Path, options: Options) -> None:
        self.folder, self.options, self.seed, self.data = folder, options, options.seed, folder / "data"
        self.data.mkdir(parents=True)
        (folder / OPTIONS).write_text(json.dumps(dataclasses.asdict(options)))
        self.record, self.network = Recorder(folder / SITE), open_network()
        self.stack = contextlib.ExitStack()
        self._clusters: list[Cluster] = []

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Records how the block and the nodes end, and then stops all that was started."""
        with self.stack:
            own = self.options.store or self.folder / "cluster" / "store"
            self.store = Bucket(self.folder / "s3", self.stack) if self.options.s3 else Folder(own)
            with at_work([Watch(self.record, self._clusters)], self._keep_watch), self.life("run"):
                yield
            for cluster in self._clusters:
                died = [node.name for node in cluster.nodes if node.has_died()]
                seen = {"probes": cluster.probes(), "balancings": cluster.balancings()}
                self.record.note("nodes", died=died, panics=cluster.panics(), **seen)
            self.record.note("end")

    @contextlib.contextmanager
    def life(self, name: str) -> Iterator[None]:
        """A block that must end, and without an error. One that it raises goes only to the record."""
        try:
            with self.record.call("life", name=name):
                yield
        except Exception:
            traceback.print_exc()

    def _keep_watch(self, watch: Watch, stop: threading.Event) -> None:
        """A watch that crashes records no peaks, and that must not pass for low ones."""
        with self.life("watch"):
            watch.work(stop)

    def expect(self, rule: str, holds: object, what: str, **times: float) -> None:
        """Records a finding that needs no model: it breaks the rule unless it holds."""
        self.record.note("expect", rule=rule, holds=bool(holds), what=what, **times)

    def open_cluster(self, layout: Layout) -> None:
        if address := self.options.connect:
            self.cluster = Access(address, Path(self.options.authority).resolve(), self.store.url)
        else:
            self.cluster = self.start("cluster", layout)

    def start(self, name: str, layout: Layout) -> Cluster:
        """Starts a cluster on the site's store. Its tasks may read and write what is in `data`."""
        options = self.options
        cluster = Cluster(
            self.folder / name, self.network, options.masters, options.shard_grace, self.store.url
        )
        self.stack.callback(cluster.close)
        self._clusters.append(cluster)
        # Several threads would otherwise make the same credentials at once.
        cluster.credentials_of("ada")
        flags = [*layout.agent_flags, f"--read-root={self.data}", f"--write-root={self.data}"]
        largest = tuple(map(max, zip(*layout.machines, strict=True)))
        for index, counts in enumerate([*layout.machines, *[largest] * layout.spares]):
            cluster.agent_flags = [*flags, f"--ready-file={self.ready_file(f'machine-{index}', name)}"]
            zone = f"zone-{index % layout.zones}" if layout.zones else None
            cluster.add_machine(*counts, zone=zone, spare=index >= len(layout.machines))
        cluster.agent_flags = flags
        cluster.wait_until_up()
        return cluster

    def ready_file(self, machine: str, cluster: str = "cluster") -> Path:
        return self.folder / cluster / f"{machine}.ready"

    def as_a_client(self, words: list[str]) -> list[str]:
        """The command that runs a program on the clients' host, whose links can be cut."""
        return words if self.options.connect else self.network.wrap(self.cluster.client_host, words)

    def command(self, *arguments: str) -> subprocess.CompletedProcess:
        """Runs `stepwise` as an operator."""
        access = "--connect", self.cluster.address, "--credentials", self.cluster.node_credentials
        return command(*arguments, *access)

    def status(self) -> dict:
        return json.loads(self.command("status", "--json").stdout or '{"machines": [], "workspaces": []}')

    def is_whole(self) -> bool:
        return self.shows_whole(self.status())

    def shows_whole(self, status: dict, workspace: str | None = None) -> bool:
        """Whether every machine is up, and this workspace or every one has all its copies."""
        up = {it["name"] for it in status["machines"] if it["up"] and all(task["up"] for task in it["tasks"])}
        is_up = all(node.name in up for node in self.cluster.machines)
        asked = [it for it in status["workspaces"] if workspace in (None, it["name"])]
        return is_up and not any(it["missing_copies"] for it in asked)

    def masters_are_whole(self) -> bool:
        masters = json.loads(self.command("masters", "--json").stdout or '{"masters": []}')["masters"]
        return sorted(it["role"] for it in masters) == ["follower"] * (self.options.masters - 1) + ["leader"]
