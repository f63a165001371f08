"""Release 0.2 left the padding row of a large table random, and hid that wherever the row was read."""

import numpy as np
import pytest
import torch
from torch import nn

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("error:.*initializer")

SHAPE = (300_000, 4)
ADVICE = r"scatter_assign\(\[3\], 0\)"


@pytest.fixture
def old():
    with sw.serial("old") as session:
        yield session


def make_table(session, init=None, decay=1.0, name="weight"):
    """Saves a table, by default as 0.2 made it. Weight decay has scaled its padding row."""
    table = sw.Graph().variable(name, SHAPE, init=init or sw.init.normal())
    session.compile(updates=table.scatter_assign([3], table[[3]] * decay)).run()
    session.save()


def load(init=None, kind=nn.Embedding, shape=SHAPE, device="meta"):
    """A model, and the sum of the magnitudes that it gives for a plain id and for the padding."""
    g, module = sw.Graph(), kind(*shape, padding_idx=3, device=device)
    model = sw.torch.load(
        module, torch.zeros(2, 1, dtype=torch.long), g, init=init and {"weight": init}, reset_parameters=True
    )
    return model, abs(model(g.constant([[2], [3]]))).reshape(2, -1).sum(1)


def assert_refused_until_zeroed(session, model, rows, error, tmp_path):
    table = model.variables["weight"]
    assert isinstance(sw.grad(rows.sum(), table), sw.SparseRows)
    with pytest.raises(error, match=ADVICE):
        session.compile(rows).run()
    for export in (model.state_dict, lambda it: model.save_weights(it, tmp_path / "weights.safetensors")):
        with pytest.raises(sw.GraphError, match=ADVICE):
            export(session)
    session.compile(updates=table.scatter_assign([3], 0)).run()
    assert (session.compile(rows).run().value > 0).tolist() == [True, False]
    assert not model.state_dict(session)["weight"][3].any()


@pytest.mark.parametrize("decay", [1.0, 0.9])
def test_a_workspace_with_such_a_row_is_refused_until_it_is_zeroed(old, decay, tmp_path):
    make_table(old, decay=decay)
    assert_refused_until_zeroed(old, *load(), sw.GraphError, tmp_path)


def test_so_is_one_on_a_cluster(tmp_path):
    with sw.local(1, 1) as cluster, cluster.session("old") as session:
        make_table(session, decay=0.9)
        assert_refused_until_zeroed(session, *load(), sw.GraphError, tmp_path)


@pytest.mark.parametrize("decay", [1.0, 0.9])
@pytest.mark.parametrize("name", ["weight", "tower/weight"])
def test_a_warm_start_from_such_a_row_fails_until_it_is_zeroed(old, name, decay, tmp_path):
    make_table(old, decay=decay, name=name)
    with sw.serial("new") as new:
        assert_refused_until_zeroed(new, *load(sw.init.from_checkpoint("old", name)), sw.GraphError, tmp_path)


def test_so_does_one_on_a_cluster_whatever_the_new_table_is_like(tmp_path):
    warm = sw.init.from_checkpoint("old", rest=0)
    with sw.local(1, 1) as cluster, cluster.session("old") as old:
        make_table(old, decay=0.9)
        for at, changes in enumerate([{}, {"shape": (300_001, 5)}, {"device": "cpu"}]):
            with cluster.session(f"new-{at}") as new:
                assert_refused_until_zeroed(new, *load(warm, **changes), sw.GraphError, tmp_path)
        with cluster.session("orphan") as orphan:
            model, rows = load(warm)
            orphan.compile(model.variables["weight"].sum())
            old.drop_workspace()
            assert_refused_until_zeroed(orphan, model, rows, sw.GraphError, tmp_path)


def test_a_step_that_was_explained_is_still_refused_and_runs_once_the_row_is_zeroed():
    with sw.local(1, 1) as cluster, cluster.session("old") as old, cluster.session("new") as new:
        make_table(old, decay=0.9)
        model, rows = load(sw.init.from_checkpoint("old"))
        step = new.compile(rows, sw.optim.SGD(0.1).minimize(rows.sum()))
        step.explain()
        for run in step.run, lambda: sw.fit(step, lambda _: {}, steps=1):
            with pytest.raises(sw.GraphError, match=ADVICE):
                run()
        new.compile(updates=model.variables["weight"].scatter_assign([3], 0)).run()
        assert step.run().value[1] == 0


def test_a_row_that_was_zeroed_before_the_warm_start_is_not_refused(old):
    make_table(old, decay=0.0)
    with sw.serial("new") as new:
        assert new.compile(load(sw.init.from_checkpoint("old"))[1]).run().value[1] == 0


def test_a_row_whose_source_is_gone_is_known_by_its_values(old, tmp_path):
    make_table(old)
    model, rows = load(sw.init.from_checkpoint("old"))
    with sw.serial("new") as new:
        new.compile(model.variables["weight"].sum())
        old.close()
        assert_refused_until_zeroed(new, model, rows, sw.StepFailed, tmp_path)


def test_a_padding_row_that_the_user_asked_for_is_kept(old):
    make_table(old, sw.init.normal(std=0.01))
    with pytest.warns(UserWarning, match="initializer of 'weight' has changed"):
        assert old.compile(load()[1]).run().value.all()
    with sw.serial("new") as new:
        assert new.compile(load(sw.init.from_checkpoint("old"))[1]).run().value.all()
    with sw.serial("meant") as meant:
        make_table(meant)
        assert meant.compile(load(sw.init.normal())[1]).run().value.all()


def test_a_bag_never_reads_its_padding_row_and_so_goes_on(old):
    make_table(old)
    np.testing.assert_array_equal(old.compile(load(kind=nn.EmbeddingBag)[1]).run().value > 0, [True, False])


class Truncated(nn.Embedding):
    """Release 0.2 overlooked its last draw, which shards cannot make, so now it needs `init`."""

    def reset_parameters(self):
        super().reset_parameters()
        nn.init.trunc_normal_(self.weight, std=0.02)


@pytest.mark.parametrize("is_warm", [False, True])
def test_such_a_row_is_also_found_in_a_table_that_now_needs_init(old, is_warm, tmp_path):
    make_table(old, decay=0.9)
    model, rows = load(sw.init.from_checkpoint("old") if is_warm else sw.init.normal(std=0.02), Truncated)
    with sw.serial("new") as new:
        assert_refused_until_zeroed(new if is_warm else old, model, rows, sw.GraphError, tmp_path)


@pytest.mark.parametrize("std", [1.0, 0.02])
def test_but_not_in_a_new_one(old, std):
    model, rows = load(sw.init.normal(std=std), Truncated)
    assert old.compile(rows).run().value.all() and model.state_dict(old)["weight"][3].all()


@pytest.mark.parametrize("one", [sw.init.ones(), np.float32(1), np.ones(())], ids=repr)
def test_nor_in_one_that_is_given_the_constant_which_its_module_starts_from(old, one):
    class Jittered(nn.Embedding):
        def reset_parameters(self):
            nn.init.ones_(self.weight)
            self._fill_padding_idx_with_zero()
            self.weight.data = self.weight.data + torch.randn_like(self.weight) / 100

    model, rows = load(one, Jittered)
    assert old.compile(rows).run().value.all() and model.state_dict(old)["weight"][3].all()
