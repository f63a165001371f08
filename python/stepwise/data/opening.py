"""`sw.data.parquet` and `delta`: their arguments, and what is refused before any step."""

from __future__ import annotations

import dataclasses
import numbers
import os
from collections.abc import Iterable, Mapping
from typing import Any, Literal, cast

from stepwise._graph.arguments import as_int, as_seed
from stepwise._graph.graph import Graph
from stepwise._graph.origin import graph_error
from stepwise.data import listing, passes, survey
from stepwise.data.columns import Column, column
from stepwise.data.dataset import Dataset, Options, Order
from stepwise.data.delta_table import DeltaTable
from stepwise.data.followed import Followed, Following
from stepwise.data.listing import BadFiles


@dataclasses.dataclass(frozen=True)
class _InDelta:
    """A location that stands for the files of a table."""

    root: str | os.PathLike[str]
    version: int | None


def delta(
    graph: Graph,
    name: str,
    location: str | os.PathLike[str],
    columns: Mapping[str, Column | Any],
    batch_size: int,
    *,
    version: int | None = None,
    **options: Any,
) -> Dataset:
    """The examples in a Delta Lake table. It needs the `deltalake` package, and takes `parquet`'s arguments.

    With `follow=True` it trains on the table's present rows, and then on those that each commit appends.
    Compactions are passed over. A commit that changes rows is refused, and so is one that only deletes some,
    unless `files_expire=True`. For `only_new`, pass `follow=True, idle_seconds=0`.

    Args:
        graph: The graph whose steps will read it.
        name: Its variables' names begin with `NAME/`.
        location: The table's folder, or its `s3://bucket/prefix`.
        columns: As for `parquet`.
        batch_size: As for `parquet`.
        version: By default the latest is read. Name one if the program may be run again while others write.
        **options: As for `parquet`.
    """
    operation = f"dataset {name!r}"
    if options.get("only_new") and not options.get("follow"):
        raise graph_error(operation, "for a table's new rows, pass follow=True, idle_seconds=0")
    if version is not None and options.get("follow"):
        raise graph_error(operation, "follow begins at the latest version, so it takes none")
    version = None if version is None else as_int(version, operation, "the version", range(2**63))
    return parquet(graph, name, cast("Any", _InDelta(location, version)), columns, batch_size, **options)


def parquet(
    graph: Graph,
    name: str,
    location: str | os.PathLike[str] | Iterable[str | os.PathLike[str]],
    columns: Mapping[str, Column | Any],
    batch_size: int,
    *,
    seed: int | None = None,
    epochs: int | None = 1,
    drop_remainder: bool = False,
    window: int = 32_768,
    order: Literal["time"] | None = None,
    balance: str | None = None,
    only_new: bool = False,
    follow: bool = False,
    idle_seconds: float | None = None,
    files_expire: bool = False,
    compare_times: bool = True,
    compare_data: bool = True,
    plain_files: bool = False,
) -> Dataset:
    """The examples in some Parquet files. Only their footers are read here; the tasks read the rest.

    Args:
        graph: The graph whose steps will read it.
        name: Its variables' names begin with `NAME/`.
        location: A file, a folder, an `s3://bucket/prefix`, a pattern such as `logs/day=1[0-6]`, or a list
            of those. This process and every compute task must be able to read it, under one of the
            cluster's read roots. The files that are there now are the dataset.
        columns: For each column to read, a dtype or a `column`, `hashed`, `key`, `time`, `partition`,
            `vector`, `padded` or `bag`.
        batch_size: The examples in a step, over all its replicas. If the rows may not fill a whole number of
            batches, some batches are a little smaller, and the length of their first axis is None.
        seed: Shuffles each epoch differently. With None, each replica reads its stretch in order.
        epochs: How many times to go through it, or None for ever. A step past the end fails.
        drop_remainder: Gives every batch the full size, by leaving out under one batch's worth an epoch.
        window: How many consecutive rows a replica shuffles together, and at least its share of a batch.
            It holds two or three such windows.
        order: With `"time"` the replicas go through the files together, in order of name, with `day=9`
            before `day=10`. A seed then shuffles only inside each window.
        balance: The name of a `bag` column. Each batch is then dealt among the replicas by that column's
            lengths, as `sw.replicate` does with `balance`. The batches stay the same; shares differ in size.
        only_new: Reads only the files that the workspace has not finished under this `name`.
        follow: Has `sw.fit` take files in as they land in one folder or pattern, and train on each once. The
            dataset is then a `Followed`, and no footer is read here.
        idle_seconds: With `follow`, a loop ends once it has read all, and no file has landed for this long.
        files_expire: Says that old files are deleted or left out, and never merged into others. Otherwise,
            when a known file has gone, new ones are searched for its rows; and `only_new` refuses them.
        compare_times: Whether a step fails on a file whose time of modification has changed. Turn it off if
            each machine has its own copy. Sizes and footers are always compared.
        compare_data: A large file that has an earlier one's footer and another time or ETag may hold other
            data, so it is refused until you call `resume` or `restart`. With False it is taken for a copy.
        plain_files: Says that the files are in no table with a log, where their names suggest one or their
            bucket hides the place where the log would be.
    """
    operation = f"dataset {name!r}"
    if not isinstance(columns, Mapping) or not columns or not all(isinstance(key, str) for key in columns):
        raise graph_error(operation, "columns must be a dict from each column's name to its dtype")
    if order not in (None, "time"):
        raise graph_error(operation, f"order is 'time' or None, not {order!r}")
    if only_new and epochs is None:
        raise graph_error(operation, "only_new needs a number of epochs, or no file would ever be finished")
    sequence = Order(
        as_int(batch_size, operation, "batch_size", range(1, 2**32)),
        bool(drop_remainder),
        as_int(window, operation, "the window", range(1, 2**32)),
        None if seed is None else as_seed(seed, operation),
        order == "time",
    )
    epochs = None if epochs is None else as_int(epochs, operation, "epochs", range(1, 2**32))
    if follow and (epochs != 1 or drop_remainder):
        raise graph_error(
            operation, "follow trains on each row once, so it takes no epochs or drop_remainder"
        )
    if idle_seconds is not None and not (
        follow and isinstance(idle_seconds, numbers.Real) and idle_seconds >= 0
    ):
        raise graph_error(
            operation, f"idle_seconds needs follow=True and 0 or more seconds, not {idle_seconds!r}"
        )
    flags = bool(only_new or follow), bool(compare_times), bool(compare_data), bool(files_expire)
    options = Options(None if follow else epochs, *flags, balance, bool(follow))
    wanted = {key: kind if isinstance(kind, Column) else column(kind) for key, kind in columns.items()}
    bags = [key for key, kind in wanted.items() if kind.length == "any"]
    if balance is not None and not (isinstance(balance, str) and balance in bags):
        raise graph_error(
            operation, f"balance names one of its `sw.data.bag` columns, {bags}, not {balance!r}"
        )
    following = None
    try:
        table = DeltaTable(location.root, wanted) if isinstance(location, _InDelta) else None
        if follow:
            place = listing.place_of(location) if table is None else table.place
            if table is not None:
                table.head()
            following = Following(place, place.pattern, idle_seconds, bool(plain_files), table)
            found = survey.settle(place, {}, wanted)
        elif table is not None and isinstance(location, _InDelta):
            found = survey.take(table.listing(location.version), wanted, sequence.is_by_time)
        else:
            found = survey.take(listing.find(location, bool(plain_files)), wanted, sequence.is_by_time)
        for other in (data for data in graph._datasets if data.name != name):
            survey.compare(found, other._survey, other.name)
    except (OSError, BadFiles) as error:
        raise graph_error(operation, str(error)) from None
    if only_new and len(found.files) > passes.MOST_CHOSEN_FILES:
        limit = passes.MOST_CHOSEN_FILES
        raise graph_error(operation, f"only_new takes at most {limit:,} files; name only the latest days")
    settings = wanted, sequence, options
    for same in (data for data in graph._datasets if data.name == name):
        # A notebook's cell may be run twice.
        is_alike = same._survey[:3] == found[:3] and (same.columns, same._order, same._options) == settings
        if is_alike and (not isinstance(same, Followed) or same._following == following):
            return same
    if following is not None:
        return Followed(graph, name, found, *settings, following)
    return Dataset(graph, name, found, wanted, sequence, options)
