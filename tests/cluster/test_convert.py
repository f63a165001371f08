"""`stepwise convert` gives what a CSV or TSV file holds, or names what is unclear and writes nothing."""

import gzip
import lzma
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import stepwise as sw
from stepwise.data.convert import main

CLEAN = 'user,zip,price,clicked,city\n7,02139,12.5,true,NA\n8,94110,,false,"Paris, TX"\n'
ROWS = {
    "user": [7, 8],
    "zip": ["02139", "94110"],
    "price": [12.5, None],
    "clicked": [True, False],
    "city": ["NA", "Paris, TX"],
}


def convert(folder, contents, *options):
    """The columns, or the error."""
    (folder / "in.csv").write_bytes(contents if isinstance(contents, bytes) else contents.encode())
    error = main([str(folder / "in.csv"), str(folder / "out.parquet"), *options])
    assert len(list(folder.iterdir())) == 1 + (not error)
    return error or pq.read_table(folder / "out.parquet").to_pydict()


@pytest.mark.parametrize(
    ("contents", "options"),
    [
        (CLEAN, []),
        ("\ufeff" + CLEAN.replace("\n", "\r\n"), []),
        (CLEAN.replace(",", "\t").replace("s\t T", "s, T").replace('"', ""), []),
        (CLEAN.replace(",", ";").replace("s; T", "s, T").replace("12.5", "12,5"), ["--decimal", ","]),
        (CLEAN.replace("\n", ",\n") + "\n,,,,,\n", []),
        (CLEAN.replace("12.5,true", " 12.5 ,TRUE").replace(",,", ",\\N,"), ["--null", "\\N"]),
        (CLEAN.replace("NA\n", "NA\n  \n"), []),
        (CLEAN.replace(",", "| ").replace("s|  T", "s, T").replace('"', ""), []),
        ("Clicks of March\n\n" + CLEAN, ["--skip", "2"]),
        (CLEAN.partition("\n")[2], ["--names", ",".join(ROWS)]),
        (",,,,\n" + CLEAN, []),
        ("\ufeff" + CLEAN, ["--encoding", "UTF-8"]),
        (CLEAN.replace(",", ", ").replace("s,  T", "s, T"), []),
        (CLEAN.encode("utf-16"), ["--encoding", "utf-16"]),
    ],
)
def test_a_file_as_it_is_really_saved_gives_the_same_rows(tmp_path, contents, options):
    assert convert(tmp_path, contents, *options) == ROWS


@pytest.mark.parametrize(
    ("contents", "why"),
    [
        ("a,b\n1,2\n3\n", "line 3: it has 1 fields, and there are 2"),
        ("Title\na,b\n1,2\n", "--skip"),
        ("1,2\n3,4\n", "may not be a header"),
        ("a,a\n1,2\n", "2 columns are named 'a'"),
        ("a;b,c\n1;2,3\n", "--delimiter"),
        ("a;b\n1,5;x\n", "line 2, column 'a': '1,5' may be a number"),
        ("a;b\n1.234;x\n", "may be in thousands"),
        ("a\n1\nNA\n", "line 3, column 'a': 'NA' may stand for a null"),
        ("a\n1\n2\n3\nTotal\n", "'Total' is among numbers"),
        ("a,b\n1,x\na,b\n2,y\n", "line 3, column 'a': 'a' repeats the header"),
        ("a\n1234567890123456789\n1.2E+18\n", "cannot hold all its digits"),
        ("a\n7.0\n1400000000000000001.0\n", "line 3, column 'a': '1400000000000000001.0' has more digits"),
        ("a\n0.5\n-9.007199254740993E15\n", "has more digits than a float holds"),
        ("a\n18446744073709551557.000000\n", "has more digits than a float holds"),
        ('a\tb\n"Best" film\t1\n', "--no-quotes"),
        ('a,b\n1,"open\n2,x\n', "a quote is out of place"),
        ("a\nZürich\n".encode("cp1252"), "--encoding"),
        (("a\n" + "x\n" * 10_000 + "Zürich\n").encode("cp1252"), "--encoding"),
        ("", "is empty"),
        (
            'a\tb\tc\n1\t"best kettle\t0\n2\tmug\t1\n3\ttv 55"\t0\n',
            "line 2: a quote there is closed only in line 4",
        ),
        ("# Exported on Monday\nuser\titem\nann\tkettle\n", "--skip"),
        ('a,b,c\n1,"Austin, TX","best kettle\n2,Paris,tv 55"\n', "closed only in line 3"),
        ("Sales\nuser;item\nann;kettle\n", "--skip"),
        ("Sales,\nuser,item\nann,kettle\n", "line 1 has no name for column_2"),
        ("user,item\nann,kettle\nuser,item\n", "line 3, column 'user': 'user' repeats the header"),
        ('a,b\n1,"TV 55\\""\n2,"mug"\n', "--escape"),
        ("a\n1.5\n12e345\n", "line 3, column 'a': '12e345' is too large"),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_an_unclear_file_is_refused_with_its_cause(tmp_path, contents, why):
    assert why in convert(tmp_path, contents)


@pytest.mark.parametrize(
    ("contents", "options", "columns"),
    [
        (",\nuser,item\nann,kettle\n", [], {"user": ["ann"], "item": ["kettle"]}),
        ("\r\n\r\nuser,item\r\nann,kettle\r\n", [], {"user": ["ann"], "item": ["kettle"]}),
        ('a,b\n1,"x\ny,z"\n', ["--quotes"], {"a": [1], "b": ["x\ny,z"]}),
        (
            "id,at\n7,\\N\n\\N,noon\n",
            ["--null", "\\N", "--text", "id"],
            {"id": ["7", None], "at": [None, "noon"]},
        ),
        (
            'a,b\n"TV 55\\"",C:\\dir\n"say \\"hi\\",,\n\\"ok\\" \\\\",""\n',
            ["--escape", "\\"],
            {"a": ['TV 55"', 'say "hi",,\n"ok" \\'], "b": ["C:\\dir", None]},
        ),
        ("", ["--names", "a,b"], {"a": [], "b": []}),
        ('a, b\n x,   y\n"z, z", "w,  w"\n', [], {"a": [" x", "z, z"], "b": ["  y", "w,  w"]}),
        ("a,b", [], {"a": [], "b": []}),
    ],
)
def test_each_line_is_a_row_or_the_header_or_blank(tmp_path, contents, options, columns):
    assert convert(tmp_path, contents, *options) == columns


def test_a_line_break_in_a_value_survives_the_end_of_a_block(tmp_path):
    block, start = 16 << 20, b'\r\n3,"first\r'
    head = b"id,review\r\n" + (b"1," + b"a" * 996 + b"\r\n") * (block // 1000 - 1) + b"2,"
    contents = head.ljust(block - len(start), b"b") + start + b'\nsecond"\r\n'
    assert convert(tmp_path, contents)["review"][-1] == "first\r\nsecond"


@pytest.mark.parametrize(("name", "compress"), [("a.CSV.GZ", gzip.compress), ("a.csv.xz", lzma.compress)])
def test_a_file_is_decompressed_by_its_ending(tmp_path, name, compress):
    (tmp_path / name).write_bytes(compress(b"x\n1\n"))
    assert not main([str(tmp_path / name), str(tmp_path)])
    assert pq.read_table(tmp_path / "a.parquet").to_pydict() == {"x": [1]}


def test_text_stays_text_and_ids_keep_their_digits(tmp_path):
    columns = {
        "id": [2**64 - 1, 1],
        "longer": ["1" * 25, "1"],
        "phone": ["+15550100", "5"],
        "day": ["01/02/2024", "2024-03-01"],
        "title": ['"Best" film', " null "],
        "version": ["1.10", "1.2"],
    }
    lines = ["\t".join(map(str, row)) for row in [columns, *zip(*columns.values(), strict=True)]]
    assert convert(tmp_path, "\n".join(lines), "--no-quotes", "--text", "version") == columns


def test_the_command_gives_several_files_one_schema_that_a_dataset_reads(tmp_path):
    (tmp_path / "1.csv").write_text("item,price\n42,1\n")
    (tmp_path / "2.tsv.gz").write_bytes(gzip.compress(b"item\tprice\nb7\t2.5\n"))
    command = [Path(sys.executable).with_name("stepwise"), "convert", "1.csv", "2.tsv.gz", "out"]
    assert "2 rows" in subprocess.check_output(command, cwd=tmp_path, text=True)
    data = sw.data.parquet(
        sw.Graph(), "data", tmp_path / "out", {"item": sw.data.hashed(99), "price": "float32"}, 2
    )
    batch = sw.serial().compile(data.batch()).run()
    assert batch["price"].tolist() == [1, 2.5] and (batch["item"] == sw.data.hash_ids(["42", "b7"], 99)).all()


@pytest.mark.parametrize("paths", [["s3://logs/day.csv", "out"], ["day.csv", "s3://logs/out"]])
def test_a_bucket_is_refused_by_name(tmp_path, monkeypatch, capsys, paths):
    monkeypatch.chdir(tmp_path)
    Path("day.csv").write_text("a,b\n1,2\n")
    with pytest.raises(SystemExit):
        main(paths)
    assert "only local files" in capsys.readouterr().err
    assert [it.name for it in tmp_path.iterdir()] == ["day.csv"]


def test_large_numbers_that_a_float_holds_are_floats_however_they_are_written(tmp_path):
    numbers = [2.0**60, 1.4000000000000002e18, 1.2345678901234567e30, 9007199254740992.0]
    lines = [spelling.format(it) for it in numbers for spelling in ("{!r}", "{:.1f}", "{:.18e}")]
    assert convert(tmp_path, "\n".join(["a", *lines])) == {"a": [it for it in numbers for _ in range(3)]}
    text = "a;b\n1400000000000000001,0;x\n"
    (tmp_path / "out.parquet").unlink()
    assert "has more digits" in convert(tmp_path, text, "--decimal", ",")
    assert convert(tmp_path, text, "--decimal", ",", "--text", "a")["a"] == ["1400000000000000001,0"]
