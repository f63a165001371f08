"""Reads a large variable while each master's cable is thin, and notes whether the leader outlasted that."""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
from private_network import CANNOT_CUT

import stepwise as sw
from harness import inject
from harness.cluster import Cluster
from harness.network import Impairment, enter_private_network, open_network

VALUES = np.arange(600_000)


def terms_begun(cluster: Cluster) -> int:
    return sum(it.log.read_bytes().count(b"stepwise_master: leading term") for it in cluster.masters)


def keeps_its_leader(cluster: Cluster) -> bool:
    cluster.add_machine(1, 0)
    cluster.wait_until_up()
    session = cluster.session("thin")
    session.write(sw.Graph().variable("table", VALUES.shape, "int64"), VALUES)
    heal = inject.impair(cluster.network, [it.host for it in cluster.masters], Impairment(rate_kbit=1200))
    before = terms_begun(cluster)
    assert before
    with ThreadPoolExecutor(1) as pool:
        read = pool.submit(session.read, "table")
        while wait([read], 0.1).not_done and terms_begun(cluster) == before:
            pass
        is_kept = terms_begun(cluster) == before
        heal()
    assert not is_kept or (read.result() == VALUES).all()
    session.close(wait=False)
    return is_kept


enter_private_network()
if not (network := open_network()).can_impair:
    sys.exit(CANNOT_CUT)
folder = Path(sys.argv[1])
with contextlib.closing(Cluster(folder, network, masters=3, shard_grace=None)) as started:
    (folder / "leader").write_text("kept" if keeps_its_leader(started) else "lost")
