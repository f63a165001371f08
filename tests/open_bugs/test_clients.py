"""Open bugs of Parquet decoding."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed

import stepwise as sw


@pytest.fixture
def session():
    with sw.serial() as session:
        yield session


def test_an_index_that_pandas_kept_as_a_range_is_read_or_refused(session, tmp_path):
    for day, items in enumerate([pd.Index([9, 20, 4], name="item"), pd.RangeIndex(5, 8, name="item")]):
        pd.DataFrame({"clicked": 1}, items).to_parquet(tmp_path / f"{day}.parquet")
    columns = {"item": sw.data.column("int64", default=0)}
    try:
        data = sw.data.parquet(sw.Graph(), "days", tmp_path, columns, batch_size=6)
        got = sorted(session.compile(data.batch()["item"]).run().value.tolist())
        expect_fixed(got == [4, 5, 6, 7, 9, 20], f"the items are {got}")
    except (sw.GraphError, sw.StepFailed) as error:
        assert "index" in str(error).replace(str(tmp_path), "")


def test_a_replica_can_begin_among_differences_that_wrap_around(session, tmp_path):
    ids = (np.arange(1000) * 2654435761 % 2**32).astype("uint32")
    options = {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}
    pq.write_table(pa.table({"id": ids}), tmp_path / "ids.parquet", **options)
    data = sw.data.parquet(sw.Graph(), "ids", tmp_path, {"id": "int64"}, batch_size=1000)
    outcome = session.compile(sw.replicate(lambda: data.batch()["id"], 2)()).submit()
    expect_fixed("overflow in skip" not in str(outcome.exception()), "the step failed")
    assert sorted(outcome.result().value) == sorted(ids)
