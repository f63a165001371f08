"""Layers that a module has, and that its training does not use."""

import pyarrow as pa
import pyarrow.parquet as pq
import torch

import stepwise as sw


class Ranker(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.top, self.spare = torch.nn.Linear(1, 1), torch.nn.Linear(1, 1)

    def forward(self, x):
        return self.top(x[:, None])[:, 0]


def test_a_spare_layer_leaves_a_warm_starts_record_whole(tmp_path):
    def night(session, day, init):
        pq.write_table(pa.table({"x": [day + it / 100 for it in range(30)]}), tmp_path / f"{day}.parquet")
        model = sw.torch.load(Ranker(), torch.ones(4), g := sw.Graph(), init=init)
        data = sw.data.parquet(g, "train", tmp_path, {"x": "float32"}, 10, only_new=True)
        update = sw.optim.SGD(0.1).minimize(model(data.batch()["x"]).mean())
        return sw.fit(session.compile(updates=update), data).steps

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        assert night(monday, 0, None) == night(tuesday, 1, sw.init.warm("monday")) == 3
