"""A task keeps its pages from step to step, and gives them back when it goes idle or needs the room."""

import re
from pathlib import Path

from waiting import eventually

import stepwise as sw

MIB = 1 << 20


def page_faults(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])


def memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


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
        eventually(lambda: memory_bytes(pid, "RssShmem") < 16 * MIB)


def test_many_small_tensors_of_changing_sizes_keep_within_a_tasks_limit():
    with sw.local(1, 1, compute_memory="64MiB") as cluster, cluster.session() as session:
        g, count = sw.Graph(), 200
        length = g.input("length", (), "int64")
        with g.place(kind="compute"):
            ranges = [sw.arange(length + extra) for extra in range(count)]
            total = sum(it.max() for it in ranges)
            step = session.compile(sum((it % total).max() for it in ranges))
        for kibibytes in 250, 220, 190, 155, 125, 110:
            least = kibibytes * 128
            assert step.run({"length": least}).value == sum(range(least - 1, least - 1 + count))
            assert memory_bytes(cluster.nodes("compute")[0].pid, "RssShmem") < 80 * MIB


def test_small_tensors_that_outlive_the_large_ones_between_them_do_not_keep_their_pages():
    with sw.local(1, 1, compute_memory="64MiB") as cluster, cluster.session() as session:
        g, count, large, small = sw.Graph(), 26, [], []
        length = g.input("length", (), "int64")
        with g.place(kind="compute"):
            zero = length * 0
            for extra in range(count):
                large.append(sw.arange(length + extra + zero))
                small.append(sw.arange(large[-1].min() + 300 + extra))
                zero = small[-1].min()
            last = sw.arange(length * count + sum((it % (zero + 1)).max() for it in large)).max()
            step = session.compile(sum((it % last).max() for it in small))
        before = memory_bytes(pid := cluster.nodes("compute")[0].pid, "VmHWM")
        assert step.run({"length": 2 * MIB // 8}).value == sum(range(299, 299 + count))
        assert memory_bytes(pid, "VmHWM") - before < 80 * MIB
