"""One CSV or TSV file as rows of text, for `stepwise convert`.

Rule: one parser decides where a file's rows end. pyarrow's is quick but passes over a stray quote, so it
reads only files without quotes, where each line is a row. Python's reads the others.
"""

from __future__ import annotations

import argparse
import codecs
import collections
import csv
import io
import itertools
import lzma
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

BLOCK_BYTES = 16 << 20
"""How much of a file is parsed at once. No row may be longer."""
_DELIMITERS = ",\t;|"
_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
_LINES_AFTER_A_TITLE = 100
"""So many lines are searched for the real header, if the first has no delimiter."""


class Unclear(Exception):
    """A file cannot be converted as it is. The text names the cause."""


class Source:
    """One delimited file."""

    def __init__(self, path: Path, options: argparse.Namespace) -> None:
        self.path, self._options, self.names = path, options, list[str]()
        with self._bytes() as stream:
            blocks = iter(lambda: stream.read(BLOCK_BYTES), b"")
            self._has_quotes = options.quotes is not False and any(b'"' in block for block in blocks)
        top = list(itertools.islice(filter(str.strip, self._lines()), _LINES_AFTER_A_TITLE))
        self.delimiter: str = options.delimiter or (self._find_delimiter(*top) if top else ",")
        self._is_spaced = False
        """Whether a space follows each delimiter, and so is no part of a value."""
        header = next(self._rows(), (0, []))[1]
        self._is_spaced = len(header) > 1 and all(it.startswith(" ") for it in header[1:])
        line, header = next(self._rows(), (0, []))
        if not (header or options.names):
            raise Unclear(f"{path}: it is empty where its header should be. If it has none, pass --names")
        if not options.names and any(re.fullmatch(r"-?[\d.]+", it) for it in header):
            raise Unclear(
                f"{path}: line {line} has a number, so it may not be a header. Name the columns "
                f"with --names A,B,C, and add --skip {line} if it is one"
            )
        self.header_line: int = options.skip if options.names else line
        """The last line before its rows."""
        names = [it.strip() for it in options.names or header]
        self.unnamed = {f"column_{at + 1}" for at, name in enumerate(names) if not name}
        self.names = [name or f"column_{at + 1}" for at, name in enumerate(names)]
        for name, count in collections.Counter(self.names).items():
            if count > 1:
                raise Unclear(f"{path}: {count} columns are named {name!r}. Use --skip {line} --names A,B,C")

    def _bytes(self) -> Any:
        ending = self.path.suffix.lower()
        if ending == ".zip":
            raise Unclear(f"{self.path}: it is an archive. Unpack it, and convert the files that it holds")
        return (
            lzma.open(self.path) if ending == ".xz" else pa.input_stream(str(self.path), _CODECS.get(ending))
        )

    def _lines(self) -> Iterator[str]:
        """Those after the ones to be skipped."""
        encoding = codecs.lookup(self._options.encoding).name
        with io.TextIOWrapper(
            self._bytes(), "utf-8-sig" if encoding == "utf-8" else encoding, newline=""
        ) as text:
            yield from itertools.islice(text, self._options.skip, None)

    def _find_delimiter(self, first: str, *others: str) -> str:
        def delimiters_in(text: str) -> list[str]:
            bare = (
                re.sub(r'"[^"]*"', "", text.replace(f'{self._options.escape}"', ""))
                if self._has_quotes
                else text
            )
            return [it for it in _DELIMITERS if it in bare]

        if not (found := delimiters_in(first)) and (later := delimiters_in("".join(others))):
            raise Unclear(
                f"{self.path}: its first line has no delimiter, but later ones have {later[0]!r}. Use "
                "--skip N for lines above the header, or for one column, --delimiter with one that it lacks"
            )
        if len(found) > 1 and "\t" not in found:
            raise Unclear(f"{self.path}: its first line has {found}. Say which parts it, with --delimiter")
        return "\t" if "\t" in found else next(iter(found), ",")

    def _rows(self) -> Iterator[tuple[int, list[str]]]:
        """Each row that is not blank, with the number of its last line."""
        options, spanned = self._options, list[str]()

        def noted(line: str) -> str:
            spanned.append(line)
            return line

        lines: Iterable[str] = map(noted, self._lines())
        if self._is_spaced or options.escape:
            lines = _standard(lines, self.delimiter, self._is_spaced, options.escape, self._has_quotes)
        reader = csv.reader(
            lines,
            delimiter=self.delimiter,
            quoting=csv.QUOTE_MINIMAL if self._has_quotes else csv.QUOTE_NONE,
            strict=True,
        )
        try:
            for row in reader:
                if len(spanned) > 1 and not options.quotes:
                    self._refuse_swallowed(spanned, reader.line_num + options.skip)
                spanned.clear()
                if any(row) and (len(row) == len(self.names) or any(map(str.strip, row))):
                    yield reader.line_num + options.skip, row
        except csv.Error as error:
            is_escaped = not options.escape and '\\"' in "".join(spanned)
            raise Unclear(
                f"{self.path}, line {reader.line_num + options.skip}: a quote is out of place ({error}). "
                + (
                    "If \\\" stands for a quote, as Spark writes it, pass --escape '\\'. "
                    if is_escaped
                    else ""
                )
                + "If quotes are plain text in this file, pass --no-quotes"
            ) from None

    def _refuse_swallowed(self, lines: list[str], last: int) -> None:
        """Refuses a row of several lines if those at its ends are whole rows by themselves."""
        sign = re.escape(self.delimiter)
        quoted = re.compile(rf'(?<![^{sign} ])"([^"]|"")*+"(?![^{sign}\r\n])')
        counts = (
            (it.count(self.delimiter), quoted.sub("", it).count(self.delimiter))
            for it in (lines[0], lines[-1])
        )
        if all(len(self.names) - 1 in it for it in counts):
            raise Unclear(
                f"{self.path}, line {last - len(lines) + 1}: a quote there is closed only in line {last}, "
                "and both are whole rows too. If quotes are plain text in this file, pass --no-quotes. If a "
                "value does span those lines, pass --quotes"
            )

    def _checked_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Those below the header."""
        for line, row in itertools.dropwhile(lambda it: it[0] <= self.header_line, self._rows()):
            if len(row) != len(self.names):
                is_escaped = self._has_quotes and any(it.endswith("\\") for it in row)
                raise Unclear(
                    f"{self.path}, line {line}: it has {len(row)} fields, and there are {len(self.names)} "
                    "columns. "
                    + ("If \\\" stands for a quote, pass --escape '\\'. " if is_escaped else "")
                    + "Use --skip N for lines above the header, or --delimiter; or mend that line"
                )
            yield line, row

    def where(self, column: str, value: str) -> str:
        at = self.names.index(column)
        line = next((line for line, row in self._checked_rows() if row[at].strip() == value), "?")
        return f"{self.path}, line {line}"

    def batches(self) -> Iterator[pa.RecordBatch]:
        """Its rows as text. An empty field is null, and a row of nothing but those is left out."""
        if next(self._checked_rows(), None):
            yield from self._quoted_batches() if self._has_quotes else self._plain_batches()

    def _quoted_batches(self) -> Iterator[pa.RecordBatch]:
        size = 0

        def block_of(row: list[str]) -> int:
            nonlocal size
            size += len(row) + sum(map(len, row))
            return size // BLOCK_BYTES

        for _, rows in itertools.groupby((row for _, row in self._checked_rows()), block_of):
            fields = _without_empties(pa.array(list(itertools.chain.from_iterable(rows)), pa.string()))
            table = pa.FixedSizeListArray.from_arrays(fields, len(self.names))
            yield pa.record_batch([pc.list_element(table, at) for at in range(len(self.names))], self.names)

    def _plain_batches(self) -> Iterator[pa.RecordBatch]:
        reading = pyarrow.csv.ReadOptions(
            block_size=BLOCK_BYTES,
            skip_rows=self.header_line,
            column_names=self.names,
            encoding=codecs.lookup(self._options.encoding).name,
        )
        parsing = pyarrow.csv.ParseOptions(
            delimiter=self.delimiter,
            quote_char=False,
            invalid_row_handler=lambda row: (
                "error" if row.text.replace(self.delimiter, "").strip() else "skip"
            ),
        )
        converting = pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(self.names, pa.string()), null_values=[""], strings_can_be_null=True
        )
        try:
            with (
                self._bytes() as stream,
                pyarrow.csv.open_csv(stream, reading, parsing, converting) as reader,
            ):
                for batch in reader:
                    if self._is_spaced:
                        bare = [pc.replace_substring_regex(it, "^ ", "") for it in batch.columns[1:]]
                        batch = pa.record_batch([batch.column(0), *map(_without_empties, bare)], batch.schema)
                    is_filled = batch.column(0).is_valid()
                    for column in batch.columns[1:] if batch.column(0).null_count else ():
                        is_filled = pc.or_(is_filled, column.is_valid())
                    yield batch if is_filled.true_count == len(batch) else batch.filter(is_filled)
        except pa.ArrowInvalid as error:
            # This names the line.
            collections.deque(self._checked_rows(), 0)
            raise Unclear(f"{self.path}: {error}") from None


def _without_empties(values: pa.Array) -> pa.Array:
    return pc.if_else(pc.equal(values, ""), None, values)


def _standard(
    lines: Iterable[str], delimiter: str, is_spaced: bool, escape: str | None, has_quotes: bool
) -> Iterator[str]:
    """Takes one space from after each delimiter, and doubles the quotes that Spark has escaped.

    Python's own options would take all the spaces, and the escapes outside quotes too.
    """
    parting, sign, is_open = re.escape(delimiter), re.escape(escape or ""), False
    inside = f'[^"{sign}]|{sign}.|""' if escape else '[^"]|""'
    quoted = f'(?:"((?:{inside})*+)("?)){"?" if has_quotes else "{0}"}'
    start = re.compile(f"(?:({parting}){' ?' * is_spaced}|^){quoted}", re.DOTALL)

    def rewritten(field: re.Match[str]) -> str:
        nonlocal is_open
        before, value, closing = field[1] or "", field[2], field[3]
        is_open = closing == ""
        if escape and value:
            value = re.sub(f'{sign}(["{sign}])', lambda it: it[1].replace('"', '""'), value)
        return before if value is None else f'{before}"{value}{closing}'

    for line in lines:
        yield start.sub(rewritten, '"' + line)[1:] if is_open else start.sub(rewritten, line)
