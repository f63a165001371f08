"""`sw.Stop` ends a loop at a place that no timing or fault changes, with a save."""

import pytest
from test_fit_callbacks import lose_the_log, lose_the_shard

import stepwise as sw


def train(session, on_result, batches=1000, **options):
    count = sw.Graph().variable("count", (), "int64")
    return sw.fit(session.compile(count + 0, count.add(1)), batches, on_result=on_result, **options)


def stop_from(first, called, **how):
    def on_result(index, _):
        called.append(index)
        if index >= first:
            raise sw.Stop("it has stopped improving", **how)

    return on_result


def saved_count(session, report):
    session.restore(report.checkpoint)
    return session.read("count")


@pytest.mark.parametrize(
    ("options", "how", "end"),
    [({}, {}, 26), ({"in_flight": 1}, {}, 11), ({}, {"steps": 100}, 100), ({"batches": 20}, {}, 20)],
)
def test_it_ends_where_its_window_does_and_stays_ended(cluster, options, how, end):
    for session in sw.serial(), cluster.session(f"{options} {how}"):
        with session:
            for resumed_from in (0, end):
                report = train(
                    session, stop_from(10, called := [], **how), name="night", keep="end", **options
                )
                assert (report.steps, report.resumed_from, report.stopped) == (end, resumed_from, True)
                assert (called, report.checkpoint.step) == (list(range(resumed_from, end)), end)
            assert saved_count(session, report) == end


def test_a_program_that_is_run_again_trains_no_further_and_comes_to_its_next_loop(cluster):
    for first in (10, 10_000):
        with cluster.session("run again", "run") as session:
            stopped, later = train(session, stop_from(first, [])), train(session, None, 5)
            assert (stopped.steps, stopped.stopped, later.stopped, session.read("count")) == (
                26,
                True,
                False,
                31,
            )


def test_so_does_one_that_ended_before_the_loop_had(cluster):
    def crash(index, _):
        if index in (10, 20):
            raise sw.Stop(steps=60) if index == 10 else SystemExit

    with cluster.session("crashed", "run") as session, pytest.raises(SystemExit):
        train(session, crash)
    with cluster.session("crashed", "run") as session:
        report = train(session, lambda *_: None)
        assert (report.steps, saved_count(session, report)) == (60, 60)


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
@pytest.mark.parametrize("at", [10, 12, 25])
def test_a_fault_changes_nothing(fault, at):
    with sw.local(1, 1) as cluster:
        faults, stops = [fault], [sw.Stop]

        def on_result(index, _):
            if index == at and faults:
                faults.pop()(cluster)
            if index == 10 and stops:
                raise stops.pop()

        with cluster.session("w", "run") as session:
            report = train(session, on_result)
            assert (report.steps, session.read("count"), len(report.losses)) == (26, 26, 1)
        with cluster.session("w", "run") as session:
            assert saved_count(session, train(session, None)) == 26


def test_pending_gradients_are_applied_as_at_any_end(session):
    def weights(name, batches, on_result):
        w = sw.Graph().variable(name, (4,), init=1)
        step = session.compile(updates=sw.optim.SGD(0.1).minimize((w * w).sum(), delay=2))
        sw.fit(step, batches, in_flight=4, on_result=on_result)
        return session.read(name).tolist()

    assert weights("stopped", 100, stop_from(5, [])) == weights("whole", 9, None)
