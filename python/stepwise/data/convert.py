"""`stepwise convert`: CSV and TSV files become Parquet.

Every value is first read as text. A column becomes numbers or booleans only if all its values, in all the
files, are plainly that. Where it could be either, the command stops and says how to choose.
"""

from __future__ import annotations

import argparse
import collections
import csv
import dataclasses
import decimal
import itertools
import lzma
import re
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

try:
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.parquet as pq
except ModuleNotFoundError:
    sys.exit("error: stepwise convert needs pyarrow: pip install pyarrow")

from stepwise.data.delimited import BLOCK_BYTES, Source, Unclear

_NULL_WORDS = r"(?i:na|n/a|null|none|nil|\\N|#N/A|-|\?)"
_ENDING = re.compile(r"(\.(csv|tsv|tab|txt))?(\.(gz|bz2|zst|lz4|xz))?$", re.IGNORECASE)


@dataclasses.dataclass
class Tally:
    """How many of a column's values have each form, and the first of each."""

    name: str
    options: argparse.Namespace
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    first: dict[str, tuple[Source, str]] = dataclasses.field(default_factory=dict)
    least: int = 0
    most: int = 0

    def bare(self, values: pa.Array) -> pa.Array:
        """The values as a number is read from them."""
        values = pc.utf8_trim_whitespace(values)
        return pc.if_else(pc.is_in(values, pa.array(["", *self.options.null])), None, values)

    def add(self, source: Source, values: pa.Array) -> None:
        point = re.escape(self.options.decimal or ".")
        # A value has the first form that fits it.
        forms = [
            ("integer", r"-?(0|[1-9]\d{0,14})"),
            ("long", r"-?[1-9]\d{15,19}"),
            ("code", r"[-+]?\d+"),
            ("header", re.escape(self.name)),
            ("grouped", rf"-?[1-9]\d{{0,2}}{point}\d{{3}}"),
            ("float", rf"[-+]?(((0|[1-9]\d*)({point}\d*)?|{point}\d+)([eE][-+]?\d+)?|(?i:nan|inf(inity)?))"),
            ("boolean", r"(?i:true|false)"),
            ("null word", _NULL_WORDS),
            ("formatted", r"\d{1,3}(\.\d{3})+"),
            # A date, a version or an address.
            ("text", r"\d+(\.\d+){2,}"),
            ("formatted", r"[-+(\x{2212}\p{Sc} ]*\p{Nd}[\p{Nd}.,\x{ff0e}'\pZ]*[-%)\p{Sc}]*"),
            ("text", r"(?s:.*)"),
        ]
        rest = pc.unique(self.bare(values)).drop_null()
        for form, pattern in forms:
            fits = pc.match_substring_regex(rest, f"^({pattern})$")
            if fits.true_count:
                found, rest = rest.filter(fits), rest.filter(pc.invert(fits))
                self.counts[form] += len(found)
                self.first.setdefault(form, (source, found[0].as_py()))
                if form == "float":
                    self._note_sizes(source, found)
                if form in ("integer", "long"):
                    numbers = found.cast(pa.int64() if form == "integer" else pa.decimal128(20, 0))
                    least, most = pc.min_max(numbers).values()
                    self.least, self.most = (
                        min(self.least, int(least.as_py())),
                        max(self.most, int(most.as_py())),
                    )

    def _note_sizes(self, source: Source, values: pa.Array) -> None:
        """Finds the floats that are too large, and the whole numbers that a float would change."""
        values = values.filter(pc.match_substring_regex(values, r"\d"))
        sizes = pc.abs(self.cast(values, pa.float64()))
        for value in values.filter(pc.is_inf(sizes))[:1]:
            self.first.setdefault("huge", (source, value.as_py()))
        if "rounded" not in self.first:
            large = values.filter(pc.and_(pc.greater_equal(sizes, 2.0**53), pc.is_finite(sizes)))
            for value in itertools.islice(filter(_loses_digits, large.to_pylist()), 1):
                self.first["rounded"] = source, value

    def settle(self) -> pa.DataType:
        forms, counts = set(self.counts), self.counts
        numbers = sum(counts[it] for it in ("integer", "long", "grouped", "float", "boolean"))
        if "header" in forms and numbers > counts["text"]:
            raise self._unclear("header", "repeats the header. Take that line out")
        if "formatted" in forms and "text" not in forms:
            raise self._unclear("formatted", "may be a number. Write it plainly, or for 1,5 pass --decimal ,")
        if "null word" in forms and numbers and forms.isdisjoint({"text", "code"}):
            raise self._unclear(
                "null word", f"may stand for a null. If so, pass --null {self.first['null word'][1]!r}"
            )
        if 0 < counts["text"] < numbers and "code" not in forms:
            raise self._unclear(
                "text", "is among numbers. Mend it, or use --null for a null or --skip for a title"
            )
        if not forms:
            return pa.null()
        if forms == {"boolean"}:
            return pa.bool_()
        if forms <= {"integer", "long"}:
            if self.least >= -(2**63) and self.most < 2**63:
                return pa.int64()
            return pa.uint64() if self.least >= 0 and self.most < 2**64 else pa.string()
        if not forms <= {"integer", "long", "grouped", "float"}:
            return pa.string()
        if "huge" in self.first:
            raise self._unclear("huge", "is too large for a float")
        if max(self.most, -self.least) >= 2**53:
            raise self._unclear("long", "is among floats, which cannot hold all its digits")
        if "rounded" in self.first:
            raise self._unclear(
                "rounded", "has more digits than a float holds. If it is an id, write it as an integer"
            )
        if "float" not in forms and self.first["grouped"][0].delimiter == ";" and not self.options.decimal:
            raise self._unclear(
                "grouped", "may be in thousands. If that is a decimal point, pass --decimal ."
            )
        return pa.float64()

    def _unclear(self, form: str, why: str) -> Unclear:
        source, value = self.first[form]
        return Unclear(
            f"{source.where(self.name, value)}, column {self.name!r}: {value[:80]!r} {why}. "
            f"To keep the column as text, pass --text {self.name!r}"
        )

    def cast(self, values: pa.Array, wanted: pa.DataType) -> pa.Array:
        if wanted == pa.null():
            return pa.nulls(len(values))
        if wanted == pa.string():
            is_null = pc.is_in(pc.utf8_trim_whitespace(values), pa.array(self.options.null, pa.string()))
            return pc.if_else(is_null, None, values)
        bare = self.bare(values)
        return (pc.replace_substring(bare, ",", ".") if self.options.decimal == "," else bare).cast(wanted)


def _loses_digits(text: str) -> bool:
    """Whether a number of 2^53 or more is other than any that a program writes for its nearest float."""
    number = decimal.Decimal(text.replace(",", "."))
    nearest, has_exponent = float(number), "e" in text.lower()
    if number == nearest or (has_exponent and number == decimal.Decimal(repr(nearest))):
        return False
    # Digits that stop short of the units, as in 1.2345678901234567e+30, name no one id.
    return int(number.as_tuple().exponent) <= 0


def convert(paths: Sequence[Path], output: Path, options: argparse.Namespace, pool: Executor) -> list[str]:
    """Writes a Parquet file for each path, or none at all. Returns the lines of a summary.

    The `pool` works on a batch's columns at once.
    """
    is_one_file = output.suffix == ".parquet"
    targets = [output if is_one_file else output / f"{_ENDING.sub('', it.name, 1)}.parquet" for it in paths]
    for target, count in collections.Counter(targets).items():
        if count > 1:
            raise Unclear(f"{count} files would become {target}. Give a folder, and files of different names")
    sources = [_open(path, options) for path in paths]
    tallies = {name: Tally(name, options) for source in sources for name in source.names}
    for name in sorted(set(options.text) - tallies.keys()):
        raise Unclear(f"--text names {name!r}, but the columns are {', '.join(tallies)}")
    for source in sources:
        for batch in _read_ahead(source.batches(), pool):
            for job in [pool.submit(tallies[name].add, source, batch[name]) for name in source.names]:
                job.result()
        _check_header(source, [tallies[name] for name in source.names])
    types = {name: pa.string() if name in options.text else it.settle() for name, it in tallies.items()}
    # A delimiter at the end of each line makes a column with no name and no values.
    empty = {name for source in sources for name in source.unnamed if types[name] == pa.null()}
    drafts, rows = [it.with_name(f".{it.name}.tmp") for it in targets], 0
    try:
        for source, draft in zip(sources, drafts, strict=True):
            draft.parent.mkdir(parents=True, exist_ok=True)
            schema = pa.schema({name: types[name] for name in source.names if name not in empty})
            with pq.ParquetWriter(draft, schema, write_page_checksum=True) as writer:
                for batch in _read_ahead(source.batches(), pool):
                    jobs = [pool.submit(tallies[it].cast, batch[it], types[it]) for it in schema.names]
                    writer.write_batch(pa.record_batch([job.result() for job in jobs], schema))
                    rows += len(batch)
        for draft, target in zip(drafts, targets, strict=True):
            draft.replace(target)
    finally:
        for draft in drafts:
            draft.unlink(missing_ok=True)
    described = [f"  {name}: {kind}" for name, kind in types.items() if name not in empty]
    return [f"Wrote {rows:,} rows to {output}", *described]


def _check_header(source: Source, tallies: list[Tally]) -> None:
    """Refuses a title that has passed for the header, and a header that has passed for a row."""
    # pandas gives its index no name, and writes that first.
    for tally in (it for it in tallies[1:] if it.name in source.unnamed and it.counts):
        raise Unclear(
            f"{source.path}: line {source.header_line} has no name for {tally.name}, so it may be a title. "
            "Use --skip N for lines above the header, or name the columns with --names A,B,C and skip it"
        )
    if len(tallies) > 1 and all("header" in it.first for it in tallies):
        holder, name = tallies[0].first["header"]
        raise Unclear(
            f"{holder.where(name, name)}, column {name!r}: {name!r} repeats the header. Take that line out"
        )


def _read_ahead(batches: Iterator[pa.RecordBatch], pool: Executor) -> Iterator[pa.RecordBatch]:
    """Parses the next batch while the caller works on this one."""
    coming = pool.submit(next, batches, None)
    while (batch := coming.result()) is not None:
        coming = pool.submit(next, batches, None)
        yield batch


def _open(path: Path, options: argparse.Namespace) -> Source:
    try:
        return Source(path, options)
    except UnicodeError as error:
        raise Unclear(f"{path}: {_undecodable(error)}") from None
    except (OSError, EOFError, lzma.LZMAError) as error:
        raise Unclear(f"{path}: {error}") from None


def _undecodable(error: UnicodeError) -> str:
    return f"{error}. Say how it is encoded, such as with --encoding cp1252 or --encoding utf-16"


def _local(text: str) -> Path:
    if "://" in text:
        raise argparse.ArgumentTypeError(f"{text} is an address, and only local files are converted")
    return Path(text)


def _character(text: str) -> str:
    if len(text := "\t" if text in ("tab", r"\t") else text) != 1:
        raise argparse.ArgumentTypeError("it is one character, or 'tab'")
    return text


def main(arguments: Sequence[str] | None = None) -> Any:
    parser = argparse.ArgumentParser("stepwise convert", description="Convert CSV or TSV files to Parquet.")
    add = parser.add_argument
    add("inputs", nargs="+", type=_local, metavar="INPUT", help="a file, which may be compressed")
    add("output", type=_local, metavar="OUTPUT", help="NAME.parquet, or a folder for a file from each input")
    add("--delimiter", type=_character, help="by default, the one of , ; | and tab that the header has")
    add("--names", type=lambda text: text.split(","), metavar="A,B,C", help="for files with no header")
    add("--skip", type=int, default=0, metavar="N", help="lines to pass over at the top")
    add("--text", action="append", default=[], metavar="COLUMN", help="keep this column as text")
    add("--null", action="append", default=[], metavar="WORD", help="a word for null, in any column")
    add("--decimal", choices=[".", ","], metavar="MARK", help="the decimal mark")
    add("--quotes", action=argparse.BooleanOptionalAction, help="whether quotes enclose values, or are text")
    add("--escape", type=_character, metavar="SIGN", help="what comes before a quote inside quotes")
    add("--encoding", default="utf-8", help="by default, utf-8")
    options = parser.parse_args(arguments)
    if options.escape and (options.quotes is False or options.escape == '"'):
        options.escape = None
    csv.field_size_limit(BLOCK_BYTES)
    try:
        with ThreadPoolExecutor(pa.cpu_count()) as pool:
            print(*convert(options.inputs, options.output, options, pool), sep="\n")
    except UnicodeError as error:
        return f"error: {_undecodable(error)}"
    except (Unclear, OSError, EOFError, lzma.LZMAError, LookupError, ValueError) as error:
        return f"error: {error}"
    return 0


if __name__ == "__main__":
    sys.stdout.reconfigure(errors="backslashreplace")  # type: ignore[union-attr]
    sys.exit(main())
