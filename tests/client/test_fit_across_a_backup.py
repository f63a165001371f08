"""A loop must not go on without another session's write, even if a backup has erased all record of it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import stepwise as sw
from harness import folders, inject
from harness.cluster import running


def lose_the_log(cluster, meanwhile=lambda: None):
    heal = inject.swap_disks(dict.fromkeys(cluster.masters))
    meanwhile()
    heal()


@pytest.mark.filterwarnings("ignore:a rollback also undid")
def test_it_raises_for_a_write_that_went_with_the_store_and_the_log(tmp_path):
    with running(tmp_path / "cluster", [(1, 0), (0, 1)]) as cluster, cluster.session("w", "night") as session:
        step = session.compile(updates=sw.Graph().variable("v", (2,), "int64").scatter_add([0], 1))
        sw.fit(step, 5, progress=False)
        backup, struck = tmp_path / "backup", []

        def write() -> None:
            with cluster.session("w") as other:
                other.write("v", 1000, [1])

        def on_result(index: int, _: sw.Result) -> None:
            if index == 5 and not backup.exists():
                folders.copy(cluster.store, backup)
                with ThreadPoolExecutor(1) as thread:
                    thread.submit(write).result()
                lose_the_log(cluster, lambda: inject.put_back(cluster.store, backup))
            if index == 10 and not struck:
                struck.append(index)
                session.save()
                lose_the_log(cluster)

        with pytest.raises(sw.StepsLost, match="may have changed its variables") as lost:
            sw.fit(step, 20, 1, 600.0, name="second", on_result=on_result, progress=False)

        # The doubt ends with that loss, so the loop rides through the next.
        session.acknowledge(lost.value)
        report = sw.fit(step, 20, 1, 600.0, name="second", on_result=on_result, progress=False)
        assert report.losses and session.read("v").tolist() == [25, 0]
