"""Ordinary uses of a table do not keep a module from being loaded or served."""

import torch
from torch import nn

import stepwise as sw


class Padded(nn.Embedding):
    def forward(self, ids):
        return super().forward(ids) + self.weight.new_zeros(3)


class Penalized(nn.Embedding):
    def forward(self, ids):
        return super().forward(ids + 100_000).sum() + self.weight.square().sum()


def test_a_served_table_gives_its_type_to_new_tensors():
    model = sw.torch.load(Padded(64, 3), torch.arange(2), sw.Graph(), keyed={"weight": sw.Keyed()})
    server = sw.torch.load_weights(Padded(64, 3), model.state_dict(sw.serial()))
    assert not server(torch.arange(2)).any()


def test_a_large_table_with_offsets_may_be_used_whole():
    module = Penalized(5_000_000, 32, device="meta")
    sw.torch.load(module, torch.arange(4), sw.Graph(), init={"weight": sw.init.normal()})
