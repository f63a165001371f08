"""A table that has grown since the backup which is put back."""

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue

import stepwise as sw
from harness import folders, inject
from harness.cluster import running


def training(session, capacity):
    rows = sw.nn.KeyedEmbedding(sw.Graph(), "items", capacity, 2)(np.arange(5))
    return session.compile(updates=sw.optim.SGD(0.1).minimize(((rows - 1) ** 2).sum()))


@known_issue("growth_outlasts_the_backup_that_is_put_back")
@pytest.mark.parametrize("growths", [1, 2])
def test_the_rollback_brings_back_the_table_of_the_backup(tmp_path, growths):
    with running(tmp_path / "cluster", [(1, 0), (0, 1)]) as cluster, cluster.session("ranker") as session:
        for _ in range(3):
            training(session, 48).run()
        saved, checkpoint = session.read("items"), session.save()
        wake = inject.freeze(cluster.masters)
        backup = folders.copy(cluster.store, tmp_path / "backup")
        wake()
        for doublings in range(1, growths + 1):
            session.grow("items", 2)
            training(session, 48 << doublings).run()
            session.save()
        start = inject.kill(cluster.nodes)
        inject.put_back(cluster.store, backup)
        start()
        cluster.wait_until_up()
        with pytest.raises(sw.StepsLost) as lost:
            session.read("items/step")
        while lost.value.restored_step != checkpoint.step:
            session.acknowledge(lost.value)
            with pytest.raises(sw.StepsLost) as lost:
                session.read("items/step")
        session.acknowledge(lost.value)
        shape = {it.name: it.shape for it in session.variables()}.get("items")
        expect_fixed(shape == saved.shape, f"the table is {shape}, and the backup's was {saved.shape}")
        assert np.array_equal(session.read("items"), saved)
