"""A loop that has ended does nothing when it is run again, and one that is interrupted leaves no gap."""

import os
import signal
import threading

import pytest
from fit_programs import Crash, crash
from signals import send
from test_fit_callbacks import adding

import stepwise as sw
from stepwise._session.cancellable import Cancellable


def test_finished_loops_that_are_run_again_keep_their_final_saves(session):
    train, look = adding(session, 1), session.compile(sw.Graph().variable("total", (), "int64"))

    def program():
        return [(sw.fit(train, 2, name=f"epoch-{it}").checkpoint, look.run())[0] for it in range(6)]

    ends = program()
    assert program() == ends
    assert [it for it in session.checkpoints() if it.ends_loop] == ends


def test_a_loop_that_has_taken_its_name_trains_no_more(session):
    train = adding(session, 1)
    first = sw.fit(train, 10**9, steps=3, name="night", keep="night")
    again = sw.fit(train, 10**9, seconds=1, name="night", keep="night")
    assert (again.checkpoint, again.steps) == (first.checkpoint, 3)
    with pytest.raises(sw.CheckpointError, match="is taken"):
        sw.fit(train, 10**9, steps=6, name="night", keep="night")
    assert session.read("total") == 3


def test_an_unfinished_loop_does_not_take_anothers_name_for_its_end(session):
    train = adding(session, 1)
    with pytest.raises(Crash):
        sw.fit(train, 99, 1, seconds=60, name="night", keep="night", on_result=lambda *_: crash())
    session.save(keep="night")
    with pytest.raises(sw.CheckpointError, match="is taken"):
        sw.fit(train, 99, seconds=60, name="night", keep="night")


def test_ctrl_c_is_raised_though_it_left_a_wait_without_its_lock():
    class Interrupted(threading.Condition):
        def wait(self, _):
            self.release()
            raise KeyboardInterrupt

    future = Cancellable()
    future._condition = Interrupted()
    with pytest.raises(KeyboardInterrupt):
        future.result()


def test_ctrl_c_just_after_a_batch_was_sent_lets_it_overtake_none(monkeypatch):
    with sw.local(1, 1) as cluster, cluster.session() as session:
        train, leader = adding(session, 1), cluster.leader().pid
        submit = train._submit

        def interrupted(work, key):
            if key.endswith("/0"):
                send(leader, signal.SIGSTOP)
            future = submit(work, key)
            if key.endswith("/9"):
                raise KeyboardInterrupt
            return future

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(train, "_submit", interrupted)
            sw.fit(train, 20)
        os.kill(leader, signal.SIGCONT)
        sw.fit(train, 20)
        assert [int(it.key.rpartition("/")[2]) for it in session.history()] == list(range(20))
