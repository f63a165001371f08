"""A task keeps the pages of large tensors from step to step, and gives them back when it goes idle."""

import re
from pathlib import Path

from waiting import eventually

import stepwise as sw

MIB = 1 << 20


def page_faults(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])


def shared_bytes(pid):
    return int(re.search(r"RssShmem:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def test_large_tensors_of_changing_sizes_are_faulted_in_once_and_given_back_when_idle():
    with sw.local(1, 0) as cluster, cluster.session("large") as session:
        g = sw.Graph()
        step = session.compile(sw.arange(g.input("count", (), "int64")).sum())
        largest = 20 * MIB
        step.run({"count": largest})
        [pid] = [node.pid for node in cluster.nodes() if node.role == "parameter"]
        before = page_faults(pid)
        for count in range(largest, largest // 2, -MIB):
            assert step.run({"count": count}).value == count * (count - 1) // 2
        # The ten tensors have 300,000 pages between them.
        assert page_faults(pid) - before < 30_000
        eventually(lambda: shared_bytes(pid) < 16 * MIB)
