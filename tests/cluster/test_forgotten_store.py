"""Masters that give up their log still know which store is theirs."""

import os
import shutil
import signal

import pytest
from troubles import adder
from waiting import eventually

import stepwise as sw
from harness import inject


@pytest.mark.parametrize("wiped", [1, 2])
def test_a_master_that_has_its_log_takes_no_empty_folder_for_the_store(tmp_path, wiped):
    with sw.local(1, 1, machines=1, masters=3, store=(store := tmp_path / "store")) as cluster:
        with cluster.session("night") as session:
            adder(session).run()
            session.save()
        nodes = [*cluster.nodes("master"), *cluster.nodes("agent")]
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
        eventually(lambda: not any(it.pid for it in cluster.nodes("master")))
        for master in nodes[:wiped]:
            shutil.rmtree(master.data)
        inject.unmount_store(store)
        for node in nodes:
            cluster.restart(node.name)
        try:
            with cluster.session("night") as session:
                is_empty = not session.variables()
        except sw.Error:
            is_empty = False
        assert not is_empty, "the workspace opened empty"
