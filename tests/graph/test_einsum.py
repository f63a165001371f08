"""`sw.einsum` against NumPy's."""

import pytest
from oracle import check, check_gradient, sample

import stepwise as sw


@pytest.mark.parametrize(
    ("equation", "shapes"),
    [
        ("ij,jk", [(2, 3), (3, 4)]),
        ("ba", [(2, 3)]),
        ("i,i", [(3,), (3,)]),
        ("i,j->ji", [(2,), (3,)]),
        (",i->i", [(), (3,)]),
        ("ii", [(3, 3)]),
        ("...iji->j...i", [(2, 3, 4, 3)]),
        ("iii->i", [(2, 2, 2)]),
        ("bqhd,bkhd->bhqk", [(2, 3, 2, 4), (2, 5, 2, 4)]),
        ("...ij,...jk->...ik", [(2, 1, 2, 3), (4, 3, 2)]),
        ("abc,cd,de->ea", [(2, 3, 2), (2, 4), (4, 3)]),
        ("ij,ij,ij->j", [(2, 3)] * 3),
    ],
)
def test_values_and_gradients(equation, shapes):
    arrays = [sample(shape, seed=seed) for seed, shape in enumerate(shapes)]
    check(lambda m, *operands: m.einsum(equation, *operands), *arrays)
    check_gradient(lambda *operands: sw.einsum(equation, *operands), *arrays)


@pytest.mark.parametrize("equation", ["ij,jk", "i", "ij->k", "ij->ii", "i1", "ii", "...->"])
def test_bad_equations(equation):
    with pytest.raises(sw.GraphError, match="einsum"):
        sw.einsum(equation, sample((2, 3)))
