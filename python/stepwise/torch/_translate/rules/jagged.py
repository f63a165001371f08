"""Operations on lists that lie end to end, most of them FBGEMM's, which TorchRec calls."""

from __future__ import annotations

import itertools

import stepwise as sw
from stepwise.torch._translate.rules.layout import pad
from stepwise.torch._translate.rules.table import Length, Tensor, Unsupported, as_tensor, checked, fixed, rule


@rule("stepwise::offsets")
def offsets_of_an_input(lengths: Tensor, is_int32: bool) -> Tensor:
    return pad(sw.cumsum(lengths.astype("int64"), 0), [1, 0], 0.0).astype("int32" if is_int32 else "int64")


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


@rule("fbgemm::dense_to_jagged_forward")
def unpadded(dense: Tensor, offsets: list[Tensor], total: Length | None) -> Tensor:
    """The start of each row, end to end. Zeroes stand for whatever the rows are too short or too few for."""
    if len(offsets) != 1:
        raise Unsupported("has no translation for lists of lists")
    starts, (count, width, *rest) = offsets[0].astype("int64"), sw.shape(dense)
    total = starts[-1] if total is None else total
    lists = sw.repeat(sw.arange(count + 1), sw.concatenate([starts[1:], sw.asarray([total])]) - starts)
    places = sw.arange(total) - starts[lists]
    values = sw.concatenate([dense.reshape([count * width, *rest]), sw.zeros([1, *rest], dense.dtype)])
    return values[sw.where((lists < count) & (places < width), lists * width + places, -1)]


def _runs(starts: Tensor, lengths: Tensor) -> Tensor:
    """The places in some runs, end to end."""
    return sw.arange(lengths.sum()) + sw.repeat(starts - starts_of(lengths), lengths)


@rule("fbgemm::permute_pooled_embs")
def reordered(pooled: Tensor, bounds: Tensor, order: Tensor) -> Tensor:
    """Reorders features, each of which has a run of columns."""
    return pooled[:, _runs(bounds[order], bounds[order + 1] - bounds[order])]


@rule("fbgemm::permute_multi_embedding_function")
def regrouped(
    pooled: list[Tensor], moves: Tensor, widths: Tensor, _: Tensor, new_widths: list[Length], reverse: bool
) -> list[Tensor]:
    """A move is a run's input, output, first column in each, and length. They are in the outputs' order."""
    if reverse:
        raise Unsupported("has no translation in reverse")
    source, target, start, new_start, length = (moves.astype("int64")[:, at] for at in range(5))
    bounds = [0, *itertools.accumulate(fixed(new_widths, "the outputs' widths"))]
    is_in_order = sw.asarray(bounds)[target] + new_start == starts_of(length)
    columns = _runs(starts_of(widths.astype("int64"))[source] + start, length)
    columns = checked(is_in_order, "the regrouped features are not in the outputs' order", columns)
    joined = sw.concatenate(pooled, 1)
    return [joined[:, columns[begin:end]] for begin, end in itertools.pairwise(bounds)]


@rule("fbgemm::permute_2D_sparse_data")
def permuted(order: Tensor, lengths: Tensor, values: Tensor, weights: Tensor | None) -> list[Tensor | None]:
    """Reorders features, each of which has a row of `lengths` and a run of `values`."""
    counts = lengths.sum(1)
    places = _runs(starts_of(counts)[order], counts[order])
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
