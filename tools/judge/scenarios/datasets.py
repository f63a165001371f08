"""Folders whose files expire, are repacked, land during a loop or are predicted, while machines fail."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import stepwise as sw
from judge.waiting import PATIENCE, in_background
from judge.workloads.job import write_parquet

from .stage import Stage, outcome

USER, ROWS, NIGHTS = "grace", 600, 8
FAULTS, PREDICTED_ROWS = 4, 12_000


def train(
    site: Stage, folder: Path, night: str, buckets: tuple[int, int] = (50, 70), **options: bool
) -> None:
    """Counts each row, and looks two hashed columns up in one table."""
    with site.cluster.session("expiring", night, USER) as session:
        g = sw.Graph()
        columns = {"id": "int64", "user": sw.data.hashed(buckets[0]), "item": sw.data.hashed(buckets[1])}
        batch = (data := sw.data.parquet(g, "log", folder, columns, 20, only_new=True, **options)).batch()
        seen, table = (
            g.variable("seen", (ROWS * (NIGHTS + 1),), "int64", shards=3),
            g.variable("table", (70,)),
        )
        fetch = table[batch["user"]] + table[batch["item"]]
        step = session.compile(fetch, seen.scatter_add(batch["id"], 1))
        sw.fit(step, data, 2, 7, on_result=lambda *_: time.sleep(0.15), progress=False)


def write(path: Path, ids: np.ndarray) -> None:
    write_parquet(path, {"id": ids, "user": ids * 7919 % 1009, "item": ids * 31 % 503})


def expiring_files(site: Stage) -> None:
    """Each night's file is deleted two nights later. Every row is trained on once, or a night is refused."""
    (folder := site.data / "log").mkdir()

    def expect_refusal(what: str, **options: object) -> None:
        future = site.ask(lambda: train(site, folder, what.replace(" ", "-"), **options))
        is_refused = isinstance(future.exception(0), sw.InvalidRequest | sw.GraphError)
        site.expect("refusals", is_refused, f"{what}: {outcome(future)}")

    with site.training() as cluster:
        for night in range(NIGHTS):
            write(folder / f"{night}.parquet", night * ROWS + np.arange(ROWS))
            if night >= 2:
                (folder / f"{night - 2}.parquet").unlink()
                expect_refusal(f"file {night - 2} has gone")
            site.under_a_fault(lambda it=night: train(site, folder, f"night-{it}", files_expire=True))
        site.start_from_store()
        last, repacked = folder / f"{NIGHTS - 1}.parquet", folder / "repacked.parquet"
        last.rename(repacked)
        expect_refusal("a file is only renamed", files_expire=True)
        write(repacked, np.random.default_rng(site.seed).permutation(2 * ROWS) + (NIGHTS - 1) * ROWS)
        expect_refusal("old rows are repacked with new ones", files_expire=True)
        write(repacked, NIGHTS * ROWS + np.arange(ROWS))
        expect_refusal("the columns swap their counts", buckets=(70, 50), files_expire=True)
        train(site, folder, "last", files_expire=True)
        with cluster.session("expiring", user=USER) as session:
            counts = np.unique(session.read("seen")).tolist()
        site.expect("each_row_once", counts == [1], f"rows were seen {counts} times")


def _following(session: sw.Session, folder: Path) -> tuple[sw.CompiledStep, sw.data.Followed]:
    """Counts each row, and mixes the batches in order into one number."""
    g = sw.Graph()
    opening = sw.data.delta if (folder / "_delta_log").exists() else sw.data.parquet
    data = opening(g, "log", folder, {"id": "int64"}, 20, seed=1, follow=True, idle_seconds=3.0)
    ids, order = sw.replicate(data.batch, 2)()["id"], g.variable("order", (), "int64")
    seen = g.variable("seen", (ROWS * NIGHTS,), "int64", shards=3)
    return session.compile(updates=[seen.scatter_add(ids, 1), order.assign(sw.hash(order + ids.sum()))]), data


def landing_files(site: Stage) -> None:
    """Files land all through each fault. What is published has each row once, and replays bit for bit."""
    (folder := site.data / "landing").mkdir()
    _follow(site, folder, lambda ids: write(folder / f"{site.rng.getrandbits(48):x}.parquet", ids))


def growing_table(site: Stage) -> None:
    """The same for the commits to a Delta table, which is compacted now and then."""
    import deltalake
    import pyarrow as pa

    def append(ids: np.ndarray) -> None:
        deltalake.write_deltalake(folder, pa.table({"id": ids}), mode="append")
        if site.rng.random() < 0.1:
            deltalake.DeltaTable(folder).optimize.compact()

    deltalake.DeltaTable.create(folder := site.data / "table", pa.schema({"id": pa.int64()}))
    _follow(site, folder, append)


def _follow(site: Stage, folder: Path, add: Callable[[np.ndarray], None]) -> None:
    publication = sw.Publication(site.data / f"published-{folder.name}", store=site.store.url)
    workspace = f"following-{folder.name}"

    def land(night: int) -> None:
        for ids in np.array_split(night * ROWS + np.arange(ROWS), 40):
            add(ids)
            time.sleep(0.1)

    def follow(night: int) -> None:
        landing = in_background(lambda: land(night))
        with site.cluster.session(workspace, "online", USER) as session:
            sw.fit(*_following(session, folder), 4, 0.5, publish=publication, progress=False)
            landing.result(PATIENCE)
            sw.fit(*_following(session, folder), publish=publication, progress=False)

    with site.training() as cluster:
        for night in range(FAULTS):
            site.under_a_fault(lambda it=night: follow(it))
        with cluster.session(workspace, user=USER) as session, sw.serial() as serial:
            step, again = _following(serial, folder)
            for group in _following(session, folder)[1].taken(session):
                for _ in range(again.take(serial, group)):
                    step.run()
            whole, *deltas = publication.shipments()
            served = sw.serving.load(whole)
            for base, delta in zip([whole, *deltas], deltas, strict=False):
                for name, ids, rows in sw.serving.read(delta, onto=base):
                    served[name][ids] = rows
            counts = np.unique(served["seen"][: ROWS * FAULTS]).tolist()
            site.expect("each_row_once", counts == [1], f"rows were seen {counts} times")
            site.expect("exact_replay", served["order"] == serial.read("order"), "the order of the batches")


def predictions(site: Stage) -> None:
    """A folder that can be read has each row once, from one set of weights, beside faults and training."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    write(source := site.data / "rows.parquet", np.arange(PREDICTED_ROWS))

    def read(folder: Path) -> None:
        try:
            table = pq.read_table(folder).to_pydict()
        except (OSError, pa.ArrowInvalid):
            return
        # The folder is empty for a moment at first.
        if table:
            versions = np.unique(table["version"]).tolist()
            site.expect("each_row_once", sorted(table["id"]) == list(range(PREDICTED_ROWS)), str(folder))
            site.expect("one_set_of_weights", len(versions) == 1, f"{folder} has the versions {versions}")

    def predict(folder: Path, trains: bool) -> None:
        with site.cluster.session("scoring", user=USER) as session:
            g = sw.Graph()
            data = sw.data.parquet(g, "rows", source, {"id": "int64"}, 4)
            versions, ids = g.variable("versions", (64,), "int64", shards=3), data.batch()["id"]
            step = session.compile({"id": ids, "version": versions[ids % 64]})
            train = session.compile(updates=versions.add(1))
            train.run()
            predicting = in_background(lambda: sw.predict(step, data, folder, in_flight=2, progress=False))
            while not predicting.done():
                read(folder)
                with contextlib.suppress(sw.Error):
                    if trains and any(folder.glob("part-*")):
                        train.run()
                time.sleep(0.2)
            site.expect("each_row_once", predicting.result().rows == PREDICTED_ROWS, str(folder))
            read(folder)

    with site.training():
        for number in range(FAULTS):
            site.under_a_fault(lambda it=number: predict(site.data / f"scores-{it}", trains=it % 2 == 1))


SCENARIOS = [expiring_files, landing_files, growing_table, predictions]
