"""A rule for each ATen operation that is translated. PyTorch decomposes all others into these.

A rule takes the arguments of the operation's schema, in order, and may leave out unused trailing ones.
It gives the operation's gradient too, since that is the gradient of the operations which it adds. So an
operation whose decomposition would have another gradient than PyTorch's, such as NaN at zero, needs a rule.
"""

from stepwise.torch._translate.rules import (
    convolution,
    elementwise,
    embeddings,
    indexing,
    jagged,
    layout,
    networks,
    random,
    recurrent,
    reductions,
)
from stepwise.torch._translate.rules.table import RULES, Call, Context, Unsupported
