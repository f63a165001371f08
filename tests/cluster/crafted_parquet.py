"""Parquet files of one row and one column, `x`, that no writer would make."""

import gzip
import struct

import pyarrow as pa

import stepwise as sw

INT64, BYTE_ARRAY = 2, 6
PLAIN, RLE, DELTA_LENGTHS, DELTA_STRINGS, DICTIONARY = 0, 3, 6, 7, 8
SNAPPY, GZIP, LZ4 = 1, 2, 5
BOMB_BYTES = 400 << 20


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def record(*fields: tuple[int, object]) -> bytes:
    """A Thrift struct. A value is a number, a string, an encoded struct, or a list of those."""

    def encode(number: int, value: object) -> bytes:
        if isinstance(value, int):
            code, body = 5, varint(2 * value)
        elif isinstance(value, str):
            code, body = 8, varint(len(value)) + value.encode()
        elif isinstance(value, list):
            code, body = 9, b"\xfc" + varint(len(value)) + b"".join(value)
        else:
            code, body = 12, value
        return bytes([code]) + varint(2 * number) + body

    return b"".join(encode(*field) for field in fields) + b"\x00"


def run(level: int, length: int) -> bytes:
    return varint(2 * length) + bytes([level])


def sized(levels: bytes) -> bytes:
    return struct.pack("<I", len(levels)) + levels


def lengths(first: int, step: int, count: int) -> bytes:
    """Lengths that grow evenly, packed as their differences."""
    return varint(1 << 30) + varint(1) + varint(count) + varint(2 * first) + varint(2 * step) + b"\x00"


def data_page(body: bytes, count: int, encoding: int = PLAIN, *more: tuple[int, int], size: int = 0) -> bytes:
    details = record((1, count), (2, encoding), (3, RLE), (4, RLE))
    start = b"\x15\x00\x15" + varint(2 * (size or len(body))) + b"\x15" + varint(2 * len(body))
    return start + record((5, details), *more) + body


def dictionary_page(body: bytes, count: int) -> bytes:
    return record((1, 2), (2, len(body)), (3, len(body)), (7, record((1, count), (2, PLAIN)))) + body


def file(pages: bytes, kind: int, *, is_list: bool = False, codec: int = 0, empty_notes: int = 0) -> bytes:
    schema = [record((4, "root"), (5, 1)), record((1, kind), (3, 2 * is_list), (4, "x"))]
    size = len(pages)
    column = record((1, kind), (2, []), (4, codec), (5, 1), (6, size), (7, size), (9, 4))
    group = record((1, [record((2, 0), (3, column))]), (2, size), (3, 1))
    footer = record((1, 1), (2, schema), (3, 1), (4, [group]), (5, [b"\x18\x00\x00"] * empty_notes))
    return b"PAR1" + pages + footer + struct.pack("<I", len(footer)) + b"PAR1"


def list_page(first_level: int, values: bytes, count: int, encoding: int) -> bytes:
    repetitions = run(first_level, 1) + run(1, count - 1)
    return data_page(sized(repetitions) + sized(run(1, count)) + values, count, encoding)


def row_across_pages() -> tuple[bytes, object, str]:
    pages = [list_page(min(at, 1), b"\x01" + run(0, 100_000), 100_000, DICTIONARY) for at in range(400)]
    contents = file(dictionary_page(bytes(8), 1) + b"".join(pages), INT64, is_list=True)
    return contents, sw.data.padded(1, "int64"), "task_memory"


def strings_across_pages() -> tuple[bytes, object, str]:
    text = sized(bytes(8 << 20))
    bodies = [sized(run(min(at, 1), 1)) + sized(run(1, 1)) + text for at in range(2)]
    first, later = (data_page(gzip.compress(body), 1, size=len(body)) for body in bodies)
    contents = file(first + later * 50, BYTE_ARRAY, is_list=True, codec=GZIP)
    return contents, sw.data.bag(sw.data.hashed(10)), "task_memory"


def shared_prefixes() -> tuple[bytes, object, str]:
    """Each string is the one before and one byte more."""
    count = 30_000
    values = lengths(0, 1, count) + lengths(1, 0, count) + bytes(count)
    contents = file(list_page(0, values, count, DELTA_STRINGS), BYTE_ARRAY, is_list=True)
    return contents, sw.data.bag(sw.data.hashed(10)), "task_memory"


def many_lengths(count: int, why: str) -> tuple[bytes, object, str]:
    page = data_page(lengths(0, 0, BOMB_BYTES // 4), count, DELTA_LENGTHS)
    return file(page, BYTE_ARRAY), sw.data.hashed(10), why


def understated(packed: bytes, codec: int) -> tuple[bytes, object, str]:
    return file(data_page(packed, 1, size=8), INT64, codec=codec), "int64", "column 'x'"


def size_given_twice() -> tuple[bytes, object, str]:
    page = data_page(pa.compress(bytes(8), "snappy", asbytes=True), 1, PLAIN, (2, BOMB_BYTES), size=8)
    return file(page, INT64, codec=SNAPPY), "int64", "task_memory"


def many_entries() -> tuple[bytes, object, str]:
    pages = dictionary_page(bytes(8), BOMB_BYTES // 8) + data_page(b"\x01" + run(0, 1), 1, DICTIONARY)
    return file(pages, INT64), "int64", "task_memory"


# Each makes a file, and gives its column's type and what its refusal says.
BOMBS = {
    "row across pages": row_across_pages,
    "strings across pages": strings_across_pages,
    "shared prefixes": shared_prefixes,
    "many lengths": lambda: many_lengths(BOMB_BYTES // 4, "task_memory"),
    "more lengths than values": lambda: many_lengths(1, "corrupt"),
    "gzip": lambda: understated(gzip.compress(bytes(BOMB_BYTES // 100)) * 100, GZIP),
    "lz4": lambda: understated(pa.compress(bytes(BOMB_BYTES), "lz4", asbytes=True), LZ4),
    "size given twice": size_given_twice,
    "many entries": many_entries,
}
