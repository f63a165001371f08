"""How each ONNX operation is written with Stepwise's own. Importing a module registers its rules."""

from stepwise.onnx._rules import control, elementwise, indexing, layout, networks, recurrent, reductions
from stepwise.onnx._rules.table import RULES, Rule
