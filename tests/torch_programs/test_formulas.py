"""Parts of `sw.torch.load` that need no PyTorch."""

from stepwise.torch._formulas import formulas
from stepwise.torch._program import Node, Program, Ref, Type


def difference(inputs, order):
    nodes = [Node(f"-{it}", "aten.neg.default", [Ref(it)], None, "") for it in order]
    nodes.append(Node("y", "aten.sub.Tensor", [Ref("-a"), Ref("-b"), 1], None, ""))
    return formulas(Program(dict.fromkeys(inputs, Type("float32", ())), [], {}, {}, nodes, [Ref("y")], {}))


def test_the_order_of_nodes_does_not_matter_and_that_of_operands_does():
    assert difference("ab", "ab") == difference("ab", "ba") != difference("ba", "ab")
