"""Data files that are unusual, crafted or silent fail at most the steps that read them, and do so in time."""

import contextlib
import fcntl
import json
import signal
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import crafted_parquet as crafted
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from crafted_parquet import varint
from probes import pids
from waiting import eventually

import stepwise as sw


@pytest.mark.parametrize("window", [50, 7])
def test_pages_with_no_values_are_passed_over(tmp_path, window):
    with sw.serial() as session:
        for seed in range(20):
            random, path = np.random.default_rng(seed), tmp_path / f"{seed}.parquet"
            bags = [random.integers(10**5, size=length) for length in random.integers(3000, size=50)]
            pq.write_table(pa.table({"ids": bags}), path, data_page_size=1024, data_page_version="1.0")
            columns = {"ids": sw.data.bag("int64")}
            data = sw.data.parquet(sw.Graph(), f"data{seed}", path, columns, batch_size=1, window=window)
            step = session.compile(data.batch()["ids"].values)
            assert all(np.array_equal(step.run().value, bag) for bag in bags)


@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "zstd", "lz4", "brotli"])
@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("encoding", [None, "PLAIN", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"])
def test_every_kind_of_page_gives_the_same_values(tmp_path, compression, version, encoding):
    random, rows = np.random.default_rng(0), 3000
    texts = [f"user-{'x' * random.integers(40)}{number}" for number in random.integers(500, size=rows)]
    bags = [[] if 1000 < row < 2000 else texts[row : row + random.integers(20)] for row in range(rows)]
    texts[5], texts[1000:2000] = "a" * 4000, [None] * 1000
    layout = {"use_dictionary": False, "column_encoding": encoding} if encoding else {}
    pq.write_table(
        pa.table({"text": texts, "bag": bags}),
        tmp_path / "0.parquet",
        compression=compression,
        data_page_version=version,
        data_page_size=512,
        write_batch_size=300,
        write_page_checksum=True,
        **layout,
    )
    hashed = sw.data.hashed(1 << 40, default=0)
    columns = {"text": hashed, "bag": sw.data.bag(hashed)}
    batch = sw.data.parquet(sw.Graph(), "data", tmp_path, columns, batch_size=rows, window=700).batch()
    with sw.serial() as session:
        text, bag = session.compile([batch["text"], batch["bag"].values]).run().value
    assert text.tolist() == [sw.data.hash_ids([it], 1 << 40)[0] if it else 0 for it in texts]
    assert bag.tolist() == sw.data.hash_ids([it for bag in bags for it in bag], 1 << 40).tolist()


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    ("dtype", "encoding"),
    [
        ("bool", "RLE"),
        ("int64", "DELTA_BINARY_PACKED"),
        ("float32", "BYTE_STREAM_SPLIT"),
        ("float16", "BYTE_STREAM_SPLIT"),
    ],
)
def test_numbers_are_read_in_their_own_encodings(tmp_path, version, dtype, encoding):
    values = np.random.default_rng(0).integers(3, size=5000).astype(dtype)
    layout = {"use_dictionary": False, "column_encoding": encoding, "data_page_size": 512}
    pq.write_table(pa.table({"x": values}), tmp_path / "0.parquet", data_page_version=version, **layout)
    batch = sw.data.parquet(sw.Graph(), "data", tmp_path, {"x": "float32"}, len(values), window=700).batch()
    with sw.serial() as session:
        assert np.array_equal(session.compile(batch["x"]).run().value, values)


@pytest.mark.parametrize("layout", ["hadoop", "hadoop in pieces", "framed", "raw"])
def test_each_layout_that_writers_have_called_lz4_is_read(tmp_path, layout):
    body = struct.pack("<q", 7)
    halves = [pa.compress(half, "lz4_raw", asbytes=True) for half in (body[:4], body[4:])]
    pieces = b"".join(struct.pack(">I", len(half)) + half for half in halves)
    packed = {
        "hadoop": b"".join(struct.pack(">II", 4, len(half)) + half for half in halves),
        "hadoop in pieces": struct.pack(">I", 8) + pieces + bytes(4),
        "framed": pa.compress(body, "lz4", asbytes=True),
        "raw": pa.compress(body, "lz4_raw", asbytes=True),
    }[layout]
    page = crafted.data_page(packed, 1, crafted.PLAIN, (100, "a long header" * 100_000), size=8)
    (tmp_path / "0.parquet").write_bytes(crafted.file(page, crafted.INT64, codec=crafted.LZ4))
    batch = sw.data.parquet(sw.Graph(), "data", tmp_path, {"x": "int64"}, 1).batch()
    with sw.serial() as session:
        assert session.compile(batch["x"]).run().value.tolist() == [7]


def file_with_schema(elements: list[tuple[bytes, int]]) -> bytes:
    """A file with no rows. Each element is a name and a count of children. Those with none hold integers."""

    def encode(name: bytes, children: int) -> bytes:
        named = b"\x18" + varint(len(name)) + name
        is_group = children > 0
        return (
            b"\x35\x00" + named + b"\x15" + varint(2 * children) if is_group else b"\x15\x02\x25\x00" + named
        )

    schema = b"\x19\xfc" + varint(len(elements)) + b"".join(encode(*it) + b"\x00" for it in elements)
    footer = b"\x15\x02" + schema + b"\x16\x00\x19\x0c\x00"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"


@pytest.mark.parametrize(
    ("elements", "why"),
    [
        ([(b"g", 1)] * 20_000 + [(b"x", 0)], "nested too deeply"),
        ([(b"root", 1), (b"g" * 100_000, 2_000)] + [(b"x", 0)] * 2_000, "too many columns"),
    ],
    ids=["deep", "long names"],
)
def test_a_crafted_schema_is_refused_before_it_is_decoded(tmp_path, elements, why):
    path = tmp_path / "0.parquet"
    pq.write_table(pa.table({"x": [1]}), path)
    data = sw.data.parquet(sw.Graph(), "data", path, {"x": "int64"}, 1)
    path.write_bytes(file_with_schema(elements))
    with sw.local(1, 1, read_roots=tmp_path) as cluster, cluster.session("crafted") as session:
        processes = pids(cluster)
        with pytest.raises(sw.StepFailed, match=why):
            session.compile(data.batch()["x"]).run()
        assert pids(cluster) == processes


def test_a_header_of_tensors_takes_little_more_memory_than_its_text(tmp_path):
    wanted = {"dtype": "F32", "shape": [1], "data_offsets": [0, 4]}
    header = json.dumps({"w": wanted, "junk": [{"a": 0}] * 2_000_000}, separators=(",", ":")).encode()
    (tmp_path / "w.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + struct.pack("<f", 7))
    with sw.local(1, 0, read_roots=tmp_path) as cluster, cluster.session("crafted") as session:
        w = sw.Graph().variable("w", (1,), init=sw.init.from_file(tmp_path / "w.safetensors", "w"))
        assert session.read(w).tolist() == [7]
        (task,) = cluster.nodes("parameter")
        with open(f"/proc/{task.pid}/status") as status:
            peak_bytes = next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))
    assert peak_bytes < 20 * len(header)


class SilentObject(BaseHTTPRequestHandler):
    """A bucket with one object, which it lists and describes, and never gives."""

    def do_HEAD(self):
        self.answer(b"x" * 100)

    def do_GET(self):
        if "list-type" not in self.path:
            return self.server.is_closing.wait()
        entry = "<Key>data/0.parquet</Key><Size>100</Size><LastModified>2026-01-01T00:00:00Z</LastModified>"
        listing = f"<ListBucketResult><Contents>{entry}</Contents></ListBucketResult>".encode()
        self.answer(listing)
        return self.wfile.write(listing)

    def answer(self, body: bytes) -> None:
        self.send_response(200)
        self.send_header("content-length", str(len(body)))
        self.send_header("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")
        self.send_header("etag", "a")
        self.end_headers()

    def log_message(self, *_):
        pass


def test_a_silent_object_is_an_error_though_its_server_answers_all_else():
    with ThreadingHTTPServer(("127.0.0.1", 0), SilentObject) as server, ThreadPoolExecutor() as pool:
        server.is_closing = threading.Event()
        pool.submit(server.serve_forever)
        url = f"s3://bucket/data?endpoint=http://127.0.0.1:{server.server_port}&skip_signature=true"
        try:
            # The HTTP client's own limit on a request is 120 s.
            error = pool.submit(sw.data.parquet, sw.Graph(), "data", url, {"x": "int64"}, 1).exception(60)
        finally:
            server.is_closing.set()
            server.shutdown()
    assert "the server does not answer" in str(error)


@contextlib.contextmanager
def silenced(path):
    """Opening a file blocks while another process has a lease on it, for 45 s at most."""
    with open(path, "rb") as leased:
        try:
            fcntl.fcntl(leased, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except OSError as error:
            pytest.skip(f"this file system gives no leases: {error}")
        yield leased


def test_listing_a_folder_that_hangs_ends_with_an_error_or_at_ctrl_c(tmp_path):
    pq.write_table(pa.table({"x": [1]}), tmp_path / "0.parquet")
    program = (
        f"import stepwise as sw; sw.data.parquet(sw.Graph(), 'data', {str(tmp_path)!r}, {{'x': 'int64'}}, 1)"
    )
    with silenced(tmp_path / "0.parquet") as leased:
        with subprocess.Popen([sys.executable, "-c", program], stderr=subprocess.PIPE, text=True) as child:
            eventually(lambda: fcntl.fcntl(leased, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            child.send_signal(signal.SIGINT)
            complaint = child.communicate()[1]
        assert "KeyboardInterrupt" in complaint and "does not answer" not in complaint
        with pytest.raises(sw.GraphError, match="the file system does not answer"):
            sw.data.parquet(sw.Graph(), "data", tmp_path, {"x": "int64"}, 1)


def count_late_steps(tmp_path, sessions: int) -> int:
    """Each session submits a step whose file is silent, in a folder of its own."""
    with sw.local(1, 1, read_roots=tmp_path) as cluster, contextlib.ExitStack() as stack:
        paths, steps = [tmp_path / str(number) / "0.parquet" for number in range(sessions)], []
        for number, path in enumerate(paths):
            path.parent.mkdir()
            pq.write_table(pa.table({"x": [1]}), path)
            data = sw.data.parquet(sw.Graph(), f"data{number}", path.parent, {"x": "int64"}, 1)
            steps.append(stack.enter_context(cluster.session("silent")).compile(data.batch()["x"]))
        for path in paths:
            stack.enter_context(silenced(path))
        futures = [step.submit() for step in steps]
        done, late = wait(futures, 30)
        assert all(isinstance(future.exception(), sw.Unavailable) for future in done)
        stack.callback(lambda: [future.cancel() for future in late])
        return len(late)


def test_the_steps_of_many_sessions_whose_files_are_silent_all_fail_in_time(tmp_path):
    assert count_late_steps(tmp_path, 24) == 0


def test_and_so_do_those_of_more_sessions_than_read_at_once(tmp_path):
    assert count_late_steps(tmp_path, 120) == 0
