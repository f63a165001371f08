"""A loop goes by an outline of the history, which says all that it needs in far less room."""

import random

import pytest

import stepwise as sw
from stepwise._session import control
from stepwise._session.outline import Numbers, Outline


def adding(session, name="count"):
    return session.compile(updates=sw.Graph().variable(name, (), "int64").add(1))


@pytest.mark.parametrize("seed", range(4))
def test_it_agrees_with_the_whole_history(cluster, seed):
    rng, stems = random.Random(seed), ["a/fit0/{}", "a/fit0/{}/skipped", "b7/{:03}", "{}-é", "x{}y9"]
    with cluster.session(f"outline {seed}") as session:
        step, counts, saves = adding(session), dict.fromkeys(stems, 0), [session.save(keep="0")]
        for _ in range(40):
            stem, draw = rng.choice(stems), rng.random()
            counts[stem] += draw < 0.2
            keys = [stem.format(counts[stem] + it) for it in range(rng.randrange(1, 30))]
            counts[stem] += len(keys)
            [it.result() for it in [step.submit(key=key) for key in keys]]
            if draw > 0.8:
                saves.append(session.save(keep=str(len(saves))))
            elif draw > 0.72:
                session.restore(rng.choice(saves))
        step.run(key="plain")
        history, outline = session.history(), session._outline()
        whole = Outline.of(history)
        assert list(outline.steps) == [it.step for it in history]
        assert outline.last_loss == max((it.generation for it in session.losses()), default=0)
        assert set(outline.ends) <= set(history)
        tried = ["plain", "other", *(stem.format(it) for stem in stems for it in range(counts[stem] + 2))]
        assert {it for it in tried if outline.has_key(it)} == {it.key for it in history}
        for head, tail in [("a/fit0/", ""), ("a/fit0/", "/skipped"), ("b7/", "")]:
            wanted = [it for it in range(1000) if whole.has_key(f"{head}{it}{tail}")]
            assert list(outline.counted(head, tail)) == wanted
        for commit in rng.sample(history, min(len(history), 10)):
            earlier, later = outline.until(commit.step), outline.after(commit.step)
            at = history.index(commit)
            assert earlier.ends[-1] == commit
            assert later.ends[:1] == history[at + 1 : at + 2]
            assert [*earlier.steps, *later.steps] == list(outline.steps)


def test_keys_that_do_not_count_come_in_pages(cluster):
    with cluster.session("pages") as session:
        step = adding(session)
        [it.result() for it in [step.submit(key=f"{it}-7") for it in range(21_000)]]
        assert control.outline(session._connection, after=0, head=None).more_after is not None
        assert session._outline().ends == session.history()


def test_a_loop_lists_neither_the_history_nor_earlier_losses(cluster, monkeypatch):
    with cluster.session("long past", "earlier") as session:
        sw.fit(adding(session), 5000, keep="good")
        sw.fit(adding(session), 300)
        session.restore("good")
    spelled, losses = [], control.losses
    monkeypatch.setattr(control, "history", None)
    monkeypatch.setattr(control, "losses", lambda *a, **k: spelled.extend(it := losses(*a, **k)) or it)
    with cluster.session("long past", "tonight") as session, cluster.session("long past") as other:
        restores = ["good"]

        def roll_back(index, _):
            if index == 50 and restores:
                monkeypatch.setattr("stepwise._session.kinds.drop_left_indexes", lambda _: None)
                other.restore(restores.pop())

        report = sw.fit(adding(session), 100, on_result=roll_back)
        assert (len(report.losses), session.read("count")) == (1, 5100)
        assert {it.generation for it in spelled} == {report.losses[0].generation}
        assert len(session._outline().ends) == 12


def test_an_older_leader_is_asked_for_the_whole_history(cluster, monkeypatch):
    def refuse(*_, **__):
        raise sw.InvalidRequest("it is not known")

    monkeypatch.setattr(control, "outline", refuse)
    for steps in (3, 5):
        with cluster.session("older leader", "run") as session:
            assert sw.fit(adding(session), steps).resumed_from == (0 if steps == 3 else 3)
            assert session.read("count") == steps


def test_the_missing_numbers_are_counted():
    numbers = Numbers([range(5, 7), range(3), range(1, 2), range(9, 9)])
    assert (list(numbers), [numbers.nth_missing(it) for it in range(4)]) == ([0, 1, 2, 5, 6], [3, 4, 7, 8])


def test_a_key_cannot_say_that_a_step_is_of_another_kind(session):
    step = adding(session)
    look = session.compile(sw.Graph().variable("count", (), "int64"))
    first = look.run()
    assert look.run(key=first.key).step == first.step
    for key in [first.key + "1", "run/restart-0123456789ab-0-a-b", "run/claim-0123456789ab-0000000001"]:
        with pytest.raises(sw.InvalidRequest, match="made up for other steps"):
            step.run(key=key)
    for key in ["post-evaluation-1", "run/restart-1", "run/claim-1"]:
        step.run(key=key)
    assert session.read("count") == 3
