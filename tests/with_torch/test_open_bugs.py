"""The bugs of imported models that are still open, and that take PyTorch to show."""

import contextlib

import pytest
import torch
import torchrec
from idioms import Function
from known_issues import expect_fixed, known_issue
from test_script_parts import X, reading_a_list
from torch import nn

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore")


def runs_on(rows, function):
    model = sw.torch.load(Function(function), X, g := sw.Graph())
    step = sw.serial().compile(model(g.input("x", (None, 4))))
    step.run({"x": X})
    with contextlib.suppress(sw.StepFailed):
        return step.run({"x": X[:rows]})


@known_issue("onnx_frozen_weight_trains_once_trainable_is_given")
def test_a_frozen_weight_of_an_onnx_file_is_not_trained():
    module = nn.Linear(4, 4).eval()
    module.weight.requires_grad_(False)
    model = sw.onnx.load(
        torch.onnx.export(module, (X,), optimize=False).model_proto, sw.Graph(), trainable=True
    )
    expect_fixed(not model.variables["weight"].trainable, "it is trainable")


@known_issue("torch_table_that_looks_untrained_loses_its_values")
def test_trainable_vectors_that_look_random_are_not_dropped_from_a_table_by_key():
    vectors = torch.randn(1000, 8, generator=torch.Generator().manual_seed(0))
    module, g = nn.Sequential(nn.Embedding.from_pretrained(vectors, freeze=False)), sw.Graph()
    model = sw.torch.load(module, torch.arange(2), g, keyed={"0.weight": sw.Keyed()})
    with contextlib.suppress(sw.GraphError):
        rows = sw.serial().compile(model(torch.arange(1000))).run().value
        expect_fixed((rows == vectors.numpy()).all(), "the table began without them")


@known_issue("torch_table_that_looks_untrained_loses_its_values")
def test_a_write_to_a_torchrec_table_on_the_meta_device_is_not_lost():
    config = torchrec.EmbeddingBagConfig(1000, 4, "t", feature_names=["a"])
    module = torchrec.EmbeddingBagCollection([config], device=torch.device("meta"))
    eval("module.embedding_bags['t'].weight.data.fill_(7)")
    ids = torchrec.KeyedJaggedTensor(["a"], torch.arange(4), lengths=torch.tensor([2, 2]))
    with contextlib.suppress(sw.torch.UnsupportedModel):
        (table,) = sw.torch.load(module, (ids,), sw.Graph()).parameters()
        expect_fixed((sw.serial().read(table) == 7).all(), "it began as its configuration says")


@known_issue("torch_three_limits_of_tracing")
def test_a_script_part_that_reads_a_list_loads():
    with contextlib.suppress(sw.torch.UnsupportedModel):
        sw.torch.load(nn.Sequential(reading_a_list()), X, sw.Graph())
        return
    expect_fixed(False, "it was refused")


@known_issue("torch_three_limits_of_tracing")
def test_a_loop_over_rows_takes_any_number():
    expect_fixed(runs_on(2, lambda x: sum(row for row in x)), "the step failed")


@known_issue("torch_three_limits_of_tracing")
def test_a_load_from_the_meta_device_leaves_the_generator_alone():
    module, before = nn.Linear(4, 4, device="meta"), torch.get_rng_state()
    sw.torch.load(module, X, sw.Graph(), reset_parameters=True)
    expect_fixed(torch.get_rng_state().equal(before), "the generator has advanced")
