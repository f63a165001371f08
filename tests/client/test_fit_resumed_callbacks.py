"""`on_result` is given every batch, or `fit` says that it cannot be, however the loop is interrupted."""

import subprocess
import sys

import pytest
from fit_programs import Crash, adding, crash

import stepwise as sw

HANDS_ON = """
import os, sys, stepwise as sw
from concurrent.futures import ThreadPoolExecutor
address, workspace, in_flight, size, fate = sys.argv[1:]
total = sw.Graph().variable("total", (), "int64")
bonus = sw.connect(address, workspace, "side").compile(updates=total.add(1000))
step = sw.connect(address, workspace, "night").compile(sw.arange(int(size)) + total, total.add(1))
def on_result(index, _):
    print(index, flush=True)
    if index == 4:
        step.session.read(total)  # The leader has heard of the earlier calls by the time that it answers.
        fate == "dies" and os.kill(os.getpid(), 9)
        ThreadPoolExecutor().submit(bonus.run, key="bonus").result()
sw.fit(step, 10, int(in_flight), on_result=on_result)
"""


def hand_on(cluster, *arguments):
    command = [sys.executable, "-c", HANDS_ON, cluster.address, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("in_flight", [1, 16])
def test_a_write_that_a_callback_hands_to_a_thread_outlasts_a_crash(cluster, in_flight):
    name = f"handed-{in_flight}"
    runs = [hand_on(cluster, name, in_flight, 1, fate) for fate in ("dies", "lives", "lives")]
    assert [it.returncode for it in runs] == [-9, 0, 0]
    assert [it.stdout.split() for it in runs] == [list("01234"), list("456789"), []]
    with cluster.session(name) as session:
        assert session.read("total") == 1010


def test_a_resumed_loop_says_once_that_a_result_went_with_its_program(cluster):
    runs = [hand_on(cluster, "large", 1, 20_000, fate) for fate in ("dies", "lives", "lives")]
    assert [it.returncode for it in runs] == [-9, 1, 0]
    assert "ResultExpired: batch 4 has committed" in runs[1].stderr and runs[2].stdout.split() == list(
        "56789"
    )


@pytest.mark.parametrize("size", [1, 20_000])
def test_the_batches_behind_a_callback_that_raised_are_reported_by_the_next_call(session, size):
    total, seen = sw.Graph().variable(f"total-{size}", (), "int64"), []
    step = session.compile(sw.arange(size) + total, total.add(1))

    def on_result(index, result):
        seen.append((index, result.value[0]))
        if index == 4:
            crash()

    with pytest.raises(Crash):
        sw.fit(step, 30, on_result=on_result)
    assert sw.fit(step, 30, on_result=on_result).resumed_from > 5
    assert seen == [(index, index) for index in range(30)]


def test_no_batch_is_owed_from_before_a_call_with_no_callback(session):
    step, seen = adding(session), []
    with pytest.raises(Crash):
        sw.fit(step, 30, on_result=lambda *_: crash())
    with pytest.raises(Crash):
        sw.fit(step, lambda index: {} if index < 25 else crash())
    sw.fit(step, 30, on_result=lambda index, _: seen.append(index))
    assert seen == list(range(25, 30))


def count_on_a_new_log(store, stop=lambda index, session: None, on_result=lambda *_: None, **more):
    with sw.local(1, 1, store=store) as cluster, cluster.session("w", "night") as session:
        total = sw.Graph().variable("total", (), "int64")
        step = session.compile(total + 0, total.add(1))
        sw.fit(step, lambda index: stop(index, session) or {}, steps=200, on_result=on_result, **more)
        return session.read("total")


def test_a_loop_that_stops_just_after_its_programs_save_resumes_on_a_new_log(tmp_path, monkeypatch):
    # A busy machine may take longer over a manifest than a loop waits.
    monkeypatch.setattr("stepwise._session.remote.FAREWELL_SECONDS", 30)

    def stop(index, session):
        if index == 50:
            session.save()
        if index == 100:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        count_on_a_new_log(tmp_path, stop, save_every=None)
    assert count_on_a_new_log(tmp_path) == 200


def test_results_that_went_with_the_log_end_only_one_program(tmp_path):
    def stop(index, session):
        if index == 50:
            session.save()
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        count_on_a_new_log(tmp_path, stop, save_every=None)
    with pytest.raises(sw.ResultExpired):
        count_on_a_new_log(tmp_path)
    assert count_on_a_new_log(tmp_path) == 200


def test_a_loops_own_saves_hold_only_batches_that_have_been_reported(cluster, monkeypatch):
    with cluster.session("own-saves", "night") as session:
        start_save, reported, owed = session.start_save, [], []

        def note_and_save():
            owed.append(session.read("total") - len(reported))
            return start_save()

        monkeypatch.setattr(session, "start_save", note_and_save)
        sw.fit(adding(session), 100, save_every=20, on_result=lambda index, _: reported.append(index))
    assert owed and not any(owed)


def test_a_loop_that_the_masters_have_forgotten_still_reports_every_batch(cluster):
    assert hand_on(cluster, "forgotten", 16, 1, "dies").returncode == -9
    with cluster.session("forgotten", "other") as session:
        step = session.compile(updates=sw.Graph().variable("other", ()).add(1))
        for index in range(64):
            with pytest.raises(Crash):
                sw.fit(step, lambda _: crash(), save_every=None, name=f"trial-{index}")
        assert session._known_loops().forgotten == ["night/fit0/"]
    assert hand_on(cluster, "forgotten", 16, 1, "lives").stdout.split() == list("456789")
