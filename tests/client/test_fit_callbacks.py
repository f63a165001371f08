"""`sw.fit` does not train on without the steps that its callback has run."""

import contextlib
import os
import shutil
import signal

import pytest
from known_issues import expect_fixed, known_issue
from waiting import eventually

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:a rollback also undid")


def adding(session, amount):
    return session.compile(updates=sw.Graph().variable("total", (), "int64").add(amount))


def lose_the_shard(cluster):
    os.kill(cluster.nodes("parameter")[0].pid, signal.SIGKILL)


def lose_the_log(cluster):
    (master,) = cluster.nodes("master")
    os.kill(master.pid, signal.SIGKILL)
    eventually(lambda: cluster.nodes("master")[0].pid is None)
    shutil.rmtree(master.data)
    cluster.restart(master)


@known_issue("fit_trains_on_without_its_callbacks_step")
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_a_step_that_its_callback_ran_after_a_save_is_run_again_or_its_loss_is_raised(fault):
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="night") as session:
        bonus, faults = adding(session, 1000), [fault]

        def on_result(index, _):
            if index == 4:
                session.save()
                bonus.run()
            if index == 7 and faults:
                faults.pop()(cluster)
                eventually(session.losses)

        with contextlib.suppress(sw.StepsLost):
            assert sw.fit(adding(session, 1), 10, 1, None, on_result=on_result).losses
            total = session.read("total")
            expect_fixed(total == 1010, f"fit went on without the callback's step, and ended with {total}")
