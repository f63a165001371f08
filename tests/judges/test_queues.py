"""The bound on saves that queue."""

import pytest

from judge.checks.queues import TimedCall, is_in_time


def save(start, end, has_succeeded=True):
    return TimedCall(True, start, end, has_succeeded)


@pytest.mark.parametrize(
    ("call", "others", "holds"),
    [
        (save(10, 40), [], True),
        (save(10, 41), [], False),
        (save(10, 55), [save(9, 30)], True),
        (save(10, 56), [save(9, 30)], False),
        (save(10, 75), [save(8, 30), save(9, 50)], True),
        pytest.param(save(10, 45), [save(9, 30, False)], False, id="the one ahead failed"),
        pytest.param(save(10, 45), [save(11, 30)], False, id="the other was behind it"),
        pytest.param(save(10, 45), [save(9, 41)], False, id="its clock had run out"),
        pytest.param(save(10, 45), [save(9, 22)], False, id="a node was out of reach"),
        pytest.param(save(10, 45), [TimedCall(False, 9, 30, True)], False, id="a step shows no store"),
        pytest.param(TimedCall(False, 10, 45, True), [save(9, 30)], False, id="a step waits for no save"),
    ],
)
def test_only_a_confirmed_save_ahead_gives_a_save_more_time(call, others, holds):
    assert is_in_time(call, [call, *others], struck=[(20, 25)]) == holds
