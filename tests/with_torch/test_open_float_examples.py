"""An open bug of integer arguments where a module's example has floats."""

import torch
from known_issues import expect_fixed, known_issue

import stepwise as sw


class Ranker(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.items = torch.nn.Embedding(64, 2)

    def forward(self, x):
        return self.items(x.long())


@known_issue("torch_ids_are_rounded_by_a_float_example")
def test_keys_keep_their_bits_beside_an_example_of_floats():
    g = sw.Graph()
    model = sw.torch.load(Ranker(), torch.tensor([1.0, 2.0, 3.0]), g, keyed={"items.weight": sw.Keyed()})
    with sw.serial() as session:
        try:
            loss = model(g.input("keys", (None,), "int64")).sum()
            session.compile(updates=sw.optim.SGD().minimize(loss)).run({"keys": [2**40 + 1, 2**40 + 2]})
        except (sw.GraphError, sw.StepFailed) as error:
            assert "float32" in str(error)
        else:
            rows = model.keyed["items.weight"].counts(session).admitted
            expect_fixed(rows == 2, f"two keys have {rows} row")
