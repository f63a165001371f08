"""A cluster that any release has left stopped starts in place under this one, and has lost nothing."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from stopped_cluster import STEPS, facts, start, train

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=[path.name.removesuffix(".tar.xz") for path in ARCHIVES])
def expected(request, tmp_path):
    with tarfile.open(request.param) as tar:
        tar.extractall(tmp_path)
    return json.loads((tmp_path / "facts.json").read_text())


def test_the_log_and_the_parts_open_whole(tmp_path, expected):
    # The second start reads the log that the first has written anew.
    for _ in range(2):
        with start(tmp_path) as cluster:
            assert facts(cluster) == expected
    with start(tmp_path) as cluster, cluster.session("model", "night") as session:
        assert not session.scrub()
        assert train(session, [STEPS + 20]) == [STEPS + 20]
        session.save()


def test_the_parts_open_without_the_log(tmp_path, expected):
    shutil.rmtree(tmp_path / "master-0")
    with start(tmp_path) as cluster, cluster.session("model") as session:
        assert {name: session.read(name).tobytes().hex() for name in expected["values"]} == expected["values"]
