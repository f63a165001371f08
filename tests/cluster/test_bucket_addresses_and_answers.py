"""Addresses that would mean another place, and a bucket's answers that begin and do not end."""

import contextlib
import socket
import threading
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scripted_bucket import ScriptedBucket
from store_commands import only_value, save_alone, stepwise

import stepwise as sw


@pytest.mark.parametrize(("place", "why"), [("run#1", "%23"), (None, "both slashes")])
def test_an_address_that_would_mean_another_place_is_refused(tmp_path, monkeypatch, place, why):
    save_alone(store := tmp_path / "store", "w", a=1)
    monkeypatch.chdir(tmp_path)
    with ScriptedBucket() as bucket:
        address = bucket.url(place) if place else Path("s3://bucket") / "run"
        with pytest.raises(sw.Error, match=why):
            sw.serving.export(store, "w", address)
        with pytest.raises(sw.Error, match=why), sw.local(1, 1, store=address) as cluster:
            cluster.session("w").save()
        assert not bucket.objects


def test_an_export_goes_under_no_escape_that_could_be_meant_as_it_stands(tmp_path):
    save_alone(tmp_path, "w", a=1)
    with ScriptedBucket() as bucket:
        with pytest.raises(sw.Error, match="%253A"):
            sw.serving.export(tmp_path, "w", bucket.url("t=12%3A00"))
        for place in "t=12%253A00", "t=12:00", "run%231":
            sw.serving.export(tmp_path, "w", bucket.url(place))
        assert {key.split("/")[0] for key in bucket.objects} == {"t=12%3A00", "t=12:00", "run#1"}
        assert only_value(sw.serving.load(bucket.url("t=12%3A00"))["t"]) == 1


def test_a_file_of_first_values_takes_no_secret_in_its_address():
    with pytest.raises(ValueError, match="AWS_") as refusal:
        sw.init.from_file("s3://bucket/t.safetensors?secret_access_key=hush")
    assert "hush" not in str(refusal.value)


@contextlib.contextmanager
def striking(bucket, mark, stalls):
    """Gives addresses in the bucket, through a relay that cuts short the first answer with this mark."""
    listener, once, has_ended = socket.create_server(("127.0.0.1", 0)), threading.Lock(), threading.Event()

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if mark in data and once.acquire(False):
                    sink.sendall(data[:-20])
                    has_ended.wait(None if stalls else 0)
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def relay():
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            while True:
                ends = listener.accept()[0], socket.create_connection(bucket.server_address)
                for pair in ends, ends[::-1]:
                    threading.Thread(
                        target=pump, args=(stack.enter_context(pair[0]), pair[1]), daemon=True
                    ).start()

    threading.Thread(target=relay, daemon=True).start()
    with listener:
        port = listener.getsockname()[1]
        try:
            yield lambda prefix: bucket.url(prefix).replace(f":{bucket.server_port}", f":{port}")
        finally:
            has_ended.set()
            listener.shutdown(socket.SHUT_RDWR)
    assert once.locked(), "no answer was struck"


def test_one_answer_that_breaks_off_or_stalls_fails_no_tool(tmp_path):
    with ScriptedBucket() as bucket:
        save_alone(bucket.url("store"), "w", a=1)
        pq.write_table(pa.table({"x": range(10)}), tmp_path / "a.parquet")
        bucket.objects["data/a.parquet"] = (tmp_path / "a.parquet").read_bytes()
        with striking(bucket, b"<ListBucketResult", stalls=False) as url:
            sw.data.parquet(sw.Graph(), "d", url("data"), {"x": "int64"}, 5)
        with striking(bucket, b"<ListBucketResult", stalls=False) as url:
            sw.serving.export(bucket.url("store"), "w", url("out"))
        with striking(bucket, b"data_offsets", stalls=True) as url:
            assert only_value(sw.serving.load(url("out"))["t"]) == 1
        with striking(bucket, b"data_offsets", stalls=True) as url:
            assert "is whole" in stepwise("store", "check", url("store"))


def test_the_endpoint_in_an_address_outranks_the_environments(tmp_path, monkeypatch):
    save_alone(tmp_path, "w", a=1)
    with ScriptedBucket() as named, ScriptedBucket() as other:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{other.server_port}")
        stepwise("export", "w", named.url("out"), "--store", tmp_path)
        assert named.objects and not other.objects
