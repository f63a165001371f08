"""Release 0.2 recorded no hash, so a table of its own is hashed to only on the program's word."""

import tarfile
from pathlib import Path

import numpy as np
import pytest
from stopped_cluster import ROWS, start

import stepwise as sw


@pytest.fixture
def cluster(release, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as tar:
        tar.extractall(tmp_path)
    with start(tmp_path) as cluster:
        yield cluster


def declare(session):
    g = sw.Graph(init=None if session.workspace in ("model", "fork") else sw.init.warm("model"))
    return g.variable("table", (ROWS, 4), shards=2)


def look_up(session, count, says=False, hashed=sw.hash):
    table = declare(session)
    table.graph.hashes_unchanged = says
    session.compile(table[hashed(table.graph.input("ids", 2, "int64")) % count]).run({"ids": [1, 2]})


@pytest.mark.parametrize("release", ["0.2.0"])
def test_it_is_refused_until_the_program_says_that_its_hash_is_unchanged(cluster):
    model, read_first = cluster.session("model"), cluster.session("read first")
    read_first.read(declare(read_first), np.arange(1))
    fork = cluster.session("fork", fork=("model", model.checkpoints()[-1]))
    for session in cluster.session("warm"), read_first, fork, model:
        before = session.variables()
        with pytest.raises(sw.GraphError, match="hashes_unchanged"):
            look_up(session, ROWS)
        assert session.variables() == before
        look_up(session, ROWS - 1, says=True), look_up(session, ROWS - 1)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            look_up(session, ROWS, says=True)


@pytest.mark.parametrize(
    ("release", "hashed"),
    [
        ("0.3.0-dd8ab6c7", sw.hash),
        ("0.2.0", abs),
        ("0.2.0", lambda it: sw.hash(it).astype("float64").astype("int64") & 127),
    ],
)
def test_so_is_what_a_later_release_ran_without_a_record(cluster, hashed):
    for workspace in "warm", "model":
        with pytest.raises(sw.GraphError, match=r"nothing records.*hashes_unchanged"):
            look_up(cluster.session(workspace), ROWS, hashed=hashed)
        look_up(cluster.session(workspace), ROWS, says=True, hashed=hashed)
        look_up(cluster.session(workspace), ROWS, hashed=hashed)
