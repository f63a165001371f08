"""Operations on lists that lie end to end, most of them FBGEMM's, which TorchRec calls."""

from __future__ import annotations

import stepwise as sw
from stepwise.torch._translate.rules.layout import pad
from stepwise.torch._translate.rules.table import Length, Tensor, Unsupported, as_tensor, fixed, rule


@rule("stepwise::offsets")
def offsets_of_an_input(lengths: Tensor) -> Tensor:
    return pad(sw.cumsum(lengths.astype("int64"), 0), [1, 0], 0.0)


@rule("fbgemm::asynchronous_complete_cumsum")
def offsets_of(lengths: Tensor) -> Tensor:
    return sw.pad(sw.cumsum(lengths, -1), [(0, 0)] * (lengths.ndim - 1) + [(1, 0)])


@rule("fbgemm::asynchronous_exclusive_cumsum")
def starts_of(lengths: Tensor) -> Tensor:
    return sw.cumsum(lengths, -1) - lengths


@rule("fbgemm::offsets_range")
def places_in_lists(starts: Tensor, total: Length) -> Tensor:
    starts = starts.astype("int64")
    return sw.arange(total) - sw.repeat(starts, sw.concatenate([starts[1:], sw.asarray([total])]) - starts)


@rule("fbgemm::jagged_to_padded_dense_forward")
def padded(values: Tensor, offsets: list[Tensor], lengths: list[Length], fill: float) -> Tensor:
    if len(offsets) != 1:
        raise Unsupported("has no translation for lists of lists")
    places = offsets[0][:-1, None] + sw.arange(lengths[0])
    filler = sw.broadcast_to(as_tensor(fill, values.dtype), [1, *sw.shape(values)[1:]])
    return sw.concatenate([values, filler])[sw.where(places < offsets[0][1:, None], places, -1)]


@rule("fbgemm::permute_2D_sparse_data")
def permuted(order: Tensor, lengths: Tensor, values: Tensor, weights: Tensor | None) -> list[Tensor | None]:
    """Reorders features, each of which has a row of `lengths` and a run of `values`."""
    counts = lengths.sum(1)
    shifts = starts_of(counts)[order] - starts_of(counts[order])
    places = sw.arange(counts[order].sum()) + sw.repeat(shifts, counts[order])
    return [lengths[order], values[places], None if weights is None else weights[places]]


@rule("transformers::grouped_mm_fallback")
def grouped_product(rows: Tensor, matrices: Tensor, ends: Tensor) -> Tensor:
    """Multiplies each run of rows by a matrix of its own, as a mixture of experts does."""
    bounds: list[int | Tensor] = [
        0,
        *(ends[at] for at in range(fixed(matrices.shape[0], "the number of matrices"))),
    ]
    products = [
        rows[bounds[at] : bounds[at + 1]] @ matrices[at : at + 1].squeeze(0) for at in range(len(matrices))
    ]
    rest = sw.zeros([sw.size(rows, 0) - bounds[-1], sw.size(matrices, 2)], rows.dtype)
    return sw.concatenate([*products, rest])
