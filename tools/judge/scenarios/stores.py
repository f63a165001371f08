"""A second cluster on the store, and stores that are put back, damaged or of another version."""

import shutil
import time
from collections.abc import Callable

import numpy as np

import stepwise as sw
from harness import folders, inject
from harness.cluster import Cluster
from harness.threads import at_work
from judge.waiting import hold, wait_until
from judge.workloads.chains.clients import USER, Trainer
from judge.workloads.chains.meaning import FOR_A_FAULT

from .stage import BOTH, Stage, acknowledging, outcome, succeeded

FOR_THE_STORE = (*FOR_A_FAULT, "CheckpointError")
SMALL = [(1, 0), (1, 0), (0, 1)]


def second_cluster(site: Stage) -> None:
    """The second takes over all that was saved. The first acknowledges no save until it gets it back."""
    with site.training() as first:
        site.expect(
            "saved", wait_until(lambda: all(it.saved_since for it in site.trainers), 30), "a first save"
        )
        with site.phase("a second cluster", errors=FOR_THE_STORE, may_lose=BOTH):
            second = site.launch("second", SMALL)
            rival = Trainer(site.chains.record, second, "three", 1, site.seed)
            with at_work([rival], Trainer.work, patience=40):
                site.expect("work_resumes", wait_until(lambda: rival.saved_since, 60), "the second saves")
                taken_over = time.monotonic()
                for harm in (lambda: inject.kill([site.leader()]), lambda: inject.kill(first.masters)):
                    time.sleep(8)
                    harm()()
                time.sleep(15)
            for trainer in site.trainers:
                site.expect("fenced", trainer.saved_since < taken_over, f"the saves of {trainer.workspace}")
            rival.save()
            for node in list(second.nodes):
                node.kill()
            inject.swap_disks(dict.fromkeys(first.masters))()
            site.settle()
            rival.session.close(wait=False)
            site.chains.survey_with(Trainer(site.chains.record, first, "three", 1, site.seed))
        site.elect()
        site.start_from_store()


class Model:
    """A workspace whose first value is uploaded, and so exists nowhere but in the store and the shards."""

    def __init__(self, site: Stage, name: str) -> None:
        self.site, self.name = site, name
        self.first = np.random.default_rng(site.seed).integers(0, 1000, (4096, 64))
        self.session = site.cluster.session(name, user=USER)
        table = sw.Graph().variable("table", self.first.shape, "int64", self.first, shards=2)
        self.step, self.steps = self.session.compile(updates=table.scatter_add(np.array([1, 4000]), 1)), 0

    def train(self) -> sw.Checkpoint:
        acknowledging(self.session, self.step.run)
        self.steps += 1
        return self.session.save(progress=False)

    def expect(self, steps: int, what: str, may_refuse: bool = False) -> None:
        def read() -> np.ndarray:
            with self.site.cluster.session(self.name, user=USER) as session:
                return acknowledging(session, lambda: session.read("table"))

        wanted, future = self.first.copy(), self.site.ask(read)
        wanted[[1, 4000]] += steps
        is_refused = future.done() and isinstance(future.exception(), sw.CheckpointError | sw.Unavailable)
        is_right = succeeded(future) and np.array_equal(future.result(), wanted)
        self.site.expect("saved", is_right or (may_refuse and is_refused), f"{what}: {outcome(future)}")


def restart_on(site: Stage, cluster: Cluster, change: Callable[[], object]) -> None:
    """Stops every node, changes the store, and starts them on empty disks."""
    heal = inject.stop_and_lose_log(cluster)
    change()
    heal()
    cluster.wait_until_up()


def mended_backups(site: Stage) -> None:
    """Nobody saves after the store is put back, so the cluster must mend it alone, through a second fault."""
    site.cluster = cluster = site.launch("cluster", SMALL)
    second_faults = {
        "nothing else": lambda: None,
        "an election": lambda: inject.kill([site.leader()])(),
        "a restart of the masters": lambda: inject.kill(cluster.masters)(),
        "a freeze": lambda: hold(inject.freeze(cluster.machines[:2]), 14),
    }
    for index, (name, second_fault) in enumerate(second_faults.items()):
        with site.phase(f"the store goes back, and then {name}"):
            old = Model(site, f"old-{index}")
            old.train()
            backup = folders.copy(cluster.store, site.folder / f"backup-{index}")
            new = Model(site, f"new-{index}")
            for model in (old, new, old):
                model.train()
            if index % 2:
                inject.exchange(cluster.store, backup)
                said = outcome(site.ask(lambda old=old: (time.sleep(7), old.session.save(progress=False))))
                site.expect("saved", "stepwise store put-back" in said, f"a save to a copy by hand: {said}")
                backup = cluster.store
            inject.put_back(cluster.store, backup)
            time.sleep(site.rng.uniform(0, 4))
            second_fault()
            site.settle()
            time.sleep(25)
            restart_on(site, cluster, lambda: None)
            for model in (old, new):
                model.expect(model.steps, f"{model.name} from the store alone")
                model.session.close(wait=False)


def damaged_stores(site: Stage) -> None:
    """On a store that is not as it left it, a cluster gives no wrong value and deletes no save."""
    site.cluster = cluster = site.launch("cluster", SMALL)
    model = Model(site, "model")
    model.train()
    backup = folders.copy(cluster.store, site.folder / "backup")
    for _ in range(7):
        model.train()
    with site.phase("a cluster starts on a backup"):
        restart_on(site, cluster, lambda: inject.put_back(cluster.store, backup))
        time.sleep(10)
        model.expect(1, "the backup's checkpoint")
    model.session.close(wait=False)
    sound = folders.copy(cluster.store, site.folder / "sound")

    def manifests() -> list:
        return list(folders.files(cluster.store, "manifests/model-*/*"))

    def raise_the_version() -> None:
        for path in manifests():
            words, rest = path.read_bytes().split(b" ", 2)[:2], path.read_bytes().split(b" ", 3)[3]
            path.write_bytes(b" ".join([*words, b"999", rest]))

    def put_back() -> None:
        shutil.rmtree(cluster.store)
        folders.copy(sound, cluster.store)

    damages = {
        "a manifest of an unknown version": raise_the_version,
        "no manifest": lambda: [path.unlink() for path in manifests()],
        "a damaged part": lambda: inject.flip_bit(
            folders.largest(folders.parts(cluster.store)), lambda n: n // 2
        ),
    }
    for name, damage in damages.items():
        with site.phase(name):
            restart_on(site, cluster, lambda damage=damage: (put_back(), damage()))
            if name == "no manifest":
                site.expect("status", wait_until(lambda: "model" in site.command("status").stdout, 30), name)
            model.expect(1, name, may_refuse=True)
            if damage is raise_the_version:
                said = outcome(site.ask(lambda: cluster.session("model", user=USER).read("table")))
                site.expect("versions", "999" in said, said)
            time.sleep(10)
            kept = {path.relative_to(cluster.store) for path in folders.parts(cluster.store)}
            gone = {path.relative_to(sound) for path in folders.parts(sound)} - kept
            site.expect("nothing_deleted", not gone, f"with {name}, these parts went: {gone}")
    restart_on(site, cluster, put_back)
    model.expect(1, "the sound store")


SCENARIOS = [second_cluster, mended_backups, damaged_stores]
