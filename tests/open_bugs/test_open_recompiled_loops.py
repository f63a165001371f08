"""An open bug of a loop whose table by key gains state while it runs."""

import pytest
from known_issues import expect_fixed, known_issue

import stepwise as sw


def train(cluster, fails_at):
    table = sw.nn.KeyedEmbedding(g := sw.Graph(), "t", 64, 2)
    loss = table(g.input("ids", (None,), "int64")).sum()

    def batch(index):
        if index == 4:
            session.compile(updates=sw.optim.Adagrad(0.1).minimize(loss))
        if index == fails_at:
            raise RuntimeError("the program stops")
        return {"ids": [index]}

    with cluster.session("w", run="night") as session:
        sw.fit(session.compile(updates=sw.optim.SGD(0.1).minimize(loss)), batch, steps=12)


@known_issue("loop_that_gains_row_state_cannot_be_resumed")
def test_a_loop_that_compiled_a_second_optimizer_on_its_way_resumes():
    with sw.local(1, 1) as cluster:
        with pytest.raises(RuntimeError, match="the program stops"):
            train(cluster, 8)
        try:
            train(cluster, None)
        except sw.KeyConflict as error:
            expect_fixed(False, str(error))
