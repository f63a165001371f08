"""Files as their writers leave them give one meaning for each column, or are refused before any step."""

import contextlib
import io
import threading
from datetime import date, datetime
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw

NOON, SECONDS = datetime(2024, 3, 1, 12), 1_709_294_400
UUID = "0f8fad5b-d9cb-469f-a165-70867728950e"


def write(path, columns, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **options)


def days(folder, *values):
    for day, column in enumerate(values):
        write(folder / f"{day}.parquet", column if isinstance(column, dict) else {"x": column})
    return folder


def read(location, kind="int64", name="x", **options):
    data = sw.data.parquet(sw.Graph(), "data", location, {name: kind}, 1, **options)
    column = data.batch()[name]
    with sw.serial() as session:
        step = session.compile(column.values if isinstance(column, sw.Ragged) else column)
        return [value for _ in range(data.steps) for value in step.run().value.tolist()]


def refused(why):
    return pytest.raises(sw.GraphError, match=why)


LOGS = {
    "_delta_log/00000000000000000000.json": "Delta",
    ".hoodie/hoodie.properties": "Hudi",
    "_spark_metadata/0": "Spark stream",
    "metadata/00001-ab.metadata.json": "Iceberg",
    "metadata/v1.gz.metadata.json": "Iceberg",
    "schema/schema-0": "Paimon",
}


@pytest.mark.parametrize(("log", "name"), LOGS.items())
def test_a_table_with_a_log_is_refused_however_it_is_reached(tmp_path, log, name):
    table = tmp_path / "lake" / "table"
    write(table / "data" / "day=1" / "a.parquet", {"x": [1]})
    write(tmp_path / "lake" / "plain" / "a.parquet", {"x": [2]})
    (table / log).parent.mkdir()
    (table / log).write_text("{}")
    (tmp_path / "view").mkdir()
    (tmp_path / "view" / "a.parquet").symlink_to(table / "data" / "day=1" / "a.parquet")
    inside = ["", "data", "data/day=1/a.parquet", "data/day=*"]
    for location in [*(table / it for it in inside), table.parent, [table / "data"], tmp_path / "view"]:
        with refused(f"table belongs to .*{name}"):
            read(location)
    assert read(tmp_path / "lake" / "pl*") == read(tmp_path / "lake" / "plain") == [2]


def test_formats_that_are_known_by_their_files_names_are_refused(tmp_path):
    write(tmp_path / "hive" / "delta_0000002_0000002_0000" / "000000_0", {"x": [1]})
    with refused("transactional Hive"):
        read(tmp_path / "hive")
    for write_id, marks in [(7, ["started", "committed"]), (8, ["started"])]:
        write(tmp_path / "bricks" / f"part-00000-tid-{write_id}-ab-c000.snappy.parquet", {"x": [1]})
        for mark in marks:
            (tmp_path / "bricks" / f"_{mark}_{write_id}").write_text("{}")
        with refused("Databricks") if write_id == 8 else contextlib.nullcontext():
            assert read(tmp_path / "bricks") == [1]


def test_files_count_by_what_they_hold_and_not_by_their_endings(tmp_path):
    names = ["_hour=1/a.parquet", "day=1/000000_0", "day=2/b.parquet", "day=3/c.pq", "day=4/d.parquet.gzip"]
    for at, name in enumerate([*names, "_temporary/0/e.parquet", "day=2/b.parquet.bak", ".f.parquet"]):
        write(tmp_path / name, {"x": [at]})
    for note in ("README.md", "_SUCCESS", "metadata/notes.json", "day=2/b.csv"):
        (tmp_path / note).parent.mkdir(exist_ok=True)
        (tmp_path / note).write_text("x\n9\n")
    assert read(tmp_path) == [0, 1, 2, 3, 4]
    for other in ("day=1/000001_0", "day=1/late.csv", "day=1/part-1.snappy.orc"):
        (tmp_path / other).write_text("x\n9\n")
        with refused(f"{other}: it is not a Parquet file"):
            read(tmp_path)
        assert read(tmp_path / "**" / "*.parquet") == [0, 2]
        (tmp_path / other).unlink()


def test_some_days_are_named_by_a_list_or_a_pattern(tmp_path):
    for day in (1, 2, 3, 10):
        write(tmp_path / f"day={day}" / "part.parquet", {"x": [day]})
    write(tmp_path / "[odd]" / "part.parquet", {"x": [0]})
    listed = [tmp_path / "day=3", str(tmp_path / "day=2" / "part.parquet"), tmp_path / "day=2"]
    assert read(listed) == read(tmp_path / "day=[23]") == read(f"{tmp_path}/day=[23]/*.parquet") == [2, 3]
    assert read(tmp_path / "[odd]") == [0]
    assert read(tmp_path / "day=*", order="time") == [1, 2, 3, 10]
    wrong = {
        "no files match": tmp_path / "day=[45]",
        "day=4: No such file": [tmp_path / "day=3", tmp_path / "day=4"],
        "is empty": [],
        "gs:// addresses cannot be read": "gs://bucket/logs",
        "all be local": [tmp_path, "s3://bucket/logs"],
        "not int": 7,
    }
    for why, location in wrong.items():
        with refused(why):
            read(location)


def test_times_keep_one_unit(tmp_path):
    days(tmp_path, *(pa.array([NOON], pa.timestamp(unit)) for unit in ("ms", "us", "ns")))
    assert read(tmp_path / "0.parquet") == [SECONDS * 1000]
    with refused(r"'x' holds times in ms in .*0.parquet, but times in us.*sw.data.time"):
        read(tmp_path)
    write(tmp_path / "3.parquet", {"x": [NOON]}, use_deprecated_int96_timestamps=True)
    write(tmp_path / "4.parquet", {"x": ["2024-03-01 12:00:00", "2024-03-01T13:00:00+01:00"]})
    write(tmp_path / "5.parquet", {"x": [date(2024, 3, 1)]})
    assert read(tmp_path / "3.parquet") == [SECONDS * 10**9]
    assert read(tmp_path, sw.data.time("s")) == [SECONDS] * 6 + [SECONDS - 12 * 3600]
    assert set(read(tmp_path, sw.data.time("D"))) == {SECONDS // 86_400}
    write(tmp_path / "6.parquet", {"x": [SECONDS]})
    with refused("6.parquet, column 'x': it holds numbers, which are not times"):
        read(tmp_path, sw.data.time("s"))


@pytest.mark.parametrize("name", ["x", "list", "struct.watched"])
def test_durations_in_different_units_are_refused(tmp_path, name):
    for unit, count in [("ns", 1000), ("us", 1)]:
        span = pa.array([count], pa.duration(unit))
        nested = {
            "list": pa.ListArray.from_arrays([0, 1], span),
            "struct": pa.StructArray.from_arrays([span], ["watched"]),
        }
        write(tmp_path / f"{unit}.parquet", {"other": [1], "x": span, **nested})
    kind = sw.data.bag("int64") if name == "list" else "int64"
    assert read(tmp_path / "ns.parquet", kind, name) == [1000] and read(tmp_path, name="other") == [1, 1]
    with refused(r"durations in ns in .* but durations in us"):
        read(tmp_path, kind, name)


def test_times_before_1970_round_down_and_those_out_of_range_fail(tmp_path):
    times = [datetime(1969, 12, 31, 23, 59, 59, 500_000), datetime(9999, 12, 31)]
    write(tmp_path / "0.parquet", {"x": times}, use_deprecated_int96_timestamps=True)
    assert read(tmp_path, sw.data.time("s")) == [-1, 253_402_214_400]
    with pytest.raises(sw.StepFailed, match="does not fit int64"):
        read(tmp_path)


def test_an_id_keeps_its_row_whatever_type_it_is_written_in(tmp_path):
    large = 2**63 + 5
    decimals = pa.array([Decimal(42), Decimal(large)], pa.decimal128(20, 0))
    days(tmp_path, [42], [42.0, None, np.nan], decimals, pa.array([large], pa.uint64()))
    one, other = sw.data.hash_ids([42, large], 10**6).tolist()
    assert read(tmp_path, sw.data.hashed(10**6, default=0)) == [one, one, 0, 0, one, other, other]
    write(tmp_path / "4.parquet", {"x": ["42", str(large), "042"]})
    with refused(r"'x' holds numbers in .*0.parquet, but text in .*4.parquet.*ids='integer'"):
        read(tmp_path, sw.data.hashed(10**6, default=0))
    integers = [42, 42, 42, large, large, 42, large, "042"]
    for ids, values in [("integer", integers), ("text", list(map(str, integers)))]:
        got = [it for it in read(tmp_path, sw.data.hashed(10**6, default=-1, ids=ids)) if it >= 0]
        assert got == sw.data.hash_ids(values, 10**6).tolist()
        assert got == sw.data.hash_ids([*integers[:5], "42", str(large), "042"], 10**6, ids=ids).tolist()
    keys = [it for it in read(tmp_path, sw.data.key(default=0)) if it]
    assert keys == sw.data.key_ids(integers).tolist() and keys[:4] == [42, 42, 42, large - 2**64]
    assert sw.data.key_ids(["", "-7"]).tolist() == [0x2D06800538D394C2, -7]


@pytest.mark.parametrize("values", [[0.5], [2.0**53], np.float32([2**24]), [np.inf]])
def test_a_float_that_may_not_be_the_id_is_refused(tmp_path, values):
    for kind in (sw.data.hashed(10), sw.data.key(), "int64"):
        with pytest.raises(sw.StepFailed, match="row 0 holds a float"):
            read(days(tmp_path, values), kind)


def test_two_datasets_of_a_graph_agree_on_their_ids(tmp_path):
    days(tmp_path, [42], ["42"])
    g = sw.Graph()
    sw.data.parquet(g, "train", tmp_path / "0.parquet", {"x": sw.data.hashed(10)}, 1)
    with refused("numbers in dataset 'train', but text"):
        sw.data.parquet(g, "held_out", tmp_path / "1.parquet", {"x": sw.data.hashed(10)}, 1)
    sw.data.parquet(g, "held_out", tmp_path / "1.parquet", {"x": sw.data.hashed(10, ids="integer")}, 1)


def test_reserved_ids_are_left_for_nulls_and_a_column_can_be_read_twice(tmp_path):
    values = list(range(200))
    got = read(days(tmp_path, [None, *values]), sw.data.hashed(4, reserve=2))
    assert got == [0, *sw.data.hash_ids(values, 4, reserve=2)] and set(got[1:]) == {2, 3}
    columns = {"x": sw.data.hashed(4, default=0), "raw": sw.data.key(source="x", default=-1)}
    batch = sw.data.parquet(sw.Graph(), "data", tmp_path, columns, 201).batch()
    assert sw.serial().compile(batch["raw"]).run().value.tolist() == [-1, *values]


@pytest.mark.parametrize(
    ("first", "second", "why"),
    [
        ({"x": [1], "x.usd": [2]}, {"x.usd": [2]}, "1.parquet, column 'x': there is no such column"),
        ({"x": [{"usd": 1}]}, {"x": [{"eur": 2}]}, "different columns"),
        ({"x": [1]}, {"x": [{"usd": 2}]}, "different columns"),
        ({"x": [1], "X": [2]}, {"X": [2]}, "different columns"),
        ({"x": [1]}, {"x": [None]}, "only nulls"),
        ({"x": [1]}, {"x": [NOON]}, "numbers in .* but times"),
    ],
)
def test_a_missing_column_is_never_read_from_another(tmp_path, first, second, why):
    with refused(why):
        read(days(tmp_path, first, second))


def test_a_column_that_some_files_lack_or_spell_otherwise(tmp_path):
    days(tmp_path, {"y": [0]}, {"X": [1], "list": [None]}, {"x": [2], "list": [[3, 4]]}, {"z": []})
    number = sw.data.column("int64", default=9)
    assert read(tmp_path, number) == [9, 1, 2]
    assert read(tmp_path, sw.data.vector(2, number), "list") == [[9, 9], [9, 9], [3, 4]]
    assert read(tmp_path, sw.data.bag("int64", optional=True), "list") == [3, 4]
    assert read(tmp_path, sw.data.padded(1, "int64", optional=True), "list") == [[0], [0], [4]]
    assert read(tmp_path, sw.data.column("int64", default=9, optional=True), "new") == [9, 9, 9]
    for kind, name in [(number, "typo"), (sw.data.bag(number), "list")]:
        with refused("no such column.*optional=True"):
            read(tmp_path, kind, name)
    with refused("needs a default"):
        read(tmp_path, sw.data.column("int64", optional=True))


def test_a_null_vector_is_one_of_defaults(tmp_path):
    days(tmp_path, [[1.0, 2.0], None])
    assert read(tmp_path, sw.data.vector(2, sw.data.column("float32", default=0))) == [[1, 2], [0, 0]]
    with pytest.raises(sw.StepFailed, match="row 1 holds a null"):
        read(tmp_path, sw.data.vector(2, "float32"))


def test_partitions_are_columns(tmp_path):
    table = {"x": [1, 2], "date": ["2024-03-01"] * 2, "hour": ["03", None], "city": ["a/b é", "7"]}
    pq.write_to_dataset(pa.table(table), tmp_path / "t", partition_cols=["date", "hour", "city"])
    assert read(tmp_path / "t", sw.data.column("int32", default=-1), "hour") == [3, -1]
    assert read(tmp_path / "t" / "date=2024-03-01", sw.data.time("D"), "date") == [SECONDS // 86_400] * 2
    cities = sw.data.hashed(1000, ids="text")
    assert read(tmp_path / "t", cities, "city") == sw.data.hash_ids(table["city"], 1000).tolist()
    with refused("its folder's name holds a string"):
        read(tmp_path / "t", name="city")
    write(tmp_path / "x=5" / "a.parquet", {"x": [1]})
    assert read(tmp_path / "x=5") == [1] and read(tmp_path / "x=5", sw.data.partition("int64")) == [5]
    with refused("no folder is named x=VALUE"):
        read(tmp_path / "t", sw.data.partition("int64"))


def test_a_dictionary_offset_of_zero_means_none(tmp_path):
    write(path := tmp_path / "0.parquet", {"x": [1, 2, 3]}, use_dictionary=False)
    contents = path.read_bytes()
    start = len(contents) - 8 - int.from_bytes(contents[-8:-4], "little")
    footer = contents[start:-8].replace(b"\x26\x08\x3c", b"\x26\x08\x26\x00\x1c")
    path.write_bytes(contents[:start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    assert path.read_bytes() != contents and read(path) == [1, 2, 3]


class Bucket(BaseHTTPRequestHandler):
    def do_GET(self):
        url, objects = urlsplit(self.path), self.server.objects
        query, key = parse_qs(url.query), unquote(url.path).removeprefix("/data/")
        status, headers, body = 200, {"ETag": '"1"', "Last-Modified": "Fri, 01 Mar 2024 00:00:00 GMT"}, b""
        if self.server.refusal:
            status = self.server.refusal
        elif "list-type" in query and not query.get("prefix", [""])[0].startswith(self.server.listable):
            status = 403
        elif "list-type" in query:
            time = "<LastModified>2024-03-01T00:00:00Z</LastModified>"
            entry = "<Contents><Key>{}</Key><Size>{}</Size>" + time + "</Contents>"
            found = (
                entry.format(it, len(objects[it]))
                for it in objects
                if it.startswith(query.get("prefix", [""])[0])
            )
            body = f"<ListBucketResult>{''.join(found)}</ListBucketResult>".encode()
        elif key not in objects:
            status = 404
        elif "Range" in self.headers:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            status, body = 206, objects[key][first : last + 1]
            headers["Content-Range"] = f"bytes {first}-{last}/{len(objects[key])}"
        else:
            body = objects[key]
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def bucket():
    write_to = io.BytesIO()
    pq.write_table(pa.table({"x": [1]}), write_to)
    names = [
        "logs/at=12%3A00/a.parquet",
        "logs/at=13/a.parquet",
        "lake/day=1/a.parquet",
        "lake/_delta_log/0.json",
    ]
    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server:
        server.objects, server.refusal = dict.fromkeys(names, write_to.getvalue()), None
        server.listable = ""
        query = f"?endpoint=http://127.0.0.1:{server.server_port}&access_key_id=a&secret_access_key=b"
        server.url = lambda path: f"s3://data/{path}{query}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_buckets_names_are_taken_as_it_shows_them(bucket):
    assert read(bucket.url("logs/at=13/a.parquet")) == [1]
    assert read(bucket.url("logs/at=1*")) == read([bucket.url("logs/at=13"), bucket.url("logs")]) == [1, 1]
    for path, why in [("lake/day=1", "Delta"), ("lake/day=1/a.parquet", "Delta"), ("absent", "not found")]:
        with refused(why):
            read(bucket.url(path))
    with sw.local(1, 1, read_roots=bucket.url("logs")) as cluster, cluster.session() as session:
        data = sw.data.parquet(
            sw.Graph(), "data", bucket.url("logs/at=12%3A00"), {"at": sw.data.key()}, 1, epochs=9
        )
        step = session.compile(data.batch()["at"])
        assert step.run().value == sw.data.key_ids("12:00")


@pytest.mark.parametrize(
    "log", [f"_delta_log/{0:020}.json", "_delta_log/_last_checkpoint", "_spark_metadata/0"]
)
def test_a_log_that_a_bucket_will_not_list_is_asked_for_by_name(bucket, log):
    bucket.listable = "logs/at=13"
    assert read(bucket.url("logs/at=13"), plain_files=True) == [1]
    bucket.objects[f"logs/{log}"] = b'{"version": 1}'
    with refused(r"logs belongs to .*(Delta|Spark)"):
        read(bucket.url("logs/at=13"), plain_files=True)


@pytest.mark.parametrize("own", [f"part-00000-{UUID}.c000.snappy.parquet", f"part-{UUID}-0.parquet"])
def test_files_are_refused_if_the_bucket_hides_where_their_log_would_be(bucket, own):
    name = f"team/clicks/day=1/{own}"
    bucket.objects[name], bucket.listable = bucket.objects["logs/at=13/a.parquet"], "team/clicks/day=1"
    for location in (bucket.url("team/clicks/day=1"), [bucket.url(name)]):
        with refused(r"may belong to a Delta Lake table.*team/clicks/_delta_log"):
            read(location)
        assert read(location, plain_files=True) == [1]
    bucket.listable = "team/clicks"
    assert read(bucket.url("team/clicks/day=1")) == read(bucket.url("team/clicks")) == [1]


@pytest.mark.parametrize("status", [301, 400, 403])
def test_a_wrong_region_or_an_expired_token_fails_the_step_and_is_not_an_outage(bucket, status):
    with sw.local(1, 1, read_roots=bucket.url("logs")) as cluster, cluster.session() as session:
        step = session.compile(
            sw.data.parquet(sw.Graph(), "data", bucket.url("logs"), {"x": "int64"}, 1).batch()
        )
        bucket.refusal = status
        with pytest.raises(sw.StepFailed, match="privileges" if status == 403 else "region is right"):
            step.run()


@pytest.mark.parametrize("seed", [None, 1])
def test_in_time_order_the_replicas_go_through_the_files_together(tmp_path, seed):
    for day, rows in enumerate(np.array_split(np.arange(1003), 12)):
        write(tmp_path / f"day={day}" / "part.parquet", {"x": rows})
    data = sw.data.parquet(
        sw.Graph(), "data", tmp_path, {"x": "int64"}, 20, seed=seed, window=10, order="time"
    )
    step = sw.serial().compile(sw.replicate(data.batch, 4)()["x"])
    rows = np.concatenate([step.run().value for _ in range(data.steps)])
    assert sorted(rows) == list(range(1003)) and np.abs(rows - np.arange(1003)).max() < 2 * 4 * 10
    assert (np.mean(np.diff(rows) == 1) > 0.5) == (seed is None)


CLOSED_LOGS = {
    "day=1/a.parquet": ("_delta_log", "Delta"),
    f"rows/day=1/00000-0-{UUID}.parquet": ("metadata", "Iceberg"),
    f"bucket-0/data-{UUID}-0.parquet": ("schema", "Paimon"),
}


@pytest.mark.parametrize("name", CLOSED_LOGS)
def test_a_table_is_refused_though_its_log_may_not_be_listed(tmp_path, monkeypatch, name):
    (log, kind), probe = CLOSED_LOGS[name], sw.data.tables._probe
    write(tmp_path / name, {"x": [1]})
    (tmp_path / log).mkdir()

    class Denying:
        """Permissions would not stop the superuser."""

        def list(self, *_):
            raise OSError("Permission denied")

    monkeypatch.setattr(sw.data.tables, "_probe", lambda _, *place: probe(Denying(), *place))
    with refused(f"belongs to .*{kind}"):
        read(tmp_path / name)


def test_a_bucket_gives_the_files_that_a_folder_does(bucket, tmp_path, monkeypatch):
    names = ["days/day=1/a", "days/day=10/a", "days/day=11/a", "exports/a[1]", "exports/a1", "exports/b"]
    for at, name in enumerate(names):
        write(tmp_path / f"{name}.parquet", {"x": [at]})
        bucket.objects[f"{name}.parquet"] = (tmp_path / f"{name}.parquet").read_bytes()
    settings = {"ENDPOINT": f"http://127.0.0.1:{bucket.server_port}", "ALLOW_HTTP": "true"}
    for name, value in (settings | {"ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}).items():
        monkeypatch.setenv(f"AWS_{name}", value)
    for path, rows in {"days/day=1?": [1, 2], "days/d?y=1": [0], "exports/a[1].parquet": [3]}.items():
        assert read(tmp_path / path) == read(bucket.url(path)) == read(f"s3://data/{path}") == rows
    bucket.objects["exports/b.parquet"] = b""
    (tmp_path / "exports/b.parquet").write_bytes(b"")
    for location in (tmp_path / "exports", bucket.url("exports")):
        with refused("b.parquet: .*cut short"):
            read(location)
