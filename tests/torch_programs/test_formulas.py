"""Parts of `sw.torch.load` that need no PyTorch."""

import pytest

import stepwise as sw
from stepwise.torch._formulas import carriers_of_integers, formulas
from stepwise.torch._program import Node, Program, Ref, Type
from stepwise.torch._translate.calls import unrounded


def difference(inputs, order):
    nodes = [Node(f"-{it}", "aten.neg.default", [Ref(it)], None, "") for it in order]
    nodes.append(Node("y", "aten.sub.Tensor", [Ref("-a"), Ref("-b"), 1], None, ""))
    return formulas(Program(dict.fromkeys(inputs, Type("float32", ())), [], {}, {}, nodes, [Ref("y")], {}))


def test_the_order_of_nodes_does_not_matter_and_that_of_operands_does():
    assert difference("ab", "ab") == difference("ab", "ba") != difference("ba", "ab")


def test_ids_in_floats_are_found_and_must_be_exact():
    floats, integers = Type("float32", ()), Type("int64", ())
    nodes = [Node("log", "aten.log.default", [Ref("time")], floats, "")]
    nodes += [Node(f"{it}.long", "aten._to_copy.default", [Ref(it)], integers, "") for it in ("log", "id")]
    assert carriers_of_integers(Program({"time": floats, "id": floats}, [], {}, {}, nodes, [], {})) == {1}
    x = sw.Graph().input("x", (), "int64")
    step = sw.serial().compile(unrounded(x, x.astype("float32")))
    step.run({x: 2**24})
    with pytest.raises(sw.StepFailed, match="rounded in float32"):
        step.run({x: 2**24 + 1})
