"""Committed steps are saved on time while the loop waits for the program."""

import threading

import pytest
from waiting import eventually

import stepwise as sw


@pytest.mark.parametrize("waits_in", ["an iterator", "a function", "a callback"])
@pytest.mark.parametrize("run", [None, "named"])
def test_steps_are_saved_while_the_loop_waits(cluster, waits_in, run):
    name, threads = f"{waits_in} {run}", set()
    with cluster.session(name, run) as session, cluster.session(name) as watcher:
        g = sw.Graph()
        step = session.compile(updates=g.variable("sum", (), "int64").add(g.input("x", (), "int64")))

        def wait():
            threads.add(threading.get_ident())
            eventually(lambda: any(it.step == 5 for it in watcher.checkpoints()))

        def batch(index):
            if index == 5 and waits_in != "a callback":
                wait()
            return {"x": index} if index < 5 else None

        def on_result(index, _):
            if index == 4 and waits_in == "a callback":
                wait()

        batches = iter(map(batch, range(6)).__next__, None) if waits_in == "an iterator" else batch
        report = sw.fit(step, batches, save_every=0.5, on_result=on_result, final_save=False)
        assert (report.steps, session.read("sum"), threads) == (5, 10, {threading.get_ident()})
        session.restore(watcher.checkpoints()[-1])
        assert session.read("sum") == 10


def test_a_quiet_loop_is_saved_once_and_leaves_no_thread():
    with sw.serial() as session:
        step = session.compile(updates=sw.Graph().variable("count", (), "int64").add(1))

        def batches():
            yield {}
            eventually(lambda: session._saved.summaries())
            threading.Event().wait(0.5)

        sw.fit(step, batches(), save_every=0.05, final_save=False)
        assert len(session.checkpoints()) <= 2
    eventually(lambda: "stepwise-fit-saves" not in {it.name for it in threading.enumerate()})


def test_so_are_those_that_an_earlier_program_left_unsaved(cluster):
    def batches(watcher):
        yield from [{}] * 5
        if watcher is None:
            raise SystemExit
        eventually(lambda: any(it.step == 5 for it in watcher.checkpoints()))

    def program(watcher, save_every):
        with cluster.session("left unsaved", "run") as session:
            step = session.compile(updates=sw.Graph().variable("count", (), "int64").add(1))
            return sw.fit(step, batches(watcher), 1, save_every, final_save=False)

    with pytest.raises(SystemExit):
        program(None, None)
    with cluster.session("left unsaved") as watcher:
        assert program(watcher, 0.5).resumed_from == 5
