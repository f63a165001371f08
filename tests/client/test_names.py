"""Checkpoints that stay, by name and as the ends of loops. Each test runs serially and on a cluster."""

import numpy as np
import pytest

import stepwise as sw


def counter(session):
    w = sw.Graph().variable("w", (), "int64")
    return session.compile(updates=w.add(1))


def save_often(session, step, times=8):
    for _ in range(times):
        step.run()
        session.save()


def names(session):
    return {name: it for it in session.checkpoints() for name in it.names}


def test_a_named_checkpoint_stays_until_it_is_released(session):
    step = counter(session)
    step.run()
    night = session.save(keep="2027-01-03")
    assert (night.step, night.names) == (1, ("2027-01-03",))
    save_often(session, step)
    assert session.checkpoints()[0] == night and len(session.checkpoints()) == 6
    assert session.restore("2027-01-03").restored_step == 1 and session.read("w") == 1
    save_often(session, step)
    assert names(session) == {"2027-01-03": night}
    session.release("2027-01-03")
    assert night not in session.checkpoints() and len(session.checkpoints()) == 5
    for call in (session.restore, session.release):
        with pytest.raises(sw.CheckpointError, match="no checkpoint '2027-01-03'"):
            call("2027-01-03")


def test_a_named_save_pushes_no_other_checkpoint_out(session):
    step = counter(session)
    save_often(session, step)
    before = session.checkpoints()
    step.run()
    assert [*before, session.save(keep="a")] == session.checkpoints()


def test_a_restore_moves_no_name_and_a_release_spares_the_checkpoint_that_was_restored(session):
    step = counter(session)
    for name in "abc":
        step.run()
        session.save(keep=name)
    save_often(session, step)
    session.restore("a")
    session.release("a")
    assert session.checkpoints()[0].step == 1 and list(names(session)) == ["b", "c"]
    session.restore("c")
    assert session.read("w") == 3


def test_a_name_is_of_one_set_of_variables(session):
    counter(session).run()
    session.save(keep="without")
    session.read(sw.Graph().variable("v", (2,), init=3))
    session.save(keep="old")
    session.drop("v")
    session.read(sw.Graph().variable("v", (2,), init=4))
    for name in ("without", "old"):
        with pytest.raises(sw.CheckpointError, match="is taken"):
            session.save(keep=name)


def test_a_name_is_of_one_step(session):
    step = counter(session)
    step.run()
    first = session.save(keep="a")
    assert session.save(keep="a") == first
    step.run()
    with pytest.raises(sw.CheckpointError, match=r"'a' is taken .* of step 1"):
        session.save(keep="a")
    assert session.checkpoints() == [first]


def test_a_named_save_holds_none_of_the_steps_behind_it(session):
    step, saves = counter(session), []
    for index in range(20):
        step.submit()
        saves.append(session.start_save(keep=f"n{index}"))
    assert [it.result().step for it in saves] == list(range(1, 21))
    session.restore("n6")
    assert session.read("w") == 7


def test_a_checkpoint_can_be_named_later_and_a_name_moved(session):
    step = counter(session)
    step.run()
    first = session.save()
    assert session.keep(first, "served").names == ("served",)
    assert session.keep("served", "good").names == ("good", "served")
    session.keep(first, "served")
    save_often(session, step)
    last = session.checkpoints()[-1]
    with pytest.raises(sw.CheckpointError, match="is taken"):
        session.keep(last, "served")
    session.keep(last, "served", replace=True)
    assert names(session) == {"good": first, "served": last}
    session.release(first)
    save_often(session, step, times=1)
    assert first not in session.checkpoints()


def test_a_full_save_can_be_named(session):
    counter(session).run()
    assert session.save(full=True, keep="whole") == names(session)["whole"]


@pytest.mark.parametrize("name", ["", "x" * 129, "a\nb", " a", "step-1.2.3", "serial-4"])
def test_a_bad_name_is_refused_and_nothing_is_saved(session, name):
    counter(session).run()
    with pytest.raises(sw.InvalidRequest, match="name"):
        session.save(keep=name)
    assert session.checkpoints() == []


def test_there_are_at_most_100_names(session):
    counter(session).run()
    saved = session.save(keep="step-1000 é")
    for index in range(99):
        session.keep(saved, str(index))
    with pytest.raises(sw.CheckpointError, match="100 names"):
        session.save(keep="one more")
    session.release("7")
    session.save(keep="one more")


def test_a_warm_start_takes_a_name(session):
    step = counter(session)
    step.run()
    session.save(keep="a")
    save_often(session, step)
    assert session.saved_variables("a") == [sw.SavedVariable("w", np.dtype("int64"), (), 1)]
    old = sw.Graph().variable("old", (), "int64", sw.init.from_checkpoint(session.workspace, "w", "a"))
    assert session.read(old) == 1


def test_the_ends_of_the_last_seven_loops_stay(session):
    step = counter(session)
    ends = [sw.fit(step, 2).checkpoint for _ in range(9)]
    save_often(session, step)
    assert [it for it in session.checkpoints() if it.ends_loop] == ends[2:]
    assert len(session.checkpoints()) == 12
    session.release(ends[3])
    assert ends[3] not in session.checkpoints()
    session.restore(ends[2])
    assert session.read("w") == 6


def test_a_loop_names_its_final_save_and_can_be_run_again(session):
    step = counter(session)
    night = sw.fit(step, 3, name="night", keep="monday").checkpoint
    assert names(session) == {"monday": night} and not night.ends_loop
    session.compile(sw.Graph().variable("w", (), "int64")).run()
    assert sw.fit(step, 3, name="night", keep="monday").checkpoint == night
    with pytest.raises(sw.CheckpointError, match="'monday' is taken"):
        sw.fit(step, 3, name="next", keep="monday")
    with pytest.raises(ValueError, match="final_save"):
        sw.fit(step, 3, keep="tuesday", final_save=False)
    assert session.read("w") == 3


def test_a_loop_whose_name_is_taken_meanwhile_is_saved_all_the_same(session):
    step = session.compile(updates=sw.Graph().variable("total", ()).add(1))
    with pytest.raises(sw.CheckpointError, match="is taken"):
        sw.fit(step, 6, 1, keep="night", on_result=lambda index, _: index == 2 and session.save(keep="night"))
    assert [it.step for it in session.checkpoints()] == [3, 6]
