"""Small programs for the tests of `sw.fit`, and the faults that they meet."""

import os
import shutil
import signal

import pyarrow as pa
import pyarrow.parquet as pq
from waiting import eventually

import stepwise as sw

ROWS = 200


class Crash(Exception):
    pass


def write(folder, **columns):
    folder.mkdir(parents=True)
    pq.write_table(pa.table(columns), folder / "part.parquet")
    return folder


def once(at, action):
    actions = {at: action}
    return lambda index, _: actions.pop(index, lambda: None)()


def crash():
    raise Crash


def wipe_log(cluster):
    (master,) = cluster.nodes("master")
    os.kill(master.pid, signal.SIGKILL)
    eventually(lambda: cluster.nodes("master")[0].pid is None)
    shutil.rmtree(master.data)
    cluster.restart(master)


def counting(session, folder, name="seen", rows=ROWS, **options):
    """A step that counts how often it has seen each id, and its dataset."""
    g = sw.Graph()
    data = sw.data.parquet(g, "data", folder, {"id": "int64"}, rows // 20, seed=1, **options)
    return session.compile(
        updates=g.variable(name, (rows,), "int64").scatter_add(data.batch()["id"], 1)
    ), data


def adding(session):
    return session.compile(updates=sw.Graph().variable("total", (), "int64").add(1))
