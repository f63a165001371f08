"""`sw.fit` ends with the result of an undisturbed run or raises, whatever else the program does."""

import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from waiting import eventually, in_a_thread

import stepwise as sw

pytestmark = pytest.mark.filterwarnings(
    "ignore:fit skipped", "ignore:the run has already made", "ignore:a rollback also undid"
)

ROWS = 200


class Crash(Exception):
    pass


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="module")
def cluster(root):
    with sw.local(1, 1, read_roots=root) as cluster:
        yield cluster


@pytest.fixture
def folder(root, request):
    return root / request.node.name


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(request.node.name) as opened:
        yield opened


def write(folder, **columns):
    folder.mkdir(parents=True)
    pq.write_table(pa.table(columns), folder / "part.parquet")
    return folder


def once(at, action):
    actions = {at: action}
    return lambda index, _: actions.pop(index, lambda: None)()


def crash():
    raise Crash


def wipe_log(cluster):
    (master,) = cluster.nodes("master")
    os.kill(master.pid, signal.SIGKILL)
    eventually(lambda: cluster.nodes("master")[0].pid is None)
    shutil.rmtree(master.data)
    cluster.restart(master)


def counting(session, folder, name="seen", rows=ROWS, **options):
    """A step that counts how often it has seen each id, and its dataset."""
    g = sw.Graph()
    data = sw.data.parquet(g, "data", folder, {"id": "int64"}, rows // 20, seed=1, **options)
    return session.compile(
        updates=g.variable(name, (rows,), "int64").scatter_add(data.batch()["id"], 1)
    ), data


def adding(session):
    return session.compile(updates=sw.Graph().variable("total", (), "int64").add(1))


@pytest.mark.parametrize("at", [10, 19])
@pytest.mark.parametrize("how", ["acknowledges", "restores", "fits"])
def test_it_replays_a_rollback_that_its_callback_has_accepted(cluster, folder, how, at):
    with cluster.session(folder.name) as session, cluster.session(folder.name) as operator:
        step, data = counting(session, write(folder, id=np.arange(ROWS)))
        other, checkpoint = adding(session), session.save()

        def roll_back():
            session.read("seen")
            loss = (session if how == "restores" else operator).restore(checkpoint)
            if how == "acknowledges":
                session.acknowledge(loss)
            elif how == "fits":
                with pytest.raises(sw.InvalidRequest, match="still running"):
                    sw.fit(other, 2, name="evaluation")

        report = sw.fit(step, data, 4, on_result=once(at, roll_back))
        assert (session.read("seen") == 1).all() and report.lost_steps > at and len(report.losses) == 1


def test_a_callback_that_always_restores_ends_the_loop(session):
    step, checkpoint = adding(session), session.save()
    with pytest.raises(sw.StepsLost, match="taken the loop back"):
        sw.fit(step, 10, on_result=lambda index, _: index == 5 and session.restore(checkpoint))


@pytest.mark.parametrize("when", ["during", "before", "before a new session"])
def test_it_raises_the_loss_of_a_step_from_before_it(cluster, folder, when):
    with contextlib.ExitStack() as stack, cluster.session(folder.name) as operator:
        session = stack.enter_context(cluster.session(folder.name, run="night"))
        step, checkpoint = adding(session), session.save()
        session.write("total", 1000)
        roll_back = once(5, lambda: operator.restore(checkpoint))
        if when != "during":
            roll_back(5, None)
        if when == "before a new session":
            step = adding(session := stack.enter_context(cluster.session(folder.name, run="night")))
        with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
            sw.fit(step, 30, on_result=roll_back)
        with pytest.raises(sw.StepsLost):
            step.run()
        session.acknowledge(lost.value)
        session.write("total", 1000)
        assert sw.fit(step, 30).steps == 30 and session.read("total") == 1030


@pytest.mark.parametrize("saves", [True, False])
def test_the_loss_of_the_log_does_not_hide_that_of_a_write_before_it(saves):
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="night") as session:
        step = adding(session)
        session.write("total", 1000)
        with contextlib.nullcontext() if saves else pytest.raises(sw.StepsLost, match="before this loop"):
            sw.fit(step, 30, 1, 1000 if saves else None, on_result=once(5, lambda: wipe_log(cluster)))
        assert not saves or session.read("total") == 1030


@pytest.mark.parametrize("name", [None, "train"])
def test_a_program_of_several_passes_makes_each_once_however_often_it_crashes(cluster, folder, name):
    write(folder, id=np.arange(ROWS))
    for crash_at in [(1, 3), (2, 5), (2, 12), None, None]:
        with contextlib.suppress(Crash), cluster.session(folder.name, run="night") as session:
            step, data = counting(session, folder)
            for number in range(3):
                if number:
                    data.restart(session)
                on_result = once(crash_at[1], crash) if crash_at and crash_at[0] == number else None
                sw.fit(step, data, 1, on_result=on_result, name=name)
            assert crash_at is None and (session.read("seen") == 3).all()


@pytest.mark.parametrize("crashed", [0, 1])
def test_a_resumed_loop_puts_its_dataset_back_only_once(cluster, folder, crashed):
    write(folder, id=np.arange(ROWS))
    for on_result in (once(3, crash), None):
        with contextlib.suppress(Crash), cluster.session(folder.name, run="night") as session:
            step, data = counting(session, folder)
            for number in range(2):
                data.restart(session)
                sw.fit(step, data, steps=4, name="warm-up")
                sw.fit(step, data, 1, on_result=on_result if number == crashed else None, name="rest")
            assert (session.read("seen") == 2).all()


def test_a_restart_after_a_loop_has_raised_begins_the_pass_again(session, folder):
    step, data = counting(session, write(folder, id=np.arange(ROWS)))
    with pytest.raises(Crash):
        sw.fit(step, data, 1, on_result=once(4, crash))
    data.restart(session)
    assert sw.fit(step, data).steps == 25


def test_it_does_not_carry_on_from_weights_that_the_program_has_written_again(cluster):
    def program(on_result):
        with cluster.session("written", run="night") as session:
            step = adding(session)
            session.write("total", 1000)
            sw.fit(step, 30, on_result=on_result)

    with pytest.raises(Crash):
        program(once(5, crash))
    with pytest.raises(sw.InvalidRequest, match="has replaced 'total'"):
        program(None)


def begin_on_lookalikes(step, data, is_refused, **options):
    """Files that only their data tells from unfinished ones are new if they are small and elsewhere."""
    if not is_refused:
        with pytest.warns(RuntimeWarning, match="left at batch 15"):
            return sw.fit(step, data, **options)
    position = step.session.read(data.position)
    with pytest.raises(sw.InvalidRequest, match=r"with the footers of files that have been read.*restart"):
        sw.fit(step, data, **options)
    assert step.session.read(data.position) == position > 0
    data.restart(step.session)
    return sw.fit(step, data, **options)


@pytest.mark.parametrize("rows", [ROWS, 400_000])
def test_new_files_with_the_footers_of_unfinished_ones_begin_at_their_first_batch(session, folder, rows):
    def night(name, clicked):
        write(folder / name, id=np.arange(rows), clicked=np.arange(rows) % 2 == clicked)
        return counting(session, folder / name, name, rows)

    (step, monday), (next_step, tuesday) = night("monday", 0), night("tuesday", 1)
    sw.fit(step, monday, steps=15)
    begin_on_lookalikes(next_step, tuesday, is_refused=rows > ROWS)
    assert (session.read("tuesday") == 1).all() and monday._pass().order == tuesday._pass().order


def write_many(folder, clicked):
    """Of these 20 files, only every second changes."""
    folder.mkdir(parents=True)
    for at, ids in enumerate(np.split(np.arange(ROWS), 20)):
        table = pa.table({"id": ids, "clicked": ids % 2 == clicked * at % 2})
        pq.write_table(table, folder / f"{at:02}.parquet")
    return ROWS


def write_large(folder, clicked):
    """Only the labels of its last row group change, which lie beyond its first 8 MiB."""
    folder.mkdir(parents=True)
    ids = np.arange(1_200_000)
    table = pa.table({"id": ids, "clicked": ids % 2 == clicked * (ids >= 1_100_000)})
    pq.write_table(table, folder / "part.parquet", 100_000, compression="none", use_dictionary=False)
    return len(ids)


@pytest.mark.parametrize("write_files", [write_many, write_large])
@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize("has_defaults", [False, True])
def test_new_files_begin_at_their_first_batch_wherever_they_differ(
    session, folder, write_files, is_in_place, has_defaults
):
    def night(name, clicked):
        shutil.rmtree(folder, ignore_errors=True)
        place = folder if is_in_place else folder / name
        return counting(session, place, name, write_files(place, clicked), compare_times=has_defaults)

    step, monday = night("monday", 0)
    sw.fit(step, monday, steps=15, name=None if has_defaults else "monday")
    step, tuesday = night("tuesday", 1)
    with pytest.raises(sw.InvalidRequest, match=r"have been read.*restart|already read.*restart"):
        sw.fit(step, tuesday, name=None if has_defaults else "tuesday")
    assert session.read(tuesday.position) == 15
    tuesday.restart(session)
    sw.fit(step, tuesday, name=None if has_defaults else "tuesday")
    assert (session.read("tuesday") == 1).all() and monday._pass().order == tuesday._pass().order


@pytest.mark.parametrize("name", [None, "train"])
@pytest.mark.parametrize(("first", "second"), [(True, True), (False, True), (True, False)])
def test_the_same_files_are_read_on_whether_or_not_all_was_hashed(cluster, folder, name, first, second):
    write_many(folder / "old", 0)
    with cluster.session(folder.name, run="night") as session:
        step, data = counting(session, folder / "old", compare_data=first)
        sw.fit(step, data, steps=5, name=name)
    with cluster.session(folder.name, run="night") as session:
        step, data = counting(session, folder / "old", compare_data=second)
        assert sw.fit(step, data, steps=10, name=name).resumed_from == 5
        step.run()
    shutil.copytree(folder / "old", folder / "new", copy_function=shutil.copy)
    shutil.rmtree(folder / "old")
    with cluster.session(folder.name, run="next night") as session:
        sw.fit(*counting(session, folder / "new", compare_data=second))
        assert (session.read("seen") == 1).all()


COUNT_READS = """
import pathlib, sys
import stepwise as sw

for options in [{"compare_data": False}, {"compare_data": False}, {}]:
    sw.data.parquet(sw.Graph(), "data", sys.argv[1], {"id": "int64"}, 10, **options)
    print(pathlib.Path("/proc/self/io").read_text().split()[1])
"""


def test_the_client_reads_little_of_a_dataset(folder):
    write_large(folder, 0)
    size = (folder / "part.parquet").stat().st_size
    # In a process of its own, where nothing else reads. Its first call takes in the imports.
    totals = subprocess.check_output([sys.executable, "-c", COUNT_READS, folder])
    assert all(0 < read < size / 100 for read in np.diff([int(total) for total in totals.split()]))


def test_a_plain_step_refuses_a_position_in_other_files_that_a_restore_has_brought_back(session, folder):
    for clicked, name in enumerate(["monday", "tuesday"]):
        write_many(folder / name, clicked)
    counting(session, folder / "monday")[0].run()
    monday = session.save()
    step, data = counting(session, folder / "tuesday")
    data.restart(session)
    step.run()
    tuesday = session.save()
    session.restore(monday)
    with pytest.raises(sw.StepFailed, match="not those that its position was counted in"):
        step.run()
    session.restore(tuesday)
    step.run()


def test_a_plain_step_refuses_a_position_that_its_session_has_taken_to_other_files(session, folder):
    for clicked, name in enumerate(["monday", "tuesday"]):
        write_many(folder / name, clicked)
    monday, _ = counting(session, folder / "monday")
    monday.run()
    tuesday, data = counting(session, folder / "tuesday", "tuesday")
    data.restart(session)
    with pytest.raises(sw.StepFailed, match="not those that its position was counted in"):
        monday.run()
    sw.fit(tuesday, data)
    assert (session.read("tuesday") == 1).all()


def write_damaged(folder, clicked=(), is_damaged=True):
    """Four files, of which an epoch reads `3.parquet` after others. Some may have other labels."""
    folder.mkdir(parents=True, exist_ok=True)
    for at, ids in enumerate(np.split(np.arange(ROWS), 4)):
        table = pa.table({"id": ids, "clicked": ids % 2 == (at in clicked)})
        pq.write_table(table, folder / f"{at}.parquet", write_page_checksum=True)
    chunk = pq.read_metadata(folder / "3.parquet").row_group(0).column(0)
    contents = bytearray((folder / "3.parquet").read_bytes())
    contents[chunk.dictionary_page_offset + chunk.total_compressed_size - 1] ^= is_damaged
    (folder / "3.parquet").write_bytes(contents)


def meet_damage(session, folder, name=None, **options):
    write_damaged(folder)
    step, data = counting(session, folder, window=10, **options)
    with pytest.raises(sw.StepFailed, match=r"3\.parquet, column 'id'"):
        sw.fit(step, data, name=name)
    assert session.read(data.position) > 0
    return step, data


@pytest.mark.parametrize("compare_times", [True, False])
@pytest.mark.parametrize(("first", "second"), [(True, True), (False, True), (True, False), (False, False)])
def test_a_loop_that_met_a_corrupt_page_reads_on_once_it_is_mended(
    cluster, folder, compare_times, first, second
):
    with cluster.session(folder.name, run="night") as session:
        meet_damage(session, folder, compare_times=compare_times, compare_data=first)
    write_damaged(folder, is_damaged=False)
    with cluster.session(folder.name, run="night") as session:
        step, data = counting(session, folder, window=10, compare_times=compare_times, compare_data=second)
        with pytest.raises((sw.InvalidRequest, sw.KeyConflict), match=r"mended, call its resume"):
            sw.fit(step, data)
        data.resume(session)
        sw.fit(step, data)
        assert (session.read("seen") == 1).all() and data._last_pass(session) == data._pass()


def test_a_file_can_still_be_mended_after_a_retry_and_a_rollback(session, folder):
    step, data = meet_damage(session, folder, "train")
    with pytest.raises(sw.StepFailed, match="column 'id'"):
        sw.fit(step, data, name="train")
    session.restore(session.save())
    write_damaged(folder, is_damaged=False)
    step, data = counting(session, folder, window=10)
    data.resume(session)
    sw.fit(step, data)
    assert (session.read("seen") == 1).all()


@pytest.mark.parametrize(("place", "clicked"), [("monday", [0]), ("tuesday", [3])])
def test_a_corrupt_page_does_not_make_new_files_pass_for_mended_ones(session, folder, place, clicked):
    _, old = meet_damage(session, folder / "monday")
    write_damaged(folder / place, clicked, is_damaged=False)
    step, data = counting(session, folder / place, "tuesday", window=10)
    with pytest.raises(sw.InvalidRequest, match="restart"):
        sw.fit(step, data)
    data.restart(session)
    sw.fit(step, data)
    assert (session.read("tuesday") == 1).all() and data._pass().order == old._pass().order


def test_a_position_can_be_kept_by_hand_in_files_that_seem_new(session, folder):
    write_damaged(folder)
    counting(session, folder, window=10)[0].run()
    write_damaged(folder, is_damaged=False)
    step, data = counting(session, folder, window=10)
    position = session.read(data.position)
    data.restart(session)
    session.write(data.position, position)
    sw.fit(step, data)
    assert (session.read("seen") == 1).all()


def test_an_endless_dataset_is_refused_too_if_its_files_seem_new(session, folder):
    write_damaged(folder)
    counting(session, folder, window=10, epochs=None)[0].run()
    write_damaged(folder, is_damaged=False)
    with pytest.raises(sw.InvalidRequest, match="with the footers of files that have been read"):
        sw.fit(*counting(session, folder, window=10, epochs=None), steps=1)


def test_files_that_have_been_copied_are_read_on(session, folder):
    sw.fit(*counting(session, write(folder / "old", id=np.arange(ROWS))), steps=15)
    sw.fit(*counting(session, shutil.copytree(folder / "old", folder / "new")))
    assert (session.read("seen") == 1).all()


def summing(session, folder, is_fed=False):
    """A step that adds its rows to `total` by gradient descent, each times a feed if it `is_fed`."""
    g = sw.Graph()
    data = sw.data.parquet(g, "data", folder, {"x": "float32"}, 10)
    loss = -(data.batch()["x"] * g.variable("total", ()) * (g.input("weight", ()) if is_fed else 1)).sum()
    return session.compile(loss, sw.optim.SGD(1).minimize(loss)), data


def test_a_bad_feed_is_skipped_with_its_own_rows(session, folder):
    step, _ = summing(session, write(folder, x=np.repeat(np.arange(20, dtype="float32"), 10)), is_fed=True)
    asked = []

    def feeds(index):
        asked.append(index)
        assert len(asked) < 1000, "it is going round in circles"
        return {"weight": np.nan if index == 3 else index}

    assert sw.fit(step, feeds, steps=20, skip_nonfinite=True).skipped_batches == [3]
    assert session.read("total") == 10 * sum(index * index for index in range(20) if index != 3)


@pytest.mark.parametrize("in_flight", [1, 2])
def test_a_paused_program_accepts_the_skip_that_its_successor_made(cluster, folder, in_flight):
    write(folder, x=np.where(np.arange(ROWS) == 55, np.nan, 1).astype("float32"))

    def program(**options):
        with cluster.session(folder.name, run="night") as session:
            report = sw.fit(*summing(session, folder), in_flight, skip_nonfinite=True, **options)
            return report.steps, report.skipped_batches, session.read("total")

    assert program(on_result=once(2, lambda: program(steps=10))) == program() == (19, [5], 190)


@pytest.mark.parametrize("in_flight", [1, 4])
def test_it_reports_a_skip_whose_mark_was_lost_with_the_log(root, folder, monkeypatch, in_flight):
    write(folder, x=np.where(np.arange(ROWS) == 55, np.nan, 1).astype("float32"))
    with sw.local(1, 1, machines=2, read_roots=root) as cluster, cluster.session(run="night") as session:
        submit, saves = session._submit, [session.save]

        def save_before_the_mark(handle, key, *rest):
            if key.endswith("/skipped") and saves:
                saves.pop()()
            return submit(handle, key, *rest)

        monkeypatch.setattr(session, "_submit", save_before_the_mark)
        wipe = once(8, lambda: wipe_log(cluster))
        report = sw.fit(*summing(session, folder), in_flight, None, on_result=wipe, skip_nonfinite=True)
        assert report.losses and not saves
        assert (report.steps, report.skipped_batches, session.read("total")) == (19, [5], 190)


@pytest.mark.parametrize("when", ["during", "before"])
def test_it_raises_the_loss_of_a_step_between_two_calls_of_one_loop(cluster, folder, when):
    with cluster.session(folder.name) as session, cluster.session(folder.name) as operator:
        step = adding(session)
        checkpoint = sw.fit(step, 10, name="train").checkpoint
        session.write("total", 1000)
        roll_back = once(12, lambda: operator.restore(checkpoint))
        if when == "before":
            roll_back(12, None)
        for _ in range(2):
            with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
                sw.fit(step, 20, name="train", on_result=roll_back)
        session.acknowledge(lost.value)
        session.write("total", 1000)
        assert sw.fit(step, 20, name="train").steps == 20 and session.read("total") == 1010


def descending(session):
    loss = -sw.Graph().variable("weight", ())
    return session.compile(loss, sw.optim.SGD(1).minimize(loss))


@pytest.mark.parametrize("how", ["dropped", "assigned"])
def test_it_does_not_carry_on_from_weights_that_were_set_back_in_another_way(cluster, folder, how):
    with cluster.session(folder.name, run="night") as session:
        sw.fit(descending(session), 30, steps=6)
    with cluster.session(folder.name, run="night") as session:
        if how == "dropped":
            session.drop("weight")
        else:
            session.compile(updates=sw.Graph().variable("weight", ()).assign(0)).run()
        with pytest.raises(sw.InvalidRequest, match="has replaced 'weight'"):
            sw.fit(descending(session), 30)


@pytest.mark.parametrize("how", ["undone write", "undone drop", "reset of a counter"])
def test_it_carries_on_after_a_change_that_leaves_its_training_in_place(cluster, folder, how):
    with cluster.session(folder.name, run="night") as session:
        checkpoint = sw.fit(adding(session), 30, steps=6).checkpoint
    with cluster.session(folder.name, run="night") as session:
        if how == "reset of a counter":
            session.compile(updates=sw.Graph().variable("total", (), "int64").assign(6)).run()
        else:
            session.drop("total") if how == "undone drop" else session.write("total", 0)
            session.restore(checkpoint)
        assert sw.fit(adding(session), 30).resumed_from == 6 and session.read("total") == 30


def test_files_that_were_overwritten_with_the_same_footers_are_not_taken_for_done(cluster, folder):
    def night(clicked):
        shutil.rmtree(folder, ignore_errors=True)
        write(folder, id=np.arange(ROWS), clicked=np.arange(ROWS) % 2 == clicked)
        with cluster.session(folder.name, run="night") as session:
            sw.fit(*counting(session, folder, compare_times=False))

    night(0)
    with pytest.raises(sw.KeyConflict, match="other contents"):
        night(1)


def test_a_plain_step_refuses_new_files_with_the_footers_of_unfinished_ones(session, folder):
    def night(name, clicked):
        write(folder / name, id=np.arange(ROWS), clicked=np.arange(ROWS) % 2 == clicked)
        return counting(session, folder / name, name)

    night("monday", 0)[0].run()
    step, data = night("tuesday", 1)
    for attempt in (step.run, lambda: step.submit().result()):
        with pytest.raises(sw.StepFailed, match="not those that its position was counted in"):
            attempt()
    data.restart(session)
    for _ in range(data.steps):
        step.run()
    assert (session.read("tuesday") == 1).all()


def test_an_unconfirmed_check_of_such_files_leaves_a_retry_its_key(cluster, folder, monkeypatch):
    def unconfirmed(*_):
        raise sw.OutcomeUnknown("the making of the step's variables was not confirmed")

    with cluster.session(folder.name, run="night") as session:
        for clicked, name in enumerate(["monday", "tuesday"]):
            write(folder / name, id=np.arange(ROWS), clicked=np.arange(ROWS) % 2 == clicked)
        counting(session, folder / "monday")[0].run(key="first")
        step, _ = counting(session, folder / "tuesday")
        session.drop("data/order")
        monkeypatch.setattr(session, "_compile", unconfirmed)
        error = step.submit(key="first").exception()
        assert isinstance(error, sw.OutcomeUnknown) and error.key == "first"


def first_pass(step, data):
    sw.fit(step, data)
    data.restart(step.session)


@pytest.fixture
def twins(cluster, folder):
    """The step and the dataset of a program that has made its first pass, and those of its successor."""
    write(folder, id=np.arange(ROWS))
    with cluster.session(folder.name, run="night") as twin, cluster.session(folder.name, run="night") as new:
        paused, successor = counting(twin, folder), counting(new, folder)
        first_pass(*paused)
        yield paused, successor


@pytest.mark.parametrize("in_flight", [1, 16])
def test_a_paused_program_takes_no_rows_while_its_successor_repeats_a_restart(twins, in_flight):
    paused, successor = twins
    with pytest.raises(sw.InvalidRequest, match="has taken over"):
        sw.fit(*paused, in_flight, on_result=once(2, lambda: in_a_thread(lambda: first_pass(*successor))))
    sw.fit(*successor)
    assert (successor[0].session.read("seen") == 2).all()


def test_a_paused_program_goes_on_once_its_successor_has_put_the_dataset_back(twins):
    paused, successor = twins
    catch_up = lambda: (first_pass(*successor), sw.fit(*successor, steps=9))  # noqa: E731
    assert sw.fit(*paused, 1, on_result=once(5, lambda: in_a_thread(catch_up))).steps == 20
    assert (paused[0].session.read("seen") == 2).all()


def test_a_program_that_was_paused_after_a_restart_takes_no_rows_of_its_successors(twins):
    paused, successor = twins
    sw.fit(*successor)
    for go_on in (paused[0].run, lambda: sw.fit(*paused)) * 2:
        with pytest.raises(sw.InvalidRequest, match="has taken over"):
            go_on()
    assert (paused[0].session.read("seen") == 1).all()


def test_a_paused_program_does_not_take_its_files_for_new_after_its_successor_has_read_older_ones(
    cluster, folder
):
    def night(session, name, *stops):
        step, data = counting(session, folder / name, name)
        for stop in stops:
            sw.fit(step, data, steps=stop, name=f"{name}-{stop}")
        return step, data

    write(folder / "monday", id=np.arange(ROWS))
    write(folder / "tuesday", id=np.arange(ROWS), clicked=np.ones(ROWS))
    with cluster.session(folder.name, run="night") as twin, cluster.session(folder.name, run="night") as new:
        night(twin, "monday", None)
        paused = night(twin, "tuesday", 4)
        night(new, "monday", None)
        for _ in range(2):
            with pytest.raises(sw.InvalidRequest, match="has taken over"):
                sw.fit(*paused, name="tuesday-None")
        night(new, "tuesday", 4, None)
        assert (new.read("tuesday") == 1).all()


def test_new_files_begin_at_their_first_batch_whichever_session_moved_the_old_ones(twins, folder):
    paused, successor = twins
    first_pass(*successor)
    session = paused[0].session
    sw.fit(*counting(session, write(folder / "_new", id=np.arange(ROWS), clicked=np.ones(ROWS)), "new"))
    assert (session.read("new") == 1).all()


def test_a_restart_that_was_paused_does_not_move_the_dataset_under_a_loop(cluster, twins, monkeypatch):
    (step, data), (other, others) = twins
    record, begun, moved = others._record, threading.Event(), threading.Event()

    def pause_once(*arguments):
        monkeypatch.undo()
        training.start()
        begun.wait()
        record(*arguments)

    def train():
        with cluster.session(step.session.workspace, run="night") as session:
            third = counting(session, pathlib.Path(data._folder))
            with contextlib.suppress(sw.InvalidRequest):
                sw.fit(*third, 1, name="last", on_result=once(2, lambda: (begun.set(), moved.wait())))

    training = threading.Thread(target=train)
    monkeypatch.setattr(others, "_record", pause_once)
    try:
        others.restart(other.session)
    finally:
        moved.set()
        training.join()
    assert step.session.read("seen").max() == 2


@pytest.fixture
def half_restarted(cluster, folder):
    """A program that has claimed its dataset to restart it, and the step and the dataset of its successor."""
    write(folder, id=np.arange(ROWS))
    with cluster.session(folder.name, run="night") as twin, cluster.session(folder.name, run="night") as new:
        step, data = counting(twin, folder)
        sw.fit(step, data, steps=5, name="warm-up")
        data._claim(twin, moves=True)
        yield (twin, data), counting(new, folder)


def test_a_loop_notices_a_restart_that_lands_just_before_its_claim(half_restarted, monkeypatch):
    (twin, twins_data), (step, data) = half_restarted
    claim = data._claim

    def move_first(*arguments, **options):
        found = f"5-{twins_data._pass().order % 2**64:x}"
        plan, state = twins_data._plan(twin, lambda *found: sw.data.passes.afresh(*found, 0))
        key = f"night/{twins_data._move_label()}-{found}-0"
        in_a_thread(lambda: twins_data._record(twin, plan, state, key))
        claim(*arguments, **options)

    monkeypatch.setattr(data, "_claim", move_first)
    with pytest.raises(sw.InvalidRequest, match="has taken over"):
        sw.fit(step, data, name="rest")


def test_a_loop_does_not_take_its_own_unconfirmed_claim_for_anothers(half_restarted, monkeypatch):
    _, (step, data) = half_restarted
    run = step.session._run

    def lose_the_answer(handle, key, *arguments):
        monkeypatch.undo()
        run(handle, key, *arguments)
        raise sw.OutcomeUnknown("the answer was lost", key)

    monkeypatch.setattr(step.session, "_run", lose_the_answer)
    assert sw.fit(step, data, name="rest").retries == 1 and (step.session.read("seen") == 1).all()


def test_a_loop_does_not_put_its_dataset_back_behind_batches_that_have_run_meanwhile(
    cluster, twins, monkeypatch
):
    paused, (step, data) = twins
    sw.fit(*paused, steps=3, name="second")
    data.restart(step.session)
    with cluster.session(step.session.workspace, run="night") as session:
        third, claim = counting(session, pathlib.Path(data._folder)), data._claim

        def train_first(*arguments, **options):
            monkeypatch.undo()
            in_a_thread(lambda: [third[0].run(key=f"night/second/{index}") for index in (3, 4)])
            claim(*arguments, **options)

        sw.fit(*third, steps=3, name="second")
        monkeypatch.setattr(data, "_claim", train_first)
        sw.fit(step, data, name="second")
    assert (step.session.read("seen") == 2).all()


@pytest.mark.parametrize("how", ["step", "fit"])
@pytest.mark.parametrize("restorer", ["itself", "an operator", "its successor"])
def test_claims_that_a_restore_brings_back_do_not_stop_a_runs_only_session(cluster, folder, restorer, how):
    def restore(checkpoint):
        session.acknowledge((operator if restorer == "an operator" else session).restore(checkpoint))

    with cluster.session(folder.name) as operator, contextlib.ExitStack() as stack:
        session = stack.enter_context(cluster.session(folder.name, run="night"))
        step, data = counting(session, write(folder, id=np.arange(ROWS)))
        early = sw.fit(step, data, steps=5, name="first").checkpoint
        data.restart(session)
        late = sw.fit(step, data, steps=3, name="second").checkpoint
        if restorer == "its successor":
            session.close()
            step, data = counting(
                session := stack.enter_context(cluster.session(folder.name, "night")), folder
            )
        restore(early)
        sw.fit(step, data, steps=1, name="trial", save_every=None, final_save=False)
        restore(late)
        sw.fit(step, data, name="third") if how == "fit" else [step.run() for _ in range(17)]
        assert np.bincount(session.read("seen")).tolist() == [0, 150, 50]


def test_a_step_takes_no_rows_after_a_claim_that_has_the_number_of_one_that_was_undone(twins):
    (step, data), (other, others) = twins
    checkpoint = step.session.save()
    data.restart(step.session)
    step.session.acknowledge(other.session.restore(checkpoint))
    others.restart(other.session)
    with pytest.raises(sw.InvalidRequest, match="has taken over"):
        step.run()


def test_programs_that_run_side_by_side_make_each_pass_once(cluster, folder):
    write(folder, id=np.arange(ROWS))

    def program():
        with cluster.session(folder.name, run="night") as session:
            step, data = counting(session, folder)
            for _ in range(3):
                data.restart(session)
                sw.fit(step, data, 4, steps=5, name="warm-up", final_save=False)
                sw.fit(step, data, 4, name="rest", final_save=False)
            return session.read("seen")

    with ThreadPoolExecutor(3) as pool:
        outcomes = [future.exception() for future in [pool.submit(program) for _ in range(3)]]
    assert all(outcome is None or "has taken over" in str(outcome) for outcome in outcomes), outcomes
    assert (program() == 3).all()


@pytest.mark.parametrize("before", ["nothing", "another loop", "the same loop"])
def test_the_loss_of_the_log_does_not_hide_that_of_an_earlier_programs_write(before):
    with sw.local(1, 1, machines=2) as cluster:
        with cluster.session(run="night") as session:
            step = adding(session)
            if before != "nothing":
                sw.fit(step, 10, name="train" if before == "the same loop" else "other")
            session.write("total", 1000)
        wipe_log(cluster)
        with cluster.session(run="night") as session:
            for _ in range(2):
                with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
                    sw.fit(adding(session), 30, name="train")
            session.acknowledge(lost.value)
            assert sw.fit(adding(session), 30, name="train").steps == 30


@pytest.mark.parametrize("save_every", [1000, None])
def test_it_resumes_when_the_log_is_lost_before_its_first_save(save_every):
    with sw.local(1, 1, machines=2) as cluster:
        with pytest.raises(Crash), cluster.session(run="night") as session:
            sw.fit(adding(session), 30, 1, save_every, on_result=once(5, crash))
        wipe_log(cluster)
        with cluster.session(run="night") as session:
            assert sw.fit(adding(session), 30, 1, save_every).losses and session.read("total") == 30


def test_it_does_not_go_on_from_where_it_stopped_without_an_earlier_programs_write(cluster, folder):
    with cluster.session(folder.name, run="night") as session:
        checkpoint = sw.fit(adding(session), 10).checkpoint
        session.write("total", 1000)
    with cluster.session(folder.name) as operator:
        operator.restore(checkpoint)
    with (
        cluster.session(folder.name, run="night") as session,
        pytest.raises(sw.StepsLost, match="before this"),
    ):
        sw.fit(adding(session), 20)


def test_a_loop_whose_graph_has_changed_says_how_to_go_on(cluster, folder):
    write(folder, id=np.arange(ROWS))
    with cluster.session(folder.name, run="night") as session:
        sw.fit(*counting(session, folder), steps=5)
    with cluster.session(folder.name, run="night") as session:
        changed = counting(session, folder, "later")
        with pytest.raises(sw.KeyConflict, match=r"has run 5 batches.*give this loop a new name"):
            sw.fit(*changed)
        sw.fit(*changed, name="rest")
        assert (session.read("seen") + session.read("later") == 1).all()


@pytest.mark.parametrize(("ran", "advice"), [(2, "leave out the 2 batches"), (4, "it has finished")])
def test_a_loop_whose_graph_has_changed_is_not_told_to_train_its_batches_again(cluster, folder, ran, advice):
    count = sw.Graph().variable("count", (), "int64")
    with cluster.session(folder.name, run="night") as session:
        sw.fit(session.compile(updates=count.add(1)), 4, steps=ran)
    with cluster.session(folder.name, run="night") as session, pytest.raises(sw.KeyConflict, match=advice):
        sw.fit(session.compile(updates=count.add(count * 0 + 1)), 4)
