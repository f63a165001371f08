"""What a loaded module's variables stand for. Plain objects are its tensors, so this needs no PyTorch."""

from types import SimpleNamespace

import pytest

import stepwise as sw
from stepwise.torch._namesakes import claim, refuse_taken


def load(g, tensor, name="w"):
    """The variable, and the result of one call."""
    refuse_taken(g, {name: tensor})
    variable = g.variable(name, ())
    variable._original = tensor
    claim(g, {variable: tensor})
    return variable, variable + 1


def test_two_modules_do_not_share_a_variable_by_its_name():
    g, tensor = sw.Graph(), SimpleNamespace(requires_grad=True)
    load(g, tensor), load(g, tensor)
    with pytest.raises(sw.GraphError, match="different prefixes"):
        load(g, SimpleNamespace(requires_grad=True))


def test_a_variable_is_frozen_with_its_parameter_unless_that_is_for_another_load():
    g, tensor = sw.Graph(), SimpleNamespace(requires_grad=True)
    student = load(g, tensor)[0]
    tensor.requires_grad = False
    assert not student.trainable
    assert not load(g, tensor, "teacher")[0].trainable and student.trainable


def test_a_frozen_parameter_is_left_alone_though_it_is_listed():
    g = sw.Graph()
    frozen, thawed = (load(g, SimpleNamespace(requires_grad=it), str(it))[0] for it in (False, True))
    with sw.serial() as session:
        session.compile(
            updates=sw.optim.SGD(1).minimize(100 * frozen + thawed, [frozen, thawed], clip_norm=1)
        ).run()
        assert [session.read(it) for it in (frozen, thawed)] == [0, -1]


def test_a_parameter_that_two_modules_share_is_not_trained_apart():
    g, shared = sw.Graph(), SimpleNamespace(requires_grad=True)
    one, two, other = (g.variable(name, ()) for name in ("one", "two", "other"))
    for tensors in {one: shared}, {two: shared, other: object()}:
        claim(g, tensors)
    sw.optim.SGD(1).minimize(one + other)
    with pytest.raises(sw.GraphError, match="trained apart"):
        sw.optim.SGD(1).minimize(two + other)


def test_a_call_during_which_a_parameter_was_frozen_does_not_train_it():
    variable, result = load(sw.Graph(), tensor := SimpleNamespace(requires_grad=False))
    variable._note_use(result._node, result._node + 1)
    tensor.requires_grad = True
    sw.optim.SGD(1).minimize(variable * 2)
    with pytest.raises(sw.GraphError, match="thawed"):
        sw.optim.SGD(1).minimize(result)


def test_a_module_does_not_take_another_variable_for_its_weight():
    (g := sw.Graph()).variable("w", ())
    with pytest.raises(sw.GraphError, match="would take the place"):
        load(g, SimpleNamespace(requires_grad=True))


def test_a_tied_weight_is_not_started_afresh_under_another_name():
    def read(name, other, init=0):
        (g := sw.Graph())._other_names[name] = [other]
        return session.read(g.variable(name, (), init=init))

    with sw.serial() as session:
        read("a", "b", 7), session.save()
        with pytest.raises(sw.GraphError, match=r"it is tied to 'a'.*and then drop 'a'"):
            read("b", "a")
        assert read("b", "a", sw.init.from_checkpoint(session.workspace, "a")) == read("b", "a") == 7


@pytest.mark.parametrize("old", ["b", "b/keys"])
def test_nor_trained_beside_an_old_variable_of_that_name(old):
    (g := sw.Graph())._other_names["a"] = ["b"]
    with sw.serial() as session:
        session.read(weight := g.variable("a", ())), session.read(sw.Graph().variable(old, ()))
        step = session.compile(updates=sw.optim.SGD().minimize(weight * 2))
        with pytest.raises(sw.GraphError, match=f"drop.'{old}'"):
            step.run()
        session.drop(old), step.run()
