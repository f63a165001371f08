"""A loop must end with another session's write, or raise, even if a backup has erased all record of it."""

from concurrent.futures import ThreadPoolExecutor

from known_issues import expect_fixed, known_issue

import stepwise as sw
from harness import folders, inject
from harness.cluster import running


@known_issue("fit_misses_a_write_that_a_backup_erased")
def test_it_raises_for_a_write_that_went_with_the_store_and_the_log(tmp_path):
    with running(tmp_path / "cluster", [(1, 0), (0, 1)]) as cluster, cluster.session("w", "night") as session:
        step = session.compile(updates=sw.Graph().variable("v", (2,), "int64").scatter_add([0], 1))
        sw.fit(step, 5, progress=False)
        backup = tmp_path / "backup"

        def write() -> None:
            with cluster.session("w") as other:
                other.write("v", 1000, [1])

        def on_result(index: int, _: sw.Result) -> None:
            if index == 5 and not backup.exists():
                folders.copy(cluster.store, backup)
                with ThreadPoolExecutor(1) as thread:
                    thread.submit(write).result()
                heal = inject.swap_disks(dict.fromkeys(cluster.masters))
                inject.put_back(cluster.store, backup)
                heal()

        try:
            sw.fit(step, 20, 1, 600.0, on_result=on_result, progress=False)
        except sw.StepsLost:
            return
        expect_fixed(session.read("v")[1] == 1000, "the loop returned without the write")
