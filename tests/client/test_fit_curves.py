"""The loops that share a `logdir` make one curve."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest
from fit_programs import Crash, crash, once
from tensorboard.backend.event_processing import event_accumulator, plugin_event_accumulator

import stepwise as sw
from stepwise._fit.curves import PLACE_FILE, Curves


def counting(session):
    count = sw.Graph().variable("count", ())
    return session.compile({"count": count}, count.add(1))


def curve(logdir, tag="count"):
    """As both of TensorBoard's readers have it."""
    old = event_accumulator.EventAccumulator(str(logdir)).Reload().Scalars(tag)
    new = plugin_event_accumulator.EventAccumulator(str(logdir)).Reload().Tensors(tag)
    points = [(it.step, it.value) for it in old]
    assert points == [(it.step, it.tensor_proto.float_val[0]) for it in new]
    return points


def line(length):
    return [(step, step) for step in range(length)]


@pytest.mark.parametrize("place", ["kept", "missing", "empty"])
def test_each_night_follows_the_last(cluster, tmp_path, place):
    for night in ("monday", "tuesday", "wednesday"):
        with cluster.session(f"nights-{place}", run=night) as session:
            sw.fit(counting(session), 100, logdir=tmp_path)
        if place != "kept":
            (tmp_path / PLACE_FILE).unlink() if place == "missing" else (tmp_path / PLACE_FILE).write_text("")
    assert curve(tmp_path) == line(300)


def test_a_new_workspace_erases_nothing_under_the_same_names(tmp_path):
    for _ in range(2):
        with sw.serial(run="night") as session:
            sw.fit(counting(session), 3, logdir=tmp_path)
    assert curve(tmp_path) == list(enumerate([0, 1, 2] * 2))


def test_a_rollback_replaces_only_its_own_loops_points(session, tmp_path):
    step = counting(session)
    checkpoint = sw.fit(step, 5, logdir=tmp_path).checkpoint
    assert sw.fit(step, 9, 1, logdir=tmp_path, on_result=once(6, lambda: session.restore(checkpoint))).losses
    assert curve(tmp_path) == line(14)


@pytest.mark.filterwarnings("ignore:a rollback also undid")
@pytest.mark.parametrize("rolls_back", [False, True])
def test_a_program_that_is_run_again_keeps_the_points_of_its_finished_loops(cluster, tmp_path, rolls_back):
    workspace = f"again-{rolls_back}"
    for on_result in (once(3, crash), None, None):
        with contextlib.suppress(Crash), cluster.session(workspace, run="night") as session:
            sw.fit(counting(session), 5, logdir=tmp_path)
            sw.fit(counting(session), 8, 1, logdir=tmp_path, on_result=on_result)
        if on_result and rolls_back:
            with cluster.session(workspace) as operator:
                operator.restore(operator.checkpoints()[-1])
    assert curve(tmp_path) == [point for point in line(13) if rolls_back or point != (8, 8)]


@pytest.mark.parametrize("logdir", ["s3://bucket/logs", Path("gs://bucket") / "logs"])
def test_a_buckets_address_is_not_taken_for_a_folder(tmp_path, monkeypatch, logdir):
    monkeypatch.chdir(tmp_path)
    with sw.serial() as session, pytest.raises(ValueError, match="local folder"):
        sw.fit(counting(session), 1, logdir=logdir)
    assert not list(tmp_path.iterdir())


def test_loops_that_take_turns_make_one_curve(session, tmp_path):
    step = counting(session)
    for name, steps in [("a", 3), ("b", 2), ("a", 6), ("b", 4)]:
        sw.fit(step, 10, steps=steps, name=name, logdir=tmp_path)
    assert curve(tmp_path) == line(10)


def test_other_points_go_with_the_last_batch(session, tmp_path):
    step, add = counting(session), lambda: Curves.of(tmp_path).add_at_end({"auc": 0.5})
    for _ in range(2):
        sw.fit(step, 5, logdir=tmp_path, on_result=once(3, add))
        add()
    assert curve(tmp_path) == line(10) and [step for step, _ in curve(tmp_path, "auc")] == [2, 4, 7, 9]


OTHER_PROGRAM = """
import sys, stepwise as sw
with sw.serial() as session:
    count = sw.Graph().variable("count", ())
    sw.fit(session.compile({"other": count}, count.add(1)), 20, logdir=sys.argv[1])
"""


def test_programs_that_share_a_folder_erase_nothing_and_a_reader_follows_both(tmp_path):
    reader = event_accumulator.EventAccumulator(str(tmp_path))

    def run_other():
        subprocess.run([sys.executable, "-c", OTHER_PROGRAM, tmp_path], check=True)
        reader.Reload()

    with sw.serial() as session:
        sw.fit(counting(session), 8, 1, logdir=tmp_path, on_result=once(3, run_other))
        sw.fit(counting(session), 2, logdir=tmp_path)
    ours, others = curve(tmp_path), curve(tmp_path, "other")
    assert [value for _, value in ours + others] == [*range(10), *range(20)]
    assert sorted(step for step, _ in ours + others) == list(range(30))
    assert len(reader.Reload().Scalars("count")) == 10


def test_a_file_that_a_crash_has_cut_short_hides_no_later_point(tmp_path):
    with sw.serial() as session:
        sw.fit(counting(session), 5, logdir=tmp_path)
        (path,) = tmp_path.glob("*tfevents*")
        path.write_bytes(path.read_bytes()[:-3])
        sw.fit(counting(session), 5, logdir=tmp_path)
    assert curve(tmp_path) == [point for point in line(10) if point != (4, 4)]
