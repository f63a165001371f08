"""An open bug of attention's masks."""

import contextlib

import numpy as np
from known_issues import expect_fixed, known_issue

import stepwise as sw


@known_issue("fed_additive_mask_of_zeroes_hides_everything")
def test_a_fed_additive_mask_that_hides_nothing_is_added_or_refused():
    x = sw.asarray([[2.0], [4.0]])
    with sw.serial() as session, contextlib.suppress(sw.GraphError, sw.StepFailed):
        step = session.compile(sw.nn.attention(0 * x, x, x, sw.Graph().input("mask", (2, 2))))
        means = step.run({"mask": np.zeros((2, 2))}).value
        expect_fixed((means == 3).all(), f"it gave {means}")
