"""A folder whose files expire or are repacked, night after night, while machines fail."""

import time
from pathlib import Path

import numpy as np

import stepwise as sw
from judge.workloads.job import write_parquet

from .stage import Stage, outcome

USER, ROWS, NIGHTS = "grace", 600, 8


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


SCENARIOS = [expiring_files]
