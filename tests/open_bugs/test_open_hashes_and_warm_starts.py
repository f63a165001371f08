"""Open bugs of the record of a table's hash, and of what a warm start carries over."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed, known_issue

import stepwise as sw


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "clicks.parquet"
    pq.write_table(pa.table({it: [f"{it}{n}" for n in range(40)] for it in ("user", "item")}), path)
    return path


def look_up(session, path, night, buckets, ids_of):
    g = sw.Graph()
    columns = {"user": sw.data.hashed(buckets), "item": sw.data.hashed(100)}
    ids = ids_of(**sw.data.parquet(g, night, path, columns, 40).batch())
    return session.compile(g.variable("table", 1000, init=sw.init.normal())[ids]).run().value


def expect_refusal(path, buckets, other_buckets, ids_of):
    with sw.serial() as session:
        before = look_up(session, path, "monday", buckets, ids_of)
        assert (look_up(session, path, "tuesday", buckets, ids_of) == before).all()
        try:
            moved = (look_up(session, path, "wednesday", other_buckets, ids_of) != before).sum()
            expect_fixed(not moved, f"{moved} of 40 ids have another's row")
        except sw.GraphError as error:
            assert "hash" in str(error)


@known_issue("changed_hash_passes_behind_a_remainder_or_a_cross")
def test_another_count_is_refused_behind_a_remainder(path):
    expect_refusal(path, 2**31, 2**31 - 1, lambda user, item: user % 1000)


@known_issue("changed_hash_passes_behind_a_remainder_or_a_cross")
def test_another_count_is_refused_behind_a_cross(path):
    expect_refusal(path, 100, 200, lambda user, item: sw.hash(user * 100 + item) % 1000)


@known_issue("ids_in_one_matrix_confuse_the_record_of_hashes")
def test_another_count_is_refused_behind_a_matrix_of_floats(path):
    def first_column(user, item):
        return sw.stack([user, item], axis=1).astype("float32")[:, 0].astype("int64")

    expect_refusal(path, 1000, 999, first_column)


@known_issue("warm_start_resets_a_variable_named_after_a_dataset")
def test_a_warm_start_carries_a_variable_that_is_named_after_a_dataset(path):
    def declare(init):
        g = sw.Graph(init=init)
        sw.data.parquet(g, "clicks", path, {"user": sw.data.key()}, 40)
        return [g.variable(it, (), trainable=False) for it in ("stats/mean", "clicks/mean")]

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.compile(updates=[it.assign(90) for it in declare(None)]).run()
        monday.save()
        other, named = tuesday.compile(declare(sw.init.warm("monday"))).run().value
    assert other == 90
    expect_fixed(named == 90, f"it starts at {named}")
