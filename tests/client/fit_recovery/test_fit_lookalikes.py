"""New files are told from unfinished, copied or mended ones that have the same footers."""

import shutil
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fit_programs import ROWS, counting, write

import stepwise as sw

pytestmark = pytest.mark.filterwarnings(
    "ignore:fit skipped", "ignore:the run has already made", "ignore:a rollback also undid"
)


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
