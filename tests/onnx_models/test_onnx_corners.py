"""Small models for the corners of the standard, and for what training adds to it."""

from pathlib import Path

import numpy as np
import pytest
from onnx import checker, parser

import stepwise as sw
from stepwise.onnx._weights import SIGNATURE

BAGS = Path(__file__).parent / "fixtures/bags.onnx"


@pytest.fixture
def session():
    with sw.serial() as session:
        yield session


def model_of(text):
    proto = parser.parse_model('<ir_version: 10, opset_import: ["": 18, "own": 1]>' + text)
    checker.check_model(proto)
    return proto


BIAS = "g (float x) => (float y) <float bias = {0}> { y = Add(x, bias) }"


@pytest.mark.parametrize("use", ["a step", "an export", "a warm start"])
def test_a_scalar_that_another_load_has_trained_is_not_taken_from_the_file(session, use):
    proto, g = model_of(BIAS), sw.Graph()
    trained = sw.onnx.load(proto, g, trainable=["bias"])(g.variable("x", ()))
    session.compile(updates=sw.optim.SGD(1).minimize(trained)).run()
    session.save()
    is_warm = use == "a warm start"
    g = sw.Graph(init=sw.init.warm(session.workspace) if is_warm else None)
    frozen = sw.onnx.load(proto, g, trainable=False)
    with sw.serial("next") as other, pytest.raises(sw.GraphError, match=r"scalars \['bias'\]"):
        if use == "an export":
            frozen.weights(session)
        else:
            (other if is_warm else session).compile(frozen(g.variable("x", ()) if is_warm else 0.0)).run()
    assert session.compile(sw.onnx.load(proto, sw.Graph(), trainable=["bias"])(0.0)).run().value == -1


def test_a_scalar_that_the_file_marks_as_a_parameter_is_always_a_variable(session):
    proto = model_of(BIAS)
    proto.graph.metadata_props.add(
        key="pkg.torch.export.ExportedProgram.graph_signature", value="p_bias: PARAMETER target='bias'"
    )
    trained, frozen = (sw.onnx.load(proto, sw.Graph(), trainable=it) for it in (True, False))
    session.compile(updates=sw.optim.SGD(1).minimize(trained(0.0))).run()
    assert session.compile(frozen(0.0)).run().value == frozen.weights(session)["bias"] == -1


def test_an_onnx_table_is_looked_up_by_row_under_transfer_dtype(session):
    proto = model_of("""g (int64[n] ids) => (float[n] y) <float[3] table = {1.001, 1.001, 5}>
        { y = Gather(table, ids) }""")
    g = sw.Graph()
    towers = sw.replicate(sw.onnx.load(proto, g, trainable=True), 2, transfer_dtype="bfloat16")
    rows = towers(g.constant([0, 1]))
    seen = session.compile(rows, sw.optim.AdamW(0.1).minimize(rows.sum())).run().value
    unused = session.read("table")[2]
    assert np.allclose(seen, 1.001) and unused == 5, f"it read {seen}, and the unused row is {unused}"


OVERLOADS = """g (float[n] x) => (float[n] y) { a = own.F:one(x)  y = own.F:two(a) }
    <domain: "own", overload: "one", opset_import: ["": 18]> F (x) => (y) { y = Relu(x) }
    <domain: "own", overload: "two", opset_import: ["": 18]> F (x) => (y) { y = Neg(x) }"""
SQUEEZE = "g (float[n, 4] x) => (float[4] y) { a = Squeeze(x)  y = Softmax<axis = 0>(a) }"
SLICE = """g (float[n] x) => (float[m] y)
    <int64[1] start = {-5}, int64[1] end = {-100}, int64[1] axis = {0}, int64[1] step = {-1}>
    { y = Slice(x, start, end, axis, step) }"""


@pytest.mark.parametrize(
    ("text", "x", "expected"),
    [(OVERLOADS, [-1, 2], [0, -2]), (SQUEEZE, [[1] * 4], [0.25] * 4), (SLICE, [1, 2, 3], [1])],
    ids=["overloads", "squeeze", "slice"],
)
def test_an_onnx_model_gives_the_standards_values_or_is_refused(session, text, x, expected):
    fed = sw.Graph().input("x", (None, *np.shape(x)[1:]))
    step = session.compile(sw.onnx.load(model_of(text))(fed))
    if text is SQUEEZE:
        with pytest.raises(sw.StepFailed, match="Squeeze"):
            step.run({fed: x})
    else:
        assert step.run({fed: x}).value.tolist() == expected


def test_onnx_dropout_differs_from_round_to_round(session):
    proto = model_of("""g (float[2, 64] x) => (float[2, 64] y) <float rate = {0.5}, bool on = {1}> {
        y = Scan<num_scan_inputs = 1, body = f (float[64] a) => (float[64] b)
            { b = Dropout(a, rate, on) }>(x) }""")
    model = sw.onnx.load(proto, dropout_counter=sw.asarray(7))
    first, second = session.compile(model(sw.ones((2, 64)))).run().value
    assert (first != second).any(), "both rounds have one mask"


def test_a_padding_row_gets_no_gradient_inside_an_onnx_function(session):
    proto = model_of("""g (int64[n] x) => (float[n] y) <float[2] table = {0, 0}> { y = own.Embed(table, x) }
        <domain: "own", opset_import: ["": 18]> Embed (weight, ids) => (y) { y = Gather(weight, ids) }""")
    model = sw.onnx.load(proto, sw.Graph(), trainable=True, padding_idx={"table": 0})
    session.compile(updates=sw.optim.SGD(1).minimize(model([0, 1]).sum())).run()
    padding, other = session.read("table")
    assert other == -1
    assert padding == 0, "the padding row was trained"


def test_a_weight_of_an_onnx_subgraph_is_trained(session):
    proto = model_of("""g (float[1, 1] x) => (float[1, 1] y) <float[1] bias = {0}> {
        z = Scan<num_scan_inputs = 1, body = f (float[1] a) => (float[1] b) <float[1] w = {2}>
            { b = Mul(a, w) }>(x)
        y = Add(z, bias) }""")
    loss = sw.onnx.load(proto, sw.Graph(), trainable=True)(sw.ones((1, 1))).sum()
    step = session.compile(loss, sw.optim.SGD(1).minimize(loss))
    assert step.run().value == 2
    assert step.run().value == 0, "only the bias was trained"


def test_two_onnx_models_drop_other_elements(session):
    proto = model_of("""g (float[64] x) => (float[64] y) <float rate = {0.5}, bool on = {1}>
        { y = Dropout(x, rate, on) }""")
    counter = sw.Graph().variable("step", (), "int64")
    models = [sw.onnx.load(proto, counter.graph, prefix=it, dropout_counter=counter) for it in "ab"]
    first, second = session.compile([model(sw.ones(64)) for model in models]).run().value
    assert (first != second).any(), "both models have one mask"


def test_the_first_of_a_bags_greatest_rows_gets_the_whole_gradient(session):
    model = sw.onnx.load(BAGS, sw.Graph(), trainable=True)
    table = model.variables["greatest.weight"]
    session.write(table, 0)
    pooled = model(np.arange(1, 7).reshape(2, 3))
    gradient = session.compile(sw.grad(pooled.sum(), table).to_dense()).run().value
    assert gradient.any()
    assert np.isin(gradient, [0, 1]).all(), "the rows that tie share it"


def test_a_squeeze_keeps_an_axis_that_its_file_says_stays(session):
    x = sw.Graph().input("x", (None, 1))
    model = sw.onnx.load(model_of("g (float[n, 1] x) => (float[n] y) { y = Squeeze(x) }"))
    assert session.compile(sw.replicate(model, 2)(x)).run({x: [[1], [2], [3]]}).value.tolist() == [1, 2, 3]


@pytest.mark.parametrize(
    ("kind", "empty"), [("ReduceMax", -np.inf), ("ReduceMin", np.inf), ("ReduceLogSumExp", -np.inf)]
)
def test_an_axis_that_varies_may_be_empty(session, kind, empty):
    x = sw.Graph().input("x", (None,))
    model = sw.onnx.load(model_of(f"g (float[n] x) => (float[1] y) {{ y = {kind}(x) }}"))
    step = session.compile([y := model(x), sw.grad(y.sum(), x)])
    assert [it.tolist() for it in step.run({x: []}).value] == [[empty], []]
    assert [it.tolist() for it in step.run({x: [3]}).value] == [[3], [1]]


def test_dropout_differs_in_every_round_of_nested_loops(session):
    proto = model_of("""g (float[2, 64] x) => (float[3, 2, 64] y) <int64 count = {3}> {
        y = Loop<body = outer (int64 i, bool go) => (bool more, float[2, 64] z) {
            more = Identity(go)
            z = Scan<num_scan_inputs = 1, body = f (float[64] a) => (float[64] b) { b = own.Drop(a) }>(x)
        }>(count, "") }
        <domain: "own", opset_import: ["": 18]> Drop (a) => (b) {
            rate = Constant<value = float {0.5}>()  on = Constant<value = bool {1}>()
            b = Dropout(a, rate, on) }""")
    masks = session.compile(sw.onnx.load(proto, dropout_counter=sw.asarray(7))(sw.ones((2, 64)))).run().value
    assert len(np.unique(masks.reshape(6, 64), axis=0)) == 6


def test_the_weights_of_two_branches_may_have_one_name(session):
    proto = model_of("""g (bool c) => (float[1] y) { y = own.Choose(c) }
        <domain: "own", opset_import: ["": 18]> Choose (c) => (y) { y = If<
            then_branch = a () => (float[1] z) <float[1] w = {2}> { z = Identity(w) },
            else_branch = b () => (float[1] z) <float[1] w = {3}> { z = Neg(w) }>(c) }""")
    model = sw.onnx.load(proto, g := sw.Graph(), trainable=True)
    loss = model(g.input("c", (), "bool")).sum()
    step = session.compile(loss, sw.optim.SGD(1).minimize(loss))
    assert [step.run({"c": it}).value for it in (True, False, False)] == [2, -3, -4]
    assert model.weights(session) == {"w#1": [1], "w#2": [5]}


def test_a_padding_row_that_would_be_ignored_is_refused():
    proto = model_of("""g (int64[n] x) => (float[n] y) <float[2] table = {0, 0}>
        { scaled = Neg(table)  y = Gather(scaled, x) }""")
    with pytest.raises(sw.GraphError, match="no Gather picks"):
        sw.onnx.load(proto, padding_idx={"table": 0})


def test_a_float_that_a_subgraph_takes_for_a_length_stays_a_constant(session):
    proto = model_of("""g (float[1, 1, 2] x) => (float[1, 2] y) { y = Scan<num_scan_inputs = 1, body =
        f (float[1, 2] a) => (float[2] b) <float[1] n = {2}>
            { s = Cast<to = 7>(n)  b = Reshape(a, s) }>(x) }""")
    assert session.compile(sw.onnx.load(proto, sw.Graph())(sw.ones((1, 1, 2)))).run().value.shape == (1, 2)


def test_two_models_do_not_share_weights_by_their_names(session):
    one, two = (
        model_of(f"g (float[1] x) => (float[1] y) <float[1] w = {{{it}}}> {{ y = Add(x, w) }}")
        for it in (1, 2)
    )
    x = (g := sw.Graph()).constant([0.0])
    sw.onnx.load(one, g), sw.onnx.load(one, g)
    with pytest.raises(sw.GraphError, match="different prefixes"):
        sw.onnx.load(two, g)
    assert session.compile(sw.onnx.load(two, g, prefix="two.")(x)).run().value == [2]


def test_a_model_does_not_take_another_variable_for_its_weight():
    (g := sw.Graph()).variable("w", 1)
    with pytest.raises(sw.GraphError, match="different prefixes"):
        sw.onnx.load(model_of("g (float[1] x) => (float[1] y) <float[1] w = {1}> { y = Add(x, w) }"), g)


@pytest.mark.parametrize("kind", ["PARAMETER", "BUFFER"])
@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(
    ("mark", "expected"),
    [
        ("CONSTANT_TENSOR target='c'", 7),
        ("BUFFER target='c' persistent=False", 7),
        ("BUFFER target='c' persistent=True", 3),
    ],
)
@pytest.mark.filterwarnings("ignore:.*initializer")
def test_a_modules_constants_are_always_those_of_the_file(mark, expected, is_warm, kind):
    def run(session, value, init=None):
        weights = f"<float[1] w = {{{value}}}, float[1] c = {{{value + 1}}}>"
        proto = model_of(f"g (float[1] x) => (float[1] y) {weights} {{ y = Sum(x, w, c) }}")
        proto.graph.metadata_props.add(key=SIGNATURE, value=f"p_w: {kind} target='w'\nc_c: {mark}\n")
        return session.compile(sw.onnx.load(proto, sw.Graph(init=init))([0.0])).run().value

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        run(monday, 1), monday.save()
        assert (run(tuesday, 5, sw.init.warm("monday")) if is_warm else run(monday, 5)) == expected


@pytest.mark.parametrize("shared", ["0, 0", "3, 4"])
def test_a_namesake_that_starts_alike_is_shared_unless_that_may_be_by_chance(shared):
    def load(own):
        weights = f"<float[2] {own} = {{1, 2}}, float[2] both = {{{shared}}}>"
        text = f"g (float[2] x) => (float[2] y) {weights} {{ y = Sum(x, {own}, both) }}"
        return sw.onnx.load(model_of(text), g, trainable=True).variables["both"]

    g = sw.Graph()
    first = load("user")
    if shared == "3, 4":
        assert load("item") is first
    else:
        with pytest.raises(sw.GraphError, match="different prefixes"):
            load("item")
