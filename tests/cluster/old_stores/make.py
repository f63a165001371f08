"""Run with an earlier build's Python, this writes a small store into the archive that it is given."""

import sys
import tarfile
import tempfile
import time

import numpy as np

import stepwise as sw

with tempfile.TemporaryDirectory() as store:
    first = np.arange(40_000).reshape(-1, 4) % 7
    with sw.local(2, 2, store=store) as cluster:
        for name in ("night", "dropped"):
            session = cluster.session(name)
            table = sw.Graph().variable("table", first.shape, "int64", first, shards=2)
            step = session.compile(updates=table.scatter_add(np.array([1, 9000]), 1))
            for _ in range(3):
                step.run()
                session.save()
        session.drop_workspace()
        time.sleep(3)
    with tarfile.open(sys.argv[1], "w:gz") as archive:
        archive.add(store, ".")
