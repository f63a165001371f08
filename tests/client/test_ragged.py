"""`sw.replicate` splits ragged input by example."""

import numpy as np
import pytest

import stepwise as sw


def batch(seed, examples):
    rng = np.random.default_rng(seed)
    lengths = rng.integers(0, 6, examples).astype("int32")
    ids = rng.integers(0, 50, lengths.sum())
    return {"ids": ids, "weights": rng.integers(1, 4, len(ids)).astype("float32"), "lengths": lengths}


def pooling(replicas, is_balanced=False):
    g = sw.Graph()
    table = g.variable("table", (50, 2), init=np.arange(100, dtype="float32").reshape(50, 2), shards=2)
    ids, weights = g.input("ids", (None,), "int64"), g.input("weights", (None,))
    bags = sw.Ragged((ids, weights), g.input("lengths", (None,), "int32"))

    def tower(bags):
        return sw.nn.embedding_bag(table, bags.values[0], bags.lengths, weights=bags.values[1])

    pooled = sw.replicate(tower, replicas, balance=bags.lengths if is_balanced else None)(bags)
    table_gradient, weights_gradient = sw.grad(pooled.sum(), [table, weights])
    return [pooled, table_gradient.to_dense(), weights_gradient]


@pytest.mark.parametrize("is_balanced", [False, True])
@pytest.mark.parametrize("examples", [0, 2, 23])
def test_each_replica_gets_whole_examples_and_gradients_flow_back(session, examples, is_balanced):
    fed, rows = batch(examples, examples), np.arange(100, dtype="float32").reshape(50, 2)
    pooled, table_gradient, weights_gradient = session.compile(pooling(4, is_balanced)).run(fed)
    expected, counts = np.zeros((examples, 2)), np.zeros((50, 2))
    np.add.at(
        expected, np.repeat(np.arange(examples), fed["lengths"]), rows[fed["ids"]] * fed["weights"][:, None]
    )
    np.add.at(counts, fed["ids"], fed["weights"][:, None])
    np.testing.assert_array_equal(pooled, expected)
    np.testing.assert_array_equal(table_gradient, counts)
    np.testing.assert_array_equal(weights_gradient, rows[fed["ids"]].sum(axis=1))


def test_a_balanced_batch_is_divided_by_length_and_keeps_its_order(session):
    g = sw.Graph()
    lengths, labels = g.input("lengths", (None,), "int32"), g.input("labels", (None,))
    tower = sw.replicate(lambda lengths, labels: (lengths.sum(), 2 * labels), 4, balance=lengths)
    step = session.compile(list(tower(lengths, labels)))
    for fed, totals in [
        ([9, 9, 3, 3, 3, 1, 2, 2, 4], [9, 9, 9, 9]),
        ([1, 1, 100, 1, 1], [2, 100, 1, 1]),
        ([7, 8], [7, 8, 0, 0]),
    ]:
        found, doubled = step.run({"lengths": fed, "labels": np.arange(len(fed), dtype="float32")})
        assert found.tolist() == totals and doubled.tolist() == list(range(0, 2 * len(fed), 2))
    with pytest.raises(sw.StepFailed):
        step.run({"lengths": [1, 2, 3], "labels": [1.0, 2.0]})


def test_a_balance_that_is_not_an_integer_for_each_example_is_refused():
    x = sw.Graph().input("x", (None, 2))
    for balance in (x[:, 0], x.astype("int64"), 3):
        with pytest.raises(sw.GraphError, match="an integer for each example"):
            sw.replicate(lambda x: x, 2, balance=balance)(x)


def test_lists_of_lists(session):
    g = sw.Graph()
    words = sw.Ragged(g.input("words", (None,), "int64"), g.input("sentences", (None,), "int64"))
    documents = sw.Ragged(words, g.input("documents", (None,), "int64"))
    totals = sw.replicate(lambda documents: documents.values.values.sum(), 3)(documents)
    fed = {"words": [1, 2, 4, 8, 16, 32], "sentences": [2, 0, 1, 3], "documents": [3, 0, 1]}
    assert session.compile(totals).run(fed).value.tolist() == [7, 0, 56]


def test_lengths_that_do_not_fit_the_values_are_refused(session):
    with pytest.raises(sw.StepFailed, match="do not add up"):
        session.compile(pooling(2)).run({"ids": [1, 2], "weights": [1, 1], "lengths": [1, 2]})
    with pytest.raises(sw.GraphError, match="must be integers"):
        sw.replicate(lambda bags: bags.lengths, 2)(sw.Ragged(np.zeros(3), np.ones(3)))
