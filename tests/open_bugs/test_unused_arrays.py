"""An initial array that is not used is warned of, whatever its size."""

import numpy as np
from known_issues import expect_fixed, known_issue

import stepwise as sw


@known_issue("changed_large_initial_array_is_ignored_with_no_warning")
def test_a_changed_large_initial_array_is_warned_of(recwarn):
    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        for offset in (0, 1):
            values = np.arange(1 << 16, dtype="float32") + offset
            first = session.compile(sw.Graph().variable("table", values.shape, init=values)[[0]]).run()
    assert first.value.tolist() == [0]
    expect_fixed(any("table" in str(it.message) for it in recwarn), "there was no warning")
