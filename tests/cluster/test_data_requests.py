"""What reading Parquet asks of a bucket, and that no shortcut to a page changes a row."""

import io
import os
import signal
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from crafted_parquet import varint
from scripted_bucket import ScriptedBucket
from waiting import PATIENCE_SECONDS, eventually

import stepwise as sw

ROWS, WINDOW = 400_000, 10_000
COLUMNS = {"row": "int64", "id": "int64", "few": "int64", "bag": sw.data.bag("int64")}
LAYOUTS = {
    "usual": {},
    "index": {"write_page_index": True},
    "version 2": {"data_page_version": "2.0", "compression": "zstd"},
    "small pages": {"data_page_size": 20_000, "use_dictionary": False},
    "one page": {"data_page_size": 1 << 30, "max_rows_per_page": ROWS, "use_dictionary": False},
    "small groups": {"row_group_size": 700},
}


@pytest.fixture(scope="module")
def table():
    """Its ids outgrow their dictionary. Some bags span pages, and the last tenth are much longer."""
    random = np.random.default_rng(0)
    lengths = random.integers(0, 3, ROWS) * np.where(np.arange(ROWS) > 0.9 * ROWS, 8, 1)
    lengths[[0, 20_000, 29_999, 123_456]] = 9000
    offsets = np.concatenate([[0], lengths.cumsum()]).astype(np.int32)
    bags = pa.ListArray.from_arrays(offsets, random.integers(2**62, size=offsets[-1]))
    ids, few = random.integers(2**62, size=ROWS), random.integers(50_000, size=ROWS) * 2**40
    return pa.table({"row": np.arange(ROWS), "id": ids, "few": few, "bag": bags})


def packed(table, **options):
    pq.write_table(table, file := io.BytesIO(), **options)
    return file.getvalue()


class CountedBucket(ScriptedBucket):
    """It notes the key and the size of each range that is read, and has one ETag for all, which is quick."""

    def __init__(self, **objects):
        super().__init__()
        self.objects |= {f"data/{name}.parquet": contents for name, contents in objects.items()}
        self.script, self.reads, self.before_read = self.count, [], lambda request: None

    def count(self, request):
        if request.method == "LIST" or request.key not in self.objects:
            return self.perform(request)
        self.before_read(request)
        held, headers = self.objects[request.key], {"ETag": '"1"'}
        if request.method == "HEAD":
            return 200, held, headers
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        self.reads.append((request.key, last + 1 - first))
        return 206, held[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{len(held)}"}


def reader(location, columns=COLUMNS, **options):
    data = sw.data.parquet(sw.Graph(), "data", location, columns, WINDOW, window=WINDOW, **options)
    batch = data.batch()
    if "bag" in batch:
        batch["bag"], batch["lengths"] = batch["bag"]
    return sw.serial().compile(batch)


def check_epoch(step, table):
    rows = []
    for _ in range(ROWS // WINDOW):
        batch = step.run()
        wanted = table.take(batch["row"]).combine_chunks()
        assert all(np.array_equal(batch[name], wanted[name]) for name in ("id", "few"))
        bags = wanted["bag"].chunk(0)
        assert np.array_equal(batch["bag"], bags.flatten())
        assert np.array_equal(batch["lengths"], bags.value_lengths())
        rows.append(batch["row"])
    assert np.array_equal(np.sort(np.concatenate(rows)), np.arange(ROWS))
    return rows


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_layout_gives_the_same_rows_in_a_few_requests_a_window(table, tmp_path, layout):
    (tmp_path / "0.parquet").write_bytes(contents := packed(table, **LAYOUTS[layout]))
    on_disk = check_epoch(reader(tmp_path, seed=1), table)
    with CountedBucket(only=contents) as bucket:
        step = reader(bucket.url("data"), seed=1)
        assert np.array_equal(check_epoch(step, table), on_disk)
        assert len(bucket.reads) <= 8 * (ROWS // WINDOW + 2)


@pytest.mark.parametrize("layout", ["usual", "index", "small pages"])
def test_a_window_fetches_only_its_own_pages_once_their_places_are_known(table, layout):
    with CountedBucket(only=(contents := packed(table, **LAYOUTS[layout]))) as bucket:
        step = reader(bucket.url("data"), {"id": "int64", "bag": sw.data.bag("int64")})
        for _ in range(ROWS // WINDOW * 3 // 4):
            step.run()
        bucket.reads.clear()
        for _ in range(2):
            step.run()
        # Each dictionary has a megabyte, and the pages before these have several.
        assert sum(size for _, size in bucket.reads) < len(contents) // 4


def test_an_index_spares_the_first_window_the_pages_before_it(table):
    with CountedBucket(only=packed(table, write_page_index=True, use_dictionary=False)) as bucket:
        step = reader(bucket.url("data"), {"row": "int64", "id": "int64"}, seed=1)
        bucket.reads.clear()
        assert step.run()["row"].min() > ROWS // 4
        assert sum(size for _, size in bucket.reads) < 1_200_000


@pytest.mark.parametrize("method", ["HEAD", "GET"])
def test_a_windows_files_are_asked_for_side_by_side(table, method):
    files = {f"{n:02}": packed(table.slice(n * 500, 500)) for n in range(WINDOW // 500)}
    with CountedBucket(**files) as bucket:
        step, asked, have_all = reader(bucket.url("data")), set(), threading.Event()

        def hold_until_all_have_come(request):
            if request.method == method:
                asked.add(request.key)
                have_all.set() if len(asked) == len(files) else have_all.wait(PATIENCE_SECONDS)

        bucket.before_read = hold_until_all_have_come
        assert np.array_equal(step.run()["row"], np.arange(WINDOW))


def test_a_windows_columns_are_asked_for_side_by_side():
    random, names = np.random.default_rng(0), [f"c{n}" for n in range(12)]
    columns = {name: random.integers(2**62, size=200_000) for name in names}
    with CountedBucket(only=packed(pa.table(columns), use_dictionary=False, write_page_index=True)) as bucket:
        step = reader(bucket.url("data"), dict.fromkeys(names, "int64"))
        size, starts, have_all = len(bucket.objects["data/only.parquet"]), set(), threading.Event()

        def hold_until_all_have_come(request):
            first = int((request.headers["Range"] or f"={size}-").partition("=")[2].partition("-")[0])
            if first < size - 200_000:
                starts.add(first // (size // len(names) - 20_000))
                have_all.set() if len(starts) == len(names) else have_all.wait(PATIENCE_SECONDS)

        bucket.before_read = hold_until_all_have_come
        assert np.array_equal(step.run()["c11"], columns["c11"][:WINDOW])


@pytest.mark.parametrize("said", [99_000, 101_000, 140_000])
def test_a_wrong_index_changes_no_row(table, tmp_path, said):
    contents = packed(table, write_page_index=True, max_rows_per_page=20_000, write_batch_size=1000)
    groups = pq.read_metadata(io.BytesIO(contents)).row_group(0)
    last = groups.column(groups.num_columns - 1)
    data_end = (last.dictionary_page_offset or last.data_page_offset) + last.total_compressed_size
    # A page's first row is the last field of its entry.
    right, wrong = (b"\x16" + varint(2 * row) + b"\0" for row in (100_000, said))
    assert right in contents[data_end:]
    (tmp_path / "0.parquet").write_bytes(contents[:data_end] + contents[data_end:].replace(right, wrong))
    check_epoch(reader(tmp_path, seed=1), table)


def test_a_lost_machine_has_only_its_own_share_read_again(table):
    """Each replica has a file of its own, which is so small that each window takes one read."""
    files = {str(n): packed(table.select(["row"]).slice(n * WINDOW, WINDOW)) for n in range(4)}
    with (
        CountedBucket(**files) as bucket,
        sw.local(1, 4, machines=5, spares=1, read_roots=[bucket.url("data")]) as cluster,
        cluster.session("lost") as session,
    ):
        g = sw.Graph()
        data = sw.data.parquet(g, "data", bucket.url("data"), {"row": "int64"}, 400, window=WINDOW // 4)
        total = g.variable("total", (), "int64", init=0)
        rows = sw.replicate(lambda: data.batch()["row"], 4)()
        step, seen = session.compile(rows, total.add(rows.sum()), placer="wide"), []
        bucket.reads.clear()
        # The last of these begins a window, and so the one after that is on its way.
        seen += [step.run().value for _ in range(26)]
        asked = []
        eventually(lambda: len(bucket.reads) >= 4 * 3)
        bucket.before_read = lambda request: asked.append(request.key)
        os.kill(next(it.pid for it in cluster.nodes("agent") if it.name == "machine-4"), signal.SIGKILL)
        seen += [step.run().value for _ in range(20)]
        assert len(set(asked)) == 1
        assert len(set(np.concatenate(seen))) == 46 * 400
