"""Changed offsets that a table's record of hashes does not see."""

import numpy as np
from known_issues import expect_fixed, known_issue
from troubles import error_of

import stepwise as sw


@known_issue("changed_offsets_of_a_fed_matrix_pass")
def test_the_columns_of_a_fed_matrix_cannot_trade_rows():
    def look_up(offsets):
        g = sw.Graph()
        ids = sw.hash(g.input("ids", (None, 2), "int64")) % 100 + np.array(offsets)
        rows = g.variable("table", (200,), init=sw.init.normal())[ids]
        step = session.compile(rows, sw.optim.SGD(0.0).minimize(rows.sum()))
        return step.run({"ids": [[1, 2]]}).value.tolist()

    with sw.serial() as session:
        before = look_up([0, 100])
        if not (refusal := error_of(look_up, [100, 0])):
            assert look_up([100, 0]) != before
        expect_fixed(refusal, "the same ids got other rows")
