"""Open bugs by which a right module cannot be loaded or served."""

import torch
from known_issues import expect_fixed, known_issue
from torch import nn

import stepwise as sw


class Padded(nn.Embedding):
    def forward(self, ids):
        return super().forward(ids) + self.weight.new_zeros(3)


class Penalized(nn.Embedding):
    def forward(self, ids):
        return super().forward(ids + 100_000).sum() + self.weight.square().sum()


@known_issue("torch_served_table_by_key_fails_in_ordinary_modules")
def test_a_served_table_gives_its_type_to_new_tensors():
    model = sw.torch.load(Padded(64, 3), torch.arange(2), sw.Graph(), keyed={"weight": sw.Keyed()})
    server = sw.torch.load_weights(Padded(64, 3), model.state_dict(sw.serial()))
    try:
        assert not server(torch.arange(2)).any()
    except TypeError as error:
        expect_fixed(False, str(error))


@known_issue("torch_miniature_refuses_right_modules")
def test_a_large_table_with_offsets_may_be_used_whole():
    module = Penalized(5_000_000, 32, device="meta")
    try:
        sw.torch.load(module, torch.arange(4), sw.Graph(), init={"weight": sw.init.normal()})
    except sw.torch.UnsupportedModel as error:
        expect_fixed(False, str(error))
