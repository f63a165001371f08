"""Open bugs of the Python API, of ONNX models and of Parquet decoding."""

from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed, known_issue
from onnx import checker, parser

import stepwise as sw

BAGS = Path(__file__).parents[1] / "onnx_models/fixtures/bags.onnx"


@pytest.fixture
def session():
    with sw.serial() as session:
        yield session


def model_of(text):
    proto = parser.parse_model('<ir_version: 10, opset_import: ["": 18, "own": 1]>' + text)
    checker.check_model(proto)
    return proto


@known_issue("variable_declared_again_as_frozen_still_trains")
def test_a_variable_that_is_declared_again_as_frozen_is_frozen_or_refused():
    g = sw.Graph()
    assert g.variable("table", (2,)).trainable
    try:
        expect_fixed(not g.variable("table", (2,), trainable=False).trainable, "it is still trainable")
    except sw.GraphError as error:
        assert "trainable" in str(error)


@known_issue("attention_takes_an_additive_mask_for_its_opposite")
def test_an_additive_mask_is_followed_or_refused(session):
    x, mask = sw.asarray([[2.0], [4.0], [6.0]]), np.triu(np.full((3, 3), -np.inf), 1)
    try:
        means = session.compile(sw.nn.attention(0 * x, x, x, mask)).run().value.ravel()
        expect_fixed(np.allclose(means, [2, 3, 4]), f"the running means are {means}")
    except (sw.GraphError, sw.StepFailed) as error:
        assert "mask" in str(error)


@known_issue("onnx_evaluation_ignores_a_trained_scalar_weight")
def test_a_frozen_onnx_model_has_the_scalar_that_another_has_trained(session):
    proto = model_of("g (float x) => (float y) <float bias = {0}> { y = Add(x, bias) }")
    trained, frozen = (sw.onnx.load(proto, sw.Graph(), trainable=it)(0.0) for it in (["bias"], False))
    session.compile(updates=sw.optim.SGD(1).minimize(trained)).run()
    assert session.compile(trained).run().value == -1
    expect_fixed(session.compile(frozen).run().value == -1, "it has the file's bias")


@known_issue("onnx_table_turns_dense_and_rounded_under_transfer_dtype")
def test_an_onnx_table_is_looked_up_by_row_under_transfer_dtype(session):
    proto = model_of("""g (int64[n] ids) => (float[n] y) <float[3] table = {1.001, 1.001, 5}>
        { y = Gather(table, ids) }""")
    g = sw.Graph()
    towers = sw.replicate(sw.onnx.load(proto, g, trainable=True), 2, transfer_dtype="bfloat16")
    rows = towers(g.constant([0, 1]))
    seen = session.compile(rows, sw.optim.AdamW(0.1).minimize(rows.sum())).run().value
    unused = session.read("table")[2]
    expect_fixed(np.allclose(seen, 1.001) and unused == 5, f"it read {seen}, and the unused row is {unused}")


OVERLOADS = """g (float[n] x) => (float[n] y) { a = own.F:one(x)  y = own.F:two(a) }
    <domain: "own", overload: "one", opset_import: ["": 18]> F (x) => (y) { y = Relu(x) }
    <domain: "own", overload: "two", opset_import: ["": 18]> F (x) => (y) { y = Neg(x) }"""
SQUEEZE = "g (float[n, 4] x) => (float[4] y) { a = Squeeze(x)  y = Softmax<axis = 0>(a) }"
SLICE = """g (float[n] x) => (float[m] y)
    <int64[1] start = {-5}, int64[1] end = {-100}, int64[1] axis = {0}, int64[1] step = {-1}>
    { y = Slice(x, start, end, axis, step) }"""


@known_issue("onnx_models_silently_differ_from_the_standard")
@pytest.mark.parametrize(
    ("text", "x", "expected"),
    [(OVERLOADS, [-1, 2], [0, -2]), (SQUEEZE, [[1] * 4], [0.25] * 4), (SLICE, [1, 2, 3], [1])],
    ids=["overloads", "squeeze", "slice"],
)
def test_an_onnx_model_gives_the_standards_values_or_is_refused(session, text, x, expected):
    fed = sw.Graph().input("x", (None, *np.shape(x)[1:]))
    try:
        got = session.compile(sw.onnx.load(model_of(text))(fed)).run({fed: x}).value.tolist()
        expect_fixed(got == expected, f"it gave {got}")
    except (sw.GraphError, sw.StepFailed) as error:
        assert text is SQUEEZE and "Squeeze" in str(error), "only a rank that varies needs a refusal"


@known_issue("onnx_models_silently_differ_from_the_standard")
def test_onnx_dropout_differs_from_round_to_round(session):
    proto = model_of("""g (float[2, 64] x) => (float[2, 64] y) <float rate = {0.5}, bool on = {1}> {
        y = Scan<num_scan_inputs = 1, body = f (float[64] a) => (float[64] b)
            { b = Dropout(a, rate, on) }>(x) }""")
    model = sw.onnx.load(proto, dropout_counter=sw.asarray(7))
    first, second = session.compile(model(sw.ones((2, 64)))).run().value
    expect_fixed((first != second).any(), "both rounds have one mask")


@known_issue("onnx_models_silently_differ_from_the_standard")
def test_a_padding_row_gets_no_gradient_inside_an_onnx_function(session):
    proto = model_of("""g (int64[n] x) => (float[n] y) <float[2] table = {0, 0}> { y = own.Embed(table, x) }
        <domain: "own", opset_import: ["": 18]> Embed (weight, ids) => (y) { y = Gather(weight, ids) }""")
    model = sw.onnx.load(proto, sw.Graph(), trainable=True, padding_idx={"table": 0})
    session.compile(updates=sw.optim.SGD(1).minimize(model([0, 1]).sum())).run()
    padding, other = session.read("table")
    assert other == -1
    expect_fixed(padding == 0, "the padding row was trained")


@known_issue("onnx_training_differs_from_its_source")
def test_a_weight_of_an_onnx_subgraph_is_trained(session):
    proto = model_of("""g (float[1, 1] x) => (float[1, 1] y) <float[1] bias = {0}> {
        z = Scan<num_scan_inputs = 1, body = f (float[1] a) => (float[1] b) <float[1] w = {2}>
            { b = Mul(a, w) }>(x)
        y = Add(z, bias) }""")
    loss = sw.onnx.load(proto, sw.Graph(), trainable=True)(sw.ones((1, 1))).sum()
    step = session.compile(loss, sw.optim.SGD(1).minimize(loss))
    assert step.run().value == 2
    expect_fixed(step.run().value == 0, "only the bias was trained")


@known_issue("onnx_training_differs_from_its_source")
def test_two_onnx_models_drop_other_elements(session):
    proto = model_of("""g (float[64] x) => (float[64] y) <float rate = {0.5}, bool on = {1}>
        { y = Dropout(x, rate, on) }""")
    counter = sw.Graph().variable("step", (), "int64")
    models = [sw.onnx.load(proto, counter.graph, prefix=it, dropout_counter=counter) for it in "ab"]
    first, second = session.compile([model(sw.ones(64)) for model in models]).run().value
    expect_fixed((first != second).any(), "both models have one mask")


@known_issue("onnx_training_differs_from_its_source")
def test_the_first_of_a_bags_greatest_rows_gets_the_whole_gradient(session):
    model = sw.onnx.load(BAGS, sw.Graph(), trainable=True)
    table = model.variables["greatest.weight"]
    session.write(table, 0)
    pooled = model(np.arange(1, 7).reshape(2, 3))
    gradient = session.compile(sw.grad(pooled.sum(), table).to_dense()).run().value
    assert gradient.any()
    expect_fixed(np.isin(gradient, [0, 1]).all(), "the rows that tie share it")


def test_an_index_that_pandas_kept_as_a_range_is_read_or_refused(session, tmp_path):
    for day, items in enumerate([pd.Index([9, 20, 4], name="item"), pd.RangeIndex(5, 8, name="item")]):
        pd.DataFrame({"clicked": 1}, items).to_parquet(tmp_path / f"{day}.parquet")
    columns = {"item": sw.data.column("int64", default=0)}
    try:
        data = sw.data.parquet(sw.Graph(), "days", tmp_path, columns, batch_size=6)
        got = sorted(session.compile(data.batch()["item"]).run().value.tolist())
        expect_fixed(got == [4, 5, 6, 7, 9, 20], f"the items are {got}")
    except (sw.GraphError, sw.StepFailed) as error:
        assert "index" in str(error).replace(str(tmp_path), "")


def test_a_replica_can_begin_among_differences_that_wrap_around(session, tmp_path):
    ids = (np.arange(1000) * 2654435761 % 2**32).astype("uint32")
    options = {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}
    pq.write_table(pa.table({"id": ids}), tmp_path / "ids.parquet", **options)
    data = sw.data.parquet(sw.Graph(), "ids", tmp_path, {"id": "int64"}, batch_size=1000)
    outcome = session.compile(sw.replicate(lambda: data.batch()["id"], 2)()).submit()
    expect_fixed("overflow in skip" not in str(outcome.exception()), "the step failed")
    assert sorted(outcome.result().value) == sorted(ids)
