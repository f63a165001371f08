"""An initial array that is too large for a step to carry is still warned of, if it is not used."""

import numpy as np
import pytest

import stepwise as sw


@pytest.mark.filterwarnings("error")
def test_a_large_array_for_a_variable_that_began_at_random_is_warned_of():
    array = np.ones((80_000, 64), "float32")
    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        for name, first in [("array", array), ("random", sw.init.normal(seed=1))] * 2:
            session.compile(sw.Graph().variable(name, array.shape, init=first)[[0]])
            session.write(name, np.zeros((1, 64)), [0])
        with pytest.warns(UserWarning, match="initializer of 'random' has changed"):
            session.compile(sw.Graph().variable("random", array.shape, init=array)[[0]])
