"""Each file under a location is read once or refused, and each value is read as it was written or refused."""

import json
import sys
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote

import pyarrow as pa
import pytest
from test_data_columns import days, read, refused, write

import stepwise as sw


@pytest.mark.parametrize("name", ["day=1.bak", "day=2027-01-03.tmp", "monday.old", "day=1~"])
def test_a_folder_that_is_set_aside_is_left_out(tmp_path, name):
    write(tmp_path / "day=1/a.parquet", {"x": [1]})
    write(tmp_path / name / "hour=3/a.parquet", {"x": [2]})
    assert read(tmp_path) == read(tmp_path / "*") == [1]
    assert read(tmp_path / name) == [2]


def test_but_a_partition_that_only_ends_like_one_is_not_left_out_in_silence(tmp_path):
    write(tmp_path / "event=cart.add/a.parquet", {"x": [1]})
    write(tmp_path / "event=order.partial/a.parquet", {"x": [2]})
    with refused("event=order.partial may be a partition"):
        read(tmp_path)
    assert read(list(tmp_path.iterdir())) == [1, 2]


@pytest.mark.parametrize(
    "name", ["a.csv.zip", "a.csv.xz", "a.txt", "a.tab", "data_0.json", "user_info.json", "a"]
)
def test_a_file_that_is_not_known_to_be_a_note_is_refused(tmp_path, name):
    for note in ("README.txt", "LICENSE", "manifest.json", "0.parquet.md5", name):
        (days(tmp_path, [1]) / note).write_text("x\n9\n")
    with refused(f"/{name}: it is not a Parquet file"):
        read(tmp_path)
    (tmp_path / name).write_text("")
    assert read(tmp_path) == [1]


@pytest.mark.parametrize("link", ["latest", "current", "day=latest"])
def test_a_file_with_two_paths_is_read_once(tmp_path, link):
    write(tmp_path / "day=1/a.parquet", {"x": [7]})
    (tmp_path / link).symlink_to("day=1")
    assert read(tmp_path, name="day") == read([tmp_path / link, tmp_path / "day=1"], name="day") == [1]


def test_everyday_names_are_not_taken_for_tables(tmp_path):
    write(tmp_path / "base_20270103/a.parquet", {"x": [1]})
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/item_metadata.json").write_text("{}")
    assert read(tmp_path / "base_20270103") == [1]


@pytest.mark.parametrize(
    "kind", [pa.decimal128(38, 18), pa.decimal128(38, 10), pa.decimal256(76, 38)], ids=str
)
def test_decimals_are_read_exactly(tmp_path, kind):
    ids = [0, -5, 2363, 10**9 + 7, *range(5_500_000_000_000_000, 5_500_000_000_000_020), 2**63 - 1]
    assert read(days(tmp_path, pa.array(map(Decimal, ids), kind)), sw.data.key()) == ids
    prices = ["0.1", "-2363.07", "19.99", "5500000000000000.25"]
    assert read(days(tmp_path, pa.array(map(Decimal, prices), kind)), "float64") == list(map(float, prices))
    with pytest.raises(sw.StepFailed, match=r"0.parquet, column 'x'.*not an integer"):
        read(days(tmp_path, pa.array([Decimal(prices[-1])], kind)), sw.data.key())


def test_a_double_that_float32_cannot_hold_fails_the_step(tmp_path):
    assert read(days(tmp_path, [float("inf")]), "float32") == [float("inf")]
    with pytest.raises(sw.StepFailed, match=r"0.parquet, column 'x'.*does not fit float32"):
        read(days(tmp_path, [sys.float_info.max]), "float32")


TIMES = ["2027-01-03 12:00:00+00", "2027-01-03 12:00:00.25-08", "2027-01-03T12:30", "2027-01-03T12:30+0530"]


@pytest.mark.parametrize("text", [*TIMES, "2027-01-03T12", "20270103T120005Z", "20270103T1230", "20270103"])
def test_times_in_iso_8601_are_read_as_python_reads_them(tmp_path, text):
    moment, kind = datetime.fromisoformat(text), sw.data.time("ms")
    wanted = [int(1000 * moment.replace(tzinfo=moment.tzinfo or UTC).timestamp())]
    write(tmp_path / f"at={quote(text, safe='')}/a.parquet", {"x": [text]})
    assert read(tmp_path, kind) == read(tmp_path, kind, "at") == wanted


@pytest.mark.parametrize(
    "text", ["2027-01-03T12-30", "2027-01-03 12:00 PST", "270103", "1800000000", "2027-01"]
)
def test_but_no_time_is_guessed(tmp_path, text):
    with pytest.raises(sw.StepFailed, match="is no time"):
        read(days(tmp_path, [text]), sw.data.time("s"))


@pytest.mark.parametrize("kind", [sw.data.key(), sw.data.hashed(1000)], ids=["key", "hashed"])
@pytest.mark.parametrize(
    "values", [("10", "10.0"), ("7", "1.099511627776e+12"), ("7", "1.0E7"), ("true", "True")]
)
def test_folders_that_spell_an_id_in_two_ways_are_refused(tmp_path, values, kind):
    for day, value in enumerate(values):
        write(tmp_path / f"day={day}/shop={value}/a.parquet", {"x": [1]})
    with refused("column 'shop' holds"):
        read(tmp_path, kind, "shop")


@pytest.mark.parametrize("versions", [["8.0", "9"], ["10", "8.0", "8.1"]])
def test_but_versions_are_text(tmp_path, versions):
    for version in versions:
        write(tmp_path / f"os={version}/a.parquet", {"x": [1]})
    assert read(tmp_path, sw.data.key(), "os") == sw.data.key_ids(versions).tolist()


def test_a_cache_may_link_equal_files_of_two_partitions_to_one(tmp_path):
    write(tmp_path / "blob", {"x": [1]})
    for day in (1, 2):
        (tmp_path / f"logs/day={day}").mkdir(parents=True)
        (tmp_path / f"logs/day={day}/a.parquet").symlink_to(tmp_path / "blob")
    assert read(tmp_path / "logs", name="day") == [1, 2]


def test_a_partition_that_a_link_hides_does_not_take_its_default(tmp_path):
    write(tmp_path / "day=5/a.parquet", {"x": [1]})
    (tmp_path / "latest").symlink_to("day=5")
    optional = sw.data.column("int64", default=0, optional=True)
    (tmp_path / "picked").mkdir()
    (tmp_path / "picked/a.parquet").symlink_to("../day=5/a.parquet")
    for link in ("latest", "picked"):
        with refused("a link hides its partition"):
            read(tmp_path / link, optional, "day")
    assert read(tmp_path / "latest", optional, "hour") == [0]
    assert read(tmp_path, optional, "day") == [5]


def test_a_column_of_only_nulls_may_have_any_type(tmp_path):
    nulls = pa.array([None], "int32")
    assert read(days(tmp_path, ["a"], nulls), sw.data.hashed(1, default=5)) == [0, 5]
    assert read(days(tmp_path, [[3]], nulls), sw.data.bag("int64")) == [3]
    assert read(days(tmp_path, [3], pa.array([None], "string")), sw.data.column("int64", default=5)) == [3, 5]


def test_an_index_of_which_pandas_kept_only_the_range_is_not_read_as_nulls(tmp_path):
    note = {"index_columns": [{"kind": "range", "name": "x", "start": 5, "stop": 6, "step": 1}]}
    table = pa.table({"y": [1]}).replace_schema_metadata({"pandas": json.dumps(note)})
    write(days(tmp_path, [9]) / "indexed.parquet", table)
    with refused(r"indexed\.parquet, column 'x'.*index=True"):
        read(tmp_path, sw.data.hashed(99, reserve=1))


def test_differences_of_over_32_bits_are_read():
    """DuckDB 2.0.1 wrote these numbers with `PARQUET_VERSION V2`. Every seventh `x` is null."""
    path, hashes = (
        Path(__file__).with_name("duckdb_differences.parquet"),
        [it * 2654435761 % 2**32 for it in range(300)],
    )
    assert read(path, name="y", window=100) == hashes
    signed = [7 if row % 7 == 3 else it - 2**31 for row, it in enumerate(hashes)]
    assert read(path, sw.data.column("int64", default=7), window=100) == signed


def test_a_window_may_begin_among_differences_that_wrap_around(tmp_path):
    ids = [row * 2654435761 % 2**32 for row in range(1000)]
    layout = {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}
    write(tmp_path / "a.parquet", {"x": pa.array(ids, "uint32")}, **layout)
    assert read(tmp_path, window=500) == ids
