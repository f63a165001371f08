"""What only large models use, held to NumPy or to a serial run while machines fail."""

import functools
import time

import numpy as np

import stepwise as sw
from harness import folders
from judge.workloads.job import digest

from .stage import MIB, Stage, acknowledging

USER = "grace"


def whole_tables(site: Stage) -> None:
    """Each shard takes over half of its task, so a decay has no room for a second one."""
    rows, period = 3 * 280 * 1024, 997
    first = np.random.default_rng(site.seed).integers(-9, 9, (period, 256)).astype("float32")
    with site.training() as cluster, cluster.session("whole", "night", USER) as session:
        g, wanted = sw.Graph(), np.concatenate([first, np.ones((1, 256), "float32")])
        table, shift = g.variable("table", (rows, 256), init=1.0, shards=3), g.input("shift", (256,))
        step = session.compile(table.max(axis=0), table.assign(table * -0.5 + shift))
        marked = np.linspace(0, rows - 1, period).astype("int64")
        session.write(table, first, marked)
        for _ in range(3):
            shifts, seen = np.random.default_rng(site.rng.getrandbits(32)).random((3, 256), "float32"), {}
            batches = [{"shift": it} for it in shifts]
            site.under_a_fault(
                functools.partial(sw.fit, step, batches, on_result=seen.__setitem__, progress=False)
            )
            for index, each in enumerate(shifts):
                site.expect("meaning", np.array_equal(seen[index].value, wanted.max(0)), f"maximum {index}")
                wanted = wanted * -0.5 + each
            site.expect("meaning", np.array_equal(session.read(table, [*marked, 1]), wanted), "the rows")


def narrow_transfers(site: Stage) -> None:
    """Bags in parts and a dense weight cross between machines in 16 bits, with a delay and without."""

    def train(session: sw.Session, placer: str, delay: int) -> dict[str, str]:
        g, init = sw.Graph(), sw.init.normal(std=0.1)
        table = g.variable("table", (20_000, 32), init=init, shards=4)
        weights, ids = g.variable("weights", (32, 600), init=init), g.input("ids", (256, 12), "int64")

        def tower(ids: sw.Tensor) -> sw.Tensor:
            return sw.square(sw.tanh(sw.nn.embedding_bag(table, ids, parts=2) @ weights).mean(1) - 0.5)

        loss = sw.replicate(tower, 7, transfer_dtype="bfloat16")(ids).mean()
        step = session.compile(loss, sw.optim.Adagrad(0.5).minimize(loss, delay=delay), placer=placer)
        batches = ({"ids": np.random.default_rng(it).zipf(1.1, (256, 12)) % 20_000} for it in range(200))
        sw.fit(step, batches, save_every=30, on_result=lambda *_: time.sleep(0.02), progress=False)
        return {it.name: digest(session.read(it.name)) for it in session.variables()}

    with site.training(machines=[(2, 0)] * 3 + [(0, 2)] * 4) as cluster:
        twins = {delay: train(sw.serial(), "cost", delay) for delay in (0, 2)}
        for placer, delay in ((it, delay) for it in ("cost", "flat", "nested", "striped") for delay in twins):
            with cluster.session(f"{placer}-{delay}", "night", USER) as session:
                found = site.under_a_fault(functools.partial(train, session, placer, delay))
            site.expect("serial", found == twins[delay], f"{placer}, with a delay of {delay}")


def weights_only(site: Stage) -> None:
    """An export goes by each variable's role, also in a fork, and when only the store is left to say."""
    with site.training() as cluster:
        with cluster.session("roles", user=USER) as session:
            g = sw.Graph()
            weight, table = (
                g.variable("weight", (4,), init=1.0),
                g.variable("table", (9, 4), init=1.0, shards=2),
            )
            namesakes = [g.variable(name, (4,), init=1.0) for name in ("weight/adam_m", "weight/pending_3")]
            loss = (table[np.array([1, 8])] * weight + sum(namesakes)).sum()
            session.compile(updates=sw.optim.Adagrad(0.1).minimize(loss, delay=2)).run()
            session.save(keep="first", progress=False)
        with cluster.session("fork", "night", USER, fork=("roles", "first")) as fork:
            fork.save(keep="first", progress=False)
        site.start_from_store()
        for name in ("roles", "fork"):
            with cluster.session(name, user=USER) as session:
                session.save(keep="second", full=True, progress=False)
            sw.serving.export(site.store.url, name, site.folder / name, "second", weights_only=True)
            names = sorted(sw.serving.load(site.folder / name))
            wanted = ["table", "weight", "weight/adam_m", "weight/pending_3"]
            site.expect("roles", names == wanted, f"{name} exports {names}")


def many_parts(site: Stage) -> None:
    """Small saves beside 38,000 parts write little, and a sweep mends one that was deleted from outside."""
    site.cluster = cluster = site.launch("cluster")
    cluster.allow(user=USER, limits={"shards": 50_000})
    with cluster.session("parts", user=USER) as session:
        for index in range(38):
            session.compile(
                updates=sw.Graph().variable(f"v{index}", (1000, 4), shards=1000).add(index + 1)
            ).run()
        step = session.compile(updates=sw.Graph().variable("count", (), "int64").add(1))
        session.save(progress=False)
        parts = list(folders.parts(cluster.store))
        site.expect("complete", len(parts) > 32_768 + 2_000, f"there are {len(parts)} parts")
        first, second = site.rng.sample(parts, 2)
        first.unlink()
        deadline = time.monotonic() + 2 * len(parts) / 1000 + 20
        while time.monotonic() < deadline:
            time.sleep(5)
            step.run()
            written = session.save(progress=False).bytes
            site.expect("small_saves", written < MIB, f"a save of one number wrote {written} bytes")
        # A named save waits for no sweep.
        second.unlink(missing_ok=True)
        step.run()
        session.save(keep="last", progress=False)
    site.start_from_store()
    with cluster.session("parts", user=USER) as session:
        for index in range(38):
            values = acknowledging(session, functools.partial(session.read, f"v{index}"))
            site.expect("saved", (values == index + 1).all(), f"v{index} from the store alone")


SCENARIOS = [whole_tables, narrow_transfers, weights_only, many_parts]
