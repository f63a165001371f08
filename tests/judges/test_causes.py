"""What the judges of real processes take for the cause of a rollback."""

import pytest

from judge.checks.causes import Causes, Harm, Restore, Rollback, asked_for

GRACE = 45


@pytest.mark.parametrize(
    ("harms", "is_exact", "is_excused"),
    [
        ([Harm("death", ["machine-0"], 101, 102)], True, True),
        ([Harm("death", ["machine-0"], 101, 102)], False, False),
        ([Harm("death", ["machine-0"], 10, 20)], True, False),
        ([Harm("death", ["machine-0"], 111, 112)], True, False),
        ([Harm("death", ["machine-0"], 101, 102, spares_shards=True)], True, False),
        ([Harm("death", ["master-0"], 101, 102)], True, False),
        ([Harm("disk", ["master-0", "master-1"], 101, 102)], False, True),
        ([Harm("store", [], 0)], True, False),
        ([Harm("silence", ["machine-0"], 70)], True, False),
        ([Harm("silence", ["machine-0"], 60)], True, True),
        ([Harm("silence", ["machine-0"], 60, 69), Harm("silence", ["machine-0"], 70)], True, True),
        ([Harm("silence", ["machine-0"], 10, 20), Harm("silence", ["machine-0"], 70)], True, False),
    ],
)
def test_a_loss_needs_a_fault_that_could_take_steps_at_that_time(harms, is_exact, is_excused):
    assert Causes(harms, GRACE).explain_loss(since=100, told=110, exact=is_exact) == is_excused


def test_a_restore_excuses_one_loss_which_follows_it():
    rollbacks = [Rollback(generation, restored_step=7, told=10 * generation) for generation in (1, 2, 3)]
    assert asked_for(rollbacks, [Restore(step=7, start=15, known_generation=1)]) == {2}
    assert asked_for(rollbacks, [Restore(step=7, start=15, known_generation=0)]) == {2}
    assert asked_for(rollbacks, [Restore(step=7, start=15, known_generation=1, generation=3)]) == {3}
    assert asked_for(rollbacks, [Restore(step=8, start=15, known_generation=1)]) == set()
