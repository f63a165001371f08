"""A cluster that any release has left stopped starts in place under this one, and has lost nothing."""

import json
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from pyarrow import fs
from stopped_cluster import STEPS, facts, start, train
from waiting import eventually

import stepwise as sw
from harness.seaweed import ACCESS_KEY, BUCKET, SECRET_KEY, Seaweed
from stepwise._local import executable

RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in Path(__file__).parent.glob("*.tar.xz"))
# Later releases read its store, but not its log.
FIRST = "0.2.0-before-fixes"


@pytest.fixture(params=RELEASES)
def release(request):
    return request.param


@pytest.fixture
def expected(release, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as tar:
        tar.extractall(tmp_path)
    return json.loads((tmp_path / "facts.json").read_text())


@pytest.mark.parametrize("release", [FIRST])
def test_a_log_that_is_too_old_is_refused_with_the_remedy(tmp_path, expected):
    with pytest.raises(sw.LaunchError, match="Move every master's data folder aside"):
        start(tmp_path)
    test_the_parts_open_without_the_log(tmp_path, expected)


@pytest.mark.parametrize("release", [it for it in RELEASES if it != FIRST])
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
        assert [[it.step, it.key] for it in session.history()] == expected["history"]
        assert [[it.id, it.step] for it in session.checkpoints()] == expected["checkpoints"]


@pytest.fixture
def bucket(tmp_path, expected):
    """The same store, in S3."""
    server = Seaweed(tmp_path / "seaweed")
    try:
        server.start()
        endpoint = f"http://127.0.0.1:{server.ports['s3.port']}"
        s3 = fs.S3FileSystem(
            access_key=ACCESS_KEY, secret_key=SECRET_KEY, region="us-east-1", endpoint_override=endpoint
        )
        for path in filter(Path.is_file, (tmp_path / "store").rglob("*")):
            with s3.open_output_stream(f"{BUCKET}/{path.relative_to(tmp_path)}") as copy:
                copy.write(path.read_bytes())
        yield server.url("store")
    finally:
        server.stop()


def test_a_bucket_opens_and_its_status_says_what_cleaning_frees(bucket, expected, release):
    def command(*words):
        return subprocess.run([executable(), *words], capture_output=True, text=True).stdout

    def values(session):
        return {name: session.read(name).tobytes().hex() for name in expected["values"]}

    with sw.local(2, 2, machines=4, store=bucket) as cluster, cluster.session("model") as session:
        assert values(session) == expected["values"]
        train(session, [STEPS + 20])
        session.save()
        trained = values(session)
        # Only the files of 0.2 have no life in their names. A cluster deletes all others by itself.
        if has_leftovers := release.startswith("0.2."):
            eventually(lambda: "stepwise store clean" in command("status", "--connect", cluster.address), 120)
        assert (int(command("store", "clean", "--store", bucket).split()[1]) > 0) == has_leftovers
        assert not session.scrub()
    with sw.local(2, 2, machines=4, store=bucket) as cluster, cluster.session("model") as session:
        assert values(session) == trained
