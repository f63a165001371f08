"""What the notes of PyTorch's own exporter show about a file's gradients."""

import pytest
import torch
from test_idioms import Around

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore")


def minimize(middle, **options):
    exported = torch.onnx.export(Around(middle).eval(), (torch.ones(5, 4),), dynamo=True, optimize=False)
    model = sw.onnx.load(exported.model_proto, trainable=True, **options)
    sw.optim.SGD(1).minimize(model(sw.Graph().input("x", (5, 4))).sum())


def test_a_block_that_may_have_had_no_gradients_is_trained_only_on_the_users_word():
    def scaled(_, h):
        with torch.no_grad():
            scale = h.square()
        return h * scale

    def in_full_precision(_, h):
        with torch.autocast("cpu", enabled=False):
            return h.square()

    with pytest.raises(sw.GraphError, match=r"no_grad.*without_detach=True"):
        minimize(scaled)
    minimize(in_full_precision, without_detach=True)


def test_such_a_block_does_no_harm_if_it_uses_no_parameter():
    def shifted(self, h):
        with torch.no_grad():
            shift = self.state.cos()
        return h + shift

    minimize(shifted)
