"""A loop that is interrupted skips the batches that an undisturbed one does."""

import contextlib

import pytest

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:fit skipped")


class Crash(Exception):
    pass


def train(session, on_result=None):
    """Batch 5 is not finite at the weight that it meets in its turn, and is at any other."""
    g = sw.Graph()
    weight, pole = g.variable("weight", ()), g.input("pole", ())
    step = session.compile(sw.check_finite(1 / (weight - pole), "the loss is not finite"), weight.add(1))
    batches = [{"pole": 5 if index == 5 else -1} for index in range(10)]
    report = sw.fit(step, batches, on_result=on_result, skip_nonfinite=True)
    return report.skipped_batches, session.read(weight)


@pytest.mark.parametrize("error", [Crash, sw.Unavailable])
def test_a_batch_that_failed_just_before_an_interruption_is_still_skipped(error):
    errors = [error("at batch 4")]

    def interrupt(index, _):
        if index == 4 and errors:
            raise errors.pop()

    with sw.local(1, 1) as cluster:
        with cluster.session("calm") as session:
            assert train(session) == ([5], 9)
        for _ in range(2 if error is Crash else 1):
            with contextlib.suppress(Crash), cluster.session(run="night") as session:
                found = train(session, interrupt)
        assert found == ([5], 9)
