"""The header of a safetensors file is read in little memory, however long it is and however it is written."""

import json
import re
from pathlib import Path

import pytest

import stepwise as sw

WANTED = {"dtype": "I32", "shape": [1], "data_offsets": [0, 4]}
NAME = 'a "w", {of} [é]\\'


def read(cluster, path, header, tensor="w"):
    path.write_bytes(len(header).to_bytes(8, "little") + header + (7).to_bytes(4, "little"))
    with cluster.session(path.name) as session:
        return session.read(
            sw.Graph().variable("w", (1,), "int32", init=sw.init.from_file(path, tensor))
        ).item()


@pytest.fixture
def cluster(tmp_path):
    with sw.local(1, 0, parameter_memory="64MiB", read_roots=tmp_path) as cluster:
        yield cluster


def test_a_long_header_takes_little_of_a_tasks_memory(cluster, tmp_path):
    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{task.pid}/status").read_text())[1]) >> 10

    [task], wanted = cluster.nodes("parameter"), b'"w":' + json.dumps(WANTED).encode()
    entry = b'"%070d":{"dtype":"F32","shape":[0],"data_offsets":[4,4]},'
    many, long = b"".join(entry % index for index in range(260_000)), 15 << 20
    assert read(cluster, tmp_path / "short", b"{%s}" % wanted) == 7
    before = peak_mib()
    for others in [many, b'"%s":0,' % (b"n" * 2 * long), b'"deep":%s,' % (b"[" * long + b"]" * long)]:
        assert read(cluster, tmp_path / str(len(others)), b"{%s%s}" % (others, wanted)) == 7
        (tmp_path / str(len(others))).unlink()
    assert peak_mib() - before <= 24


def test_a_header_is_cut_into_its_entries_as_json_is(cluster, tmp_path):
    for number, (notes, indent) in enumerate([(1, None), (1, 2), (400_000, None), (400_000, 2)]):
        entries = {"__metadata__": {"notes": '}",\\' * notes}, NAME: WANTED, "other": WANTED | {"shape": []}}
        header = json.dumps(entries, indent=indent).encode() + b"   "
        assert read(cluster, tmp_path / f"sound-{number}", header, NAME) == 7
    wanted = json.dumps({"w": WANTED}).encode()
    for number, header in enumerate([b"", b"[]", wanted[:-1], wanted + b"{}", wanted.replace(b":", b"", 1)]):
        with pytest.raises(sw.GraphError, match="not a safetensors file"):
            read(cluster, tmp_path / f"unsound-{number}", header)
