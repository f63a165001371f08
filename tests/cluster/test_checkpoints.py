"""What is saved comes back exactly, and what was not is reported lost."""

import signal

import pytest
from probes import reload_from_store, send, state
from trainer import Trainer, state_after

import stepwise as sw


def keys(start: int, stop: int) -> list[str]:
    return [str(batch) for batch in range(start, stop)]


@pytest.mark.parametrize("masters", [1, 3])
def test_a_full_stop_restores_the_checkpoint_and_names_the_steps_lost(tmp_path, masters):
    with sw.local(3, 3, 3, masters, tmp_path) as cluster, cluster.session("night", "run") as session:
        trainer = Trainer(session)
        trainer.run(0, 20)
        checkpoint = session.save()
        unsaved = trainer.run(20, 30)

    with sw.local(3, 3, 3, masters, tmp_path) as cluster, cluster.session("night", "run") as session:
        with pytest.raises(sw.StepsLost) as lost:
            session.read("counter")
        assert lost.value.restored_step == checkpoint.step
        assert (lost.value.steps, lost.value.keys) == ([result.step for result in unsaved], keys(20, 30))
        session.acknowledge(lost.value)
        assert state(session) == state_after(20)

        # The saved keys are still used up, and the lost ones are free again.
        again = Trainer(session).run(15, 30)
        assert again[4].step == checkpoint.step and again[5].step > unsaved[-1].step
        assert state(session) == state_after(30)


def test_a_checkpoint_taken_among_steps_in_flight_holds_exactly_those_before_it():
    with sw.local(3, 3, machines=3) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        for start in range(0, 400, 40):
            before, saving, after = (
                trainer.submit(start, start + 40),
                session.start_save(),
                trainer.submit(start + 40, start + 70),
            )
            checkpoint = saving.result()
            assert checkpoint.step == before[-1].result().step < after[-1].result().step
            if start % 120 == 0:
                assert session.restore(checkpoint).keys == keys(start + 40, start + 70)
                assert state(session) == state_after(start + 40)
                reload_from_store(cluster)
                assert state(session) == state_after(start + 40)
            else:
                session.restore(session.save())
                assert state(session) == state_after(start + 70)


def test_a_long_chain_of_checkpoints_restores_after_a_full_stop(tmp_path):
    with sw.local(3, 3, 3, data=tmp_path) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        for batch in range(40):
            trainer.run(batch, batch + 1)
            session.save()
    with sw.local(3, 3, 3, data=tmp_path) as cluster, cluster.session(run="reader") as session:
        try:
            session.read("counter")
        except sw.StepsLost as error:
            assert error.steps == []
            session.acknowledge(error)
        assert state(session) == state_after(40)


def test_a_night_that_loses_a_shard_ends_with_the_bits_of_a_calm_one():
    with sw.local(3, 3, machines=3) as cluster, cluster.session() as session:
        victims = {130: "parameter-1", 260: "compute-0", 390: "parameter-0"}

        def disturb(index: int, _: sw.Result) -> None:
            if index in victims:
                send(cluster, victims.pop(index), signal.SIGKILL)

        report = sw.fit(Trainer(session).step, 500, save_every=100, on_result=disturb)
        assert report.steps == 500 and report.lost_steps > 0
        assert state(session) == state_after(500)
