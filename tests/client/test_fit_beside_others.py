"""Other sessions may write a loop's variables, and `sw.fit` raises if a rollback undoes such a write."""

import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fit_programs import Crash, crash
from test_fit_callbacks import adding, lose_the_log, lose_the_shard, refused
from waiting import eventually, in_a_thread

import stepwise as sw
from harness import inject

pytestmark = pytest.mark.filterwarnings("ignore:a rollback also undid")

WRITER = """
import sys, stepwise as sw
with sw.connect(sys.argv[1], "shared") as session:
    step = session.compile(updates=sw.Graph().variable(sys.argv[2], (), "int64").add(1000))
    if sys.argv[3] == "fit":
        sw.fit(step, 1, save_every=None, final_save=False)
    else:
        step.run(key=sys.argv[3] or None)
"""


@pytest.fixture
def cluster(tmp_path):
    with sw.local(1, 1, machines=2, read_roots=tmp_path) as cluster:
        yield cluster


@pytest.fixture
def session(cluster):
    with cluster.session("shared", "night") as session:
        yield session


def write_elsewhere(cluster, name="total", key=""):
    """In a process of its own, which can tell the loop nothing."""
    subprocess.run([sys.executable, "-c", WRITER, cluster.address, name, key], check=True)


def script(actions):
    """A callback that does each of these the first time that it sees that batch."""
    return lambda index, _: actions.pop(index, int)()


def striking(cluster, session, fault):
    return lambda: (fault(cluster), eventually(session.losses))


def restore_last(cluster):
    with cluster.session("shared") as operator:
        operator.restore(operator.checkpoints()[-1])


@pytest.mark.parametrize("key", ["", "bonus", "night/bonus/0", "2027/1/8"])
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log, restore_last])
def test_it_raises_until_the_loss_of_another_clients_write_is_acknowledged(cluster, session, fault, key):
    step, strike = adding(session, 1), striking(cluster, session, fault)
    on_result = script({3: session.save, 4: lambda: write_elsewhere(cluster, key=key), 7: strike})
    for _ in range(2):
        with pytest.raises(sw.StepsLost, match="cannot run") as lost:
            sw.fit(step, 10, 1, None, on_result=on_result)
    session.acknowledge(lost.value)
    write_elsewhere(cluster, key=key)
    assert sw.fit(step, 10).resumed_from == 4 and session.read("total") == 1010


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_a_write_that_was_saved_ends_nothing(cluster, session, fault):
    actions = {3: lambda: write_elsewhere(cluster), 4: session.save, 7: striking(cluster, session, fault)}
    assert sw.fit(adding(session, 1), 10, 1, None, on_result=script(actions)).losses
    assert session.read("total") == 1010


@pytest.mark.parametrize("run", [None, "side"])
def test_a_write_to_a_variable_that_it_does_not_use_is_left_to_a_run_that_can_be_told(cluster, session, run):
    with cluster.session("shared", run) as other:
        write = other.compile(updates=sw.Graph().variable("other", ()).add(1))
        leave = other.close if run else int
        actions = {3: session.save, 4: write.run, 5: leave, 7: lambda: restore_last(cluster)}
        with pytest.warns(RuntimeWarning, match="also undid 1 steps"):
            assert sw.fit(adding(session, 1), 10, 1, None, on_result=script(actions)).losses
    assert session.read("total") == 10


def test_it_does_not_accept_the_loss_of_any_write_for_its_run(cluster, session):
    with cluster.session("shared", "night") as sibling:
        other = sibling.compile(updates=sw.Graph().variable("other", ()).add(1))
        on_result = script({3: session.save, 4: other.run, 7: lambda: restore_last(cluster)})
        with pytest.raises(sw.StepsLost, match="not this loop's"):
            sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)


@pytest.mark.parametrize("how", ["step", "key like a batch's", "loop"])
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_it_raises_for_what_its_callback_handed_on_though_no_batch_has_followed(cluster, session, fault, how):
    with cluster.session("shared") as other:
        bonus = adding(other, 1000)
        change = {
            "step": bonus.run,
            "key like a batch's": lambda: bonus.run(key="night/bonus/0"),
            "loop": lambda: sw.fit(bonus, 1, save_every=None, final_save=False),
        }[how]
        on_result = script(
            {3: session.save, 4: lambda: (in_a_thread(change), striking(cluster, session, fault)())}
        )
        with pytest.raises(sw.StepsLost, match="not this loop's"):
            sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)


@pytest.mark.parametrize("how", ["step", "loop"])
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_so_it_does_if_that_was_another_process(cluster, session, fault, how):
    def change():
        write_elsewhere(cluster, key="" if how == "step" else "fit")
        striking(cluster, session, fault)()

    with pytest.raises(sw.StepsLost, match="not this loop's"):
        sw.fit(adding(session, 1), 10, 1, None, on_result=script({3: session.save, 4: change}))


@pytest.mark.parametrize("who", ["on_result", "function"])
@pytest.mark.parametrize("how", ["step", "write", "drop", "loop"])
def test_a_callback_may_not_change_its_variables_through_another_session(cluster, session, who, how):
    with cluster.session("shared") as other, cluster.session("apart") as apart:
        bonus, spare = adding(other, 1000), other.compile(updates=sw.Graph().variable("spare", ()).add(1))
        changes = {
            "step": bonus.run,
            "write": lambda: other.write("total", 1000),
            "drop": lambda: other.drop("total"),
            "loop": lambda: sw.fit(bonus, 1),
        }
        attempt = refused(changes[how], "from a callback.*between two loops")

        def call(*_):
            attempt(), spare.run(), other.read("total"), adding(apart, 1).run()
            return {}

        batches, on_result = (3, call) if who == "on_result" else (call, None)
        sw.fit(adding(session, 1), batches, steps=3, on_result=on_result)
        assert attempt.count == apart.read("total") == session.read("total") == 3
        changes[how]()


def test_it_raises_for_a_write_that_came_between_a_rollback_and_its_next_batch(cluster, session):
    first = script({0: session.save, 3: lambda: restore_last(cluster)})
    late = {1: lambda: write_elsewhere(cluster), 5: striking(cluster, session, lose_the_log)}

    def batch(index):
        if session.losses():
            script(late)(index, None)
        return {}

    with pytest.raises(sw.StepsLost, match="not this loop's"):
        sw.fit(adding(session, 1), batch, 1, None, steps=10, on_result=first)


@pytest.mark.parametrize("when", ["down", "resumed"])
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_a_program_that_resumes_raises_for_a_write_among_its_earlier_batches(cluster, session, when, fault):
    on_result = script({3: session.save, 4: lambda: write_elsewhere(cluster), 6: crash})
    with pytest.raises(Crash):
        sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)
    if when == "down":
        striking(cluster, session, fault)()
    with cluster.session("shared", "night") as later, pytest.raises(sw.StepsLost, match="not this loop's"):
        sw.fit(adding(later, 1), 10, 1, None, on_result=script({8: striking(cluster, later, fault)}))


def test_loops_that_share_a_variable_each_run_their_own_batches_again(cluster):
    begun, halfway, struck = threading.Barrier(2), threading.Barrier(2), threading.Barrier(2)

    def program(amount):
        with cluster.session("shared", f"job-{amount}") as session:

            def meet():
                if not halfway.wait(60):
                    lose_the_shard(cluster)
                eventually(session.losses)
                struck.wait(60)

            step = adding(session, amount)
            # Both have looked at the history before either has run a batch.
            first = script({0: lambda: begun.wait(60)})
            batches = lambda index: (first(index, None), {})[1]  # noqa: E731
            return sw.fit(step, batches, 4, None, steps=40, on_result=script({20: meet})).lost_steps

    with ThreadPoolExecutor(2) as pool:
        assert all(pool.map(program, [1, 1000]))
    with cluster.session("shared") as session:
        assert session.read("total") == 40_040


@pytest.mark.parametrize("run", ["night", "other"])
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_it_raises_for_the_batches_of_a_loop_that_has_stopped_early(cluster, session, fault, run):
    def stop_early():
        with cluster.session("shared", run) as other:
            with pytest.raises(Crash):
                sw.fit(adding(other, 1000), 9, 1, None, name="side", on_result=script({2: crash}))
            # A new variable is confirmed only after a manifest, which then tells of the loop too.
            other.read(sw.Graph().variable("spare", ()))

    strike = striking(cluster, session, fault)
    on_result = script({3: session.save, 4: lambda: in_a_thread(stop_early), 7: strike})
    with pytest.raises(sw.StepsLost, match="not this loop's"):
        sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)


def test_the_loop_goes_on_without_the_store_while_a_write_beside_it_is_not_confirmed(tmp_path):
    with (
        sw.local(1, 1, masters=3, store=tmp_path / "store") as cluster,
        cluster.session("shared", "night") as session,
        cluster.session("shared") as other,
    ):
        bonus, heals = adding(other, 1000), []

        def write():
            with pytest.raises(sw.OutcomeUnknown):
                in_a_thread(lambda: bonus.run(key="bonus"))

        def change_leader():
            heals.pop()()
            os.kill(cluster.leader().pid, signal.SIGKILL)

        away = lambda: heals.append(inject.unmount_store(tmp_path / "store"))  # noqa: E731
        actions = {1: session.save, 3: away, 4: write, 6: write, 8: change_leader}
        assert not sw.fit(adding(session, 1), 10, 2, None, on_result=script(actions)).losses
        bonus.run(key="bonus")
        assert session.read("total") == 1010


def end_a_twin(cluster):
    with cluster.session("shared", "night") as twin:
        sw.fit(adding(twin, 1), 4, 1)


def crowd_out(cluster):
    with cluster.session("shared", "sweep") as other:
        step = other.compile(updates=sw.Graph().variable("spare", ()).add(1))
        for number in range(64):
            with pytest.raises(Crash):
                sw.fit(step, 2, 1, None, name=f"trial-{number}", on_result=script({0: crash}))
        for number in range(64):
            sw.fit(step, 2, 1, None, name=f"trial-{number}", final_save=False)


@pytest.mark.parametrize("meanwhile", [end_a_twin, crowd_out])
def test_it_raises_for_a_lost_write_whatever_other_loops_have_ended(cluster, session, meanwhile):
    actions = {
        2: lambda: in_a_thread(lambda: meanwhile(cluster)),
        5: session.save,
        6: lambda: (write_elsewhere(cluster), striking(cluster, session, lose_the_log)()),
    }
    with pytest.raises(sw.StepsLost, match="not this loop's"):
        sw.fit(adding(session, 1), 10, 1, None, on_result=script(actions))
    assert not actions
    with cluster.session("shared", "night") as later, pytest.raises(sw.StepsLost, match="cannot run"):
        sw.fit(adding(later, 1), 10, 1, None)


def test_another_sessions_reads_end_nothing_when_the_log_is_lost(cluster, session):
    with cluster.session("shared") as monitor:
        look = monitor.compile(sw.Graph().variable("total", (), "int64"))
        actions = {3: session.save, 4: look.run, 7: striking(cluster, session, lose_the_log)}
        assert sw.fit(adding(session, 1), 10, 1, None, on_result=script(actions)).losses
    assert session.read("total") == 10


def test_its_own_evaluations_do_not_pass_for_anothers_steps_when_the_log_is_lost(cluster, session, tmp_path):
    pq.write_table(pa.table({"x": [1.0, 2.0]}), tmp_path / "part.parquet")
    data = sw.data.parquet(sw.Graph(), "held-out", tmp_path, {"x": "float32"}, 2)
    look = session.compile(data.batch()["x"])
    actions = script({3: session.save, 2500: striking(cluster, session, lose_the_log)})

    def on_result(index, result):
        if index % 500 == 4:
            data.restart(session)
            look.run(key=None if index % 1000 == 4 else f"look-{index}-{len(session.losses())}")
        actions(index, result)

    assert sw.fit(adding(session, 1), 2600, 16, None, on_result=on_result).losses
    assert session.read("total") == 2600


def test_it_remembers_an_unsaved_write_however_many_batches_follow(cluster, session):
    strike = striking(cluster, session, lose_the_log)
    on_result = script({3: session.save, 4: lambda: write_elsewhere(cluster), 5000: strike})
    with pytest.raises(sw.StepsLost, match="may have changed its variables"):
        sw.fit(adding(session, 1), 6000, 16, None, on_result=on_result)


def test_it_raises_if_a_restore_undoes_the_drop_of_any_variable(cluster, session):
    step = adding(session, 1)
    session.read(sw.Graph().variable("spare", ()))
    session.save()
    session.drop("spare")
    with pytest.raises(sw.StepsLost, match="drop of 'spare'"):
        sw.fit(step, 10, 1, None, on_result=script({4: lambda: restore_last(cluster)}))
