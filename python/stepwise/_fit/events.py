"""TensorBoard event files: `Event` protocol buffers in TFRecord frames. So few fields need no library."""

from __future__ import annotations

import os
import re
import secrets
import socket
import struct
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

import numpy as np

# A field's key is its number times 8, plus 0 for a varint, 1 for a double, 2 for bytes or 5 for a float.
WALL_TIME, STEP, FILE_VERSION, SUMMARY, SESSION_LOG = b"\x09", b"\x10", b"\x1a", b"\x2a", b"\x3a"
VALUE, TAG, SIMPLE_VALUE = b"\x0a", b"\x0a", b"\x15"
STATUS_START = b"\x08\x01"
_SUMMARY_EVENT = re.compile(rb"(?:\x09.{8})?(?:\x10([\x80-\xff]{0,8}[\x00-\x7f]))?\x2a", re.DOTALL)


class EventFile:
    """A file in a folder that TensorBoard watches. Nothing is written to it until it is flushed."""

    def __init__(self, path: Path, size: int) -> None:
        self.path, self._unwritten = path, bytearray()
        self.size = size
        """With what is still to be written."""

    @classmethod
    def begin(cls, folder: Path) -> EventFile:
        # Readers take a folder's files in order of name.
        name = f"events.out.tfevents.{time.time():.6f}.{socket.gethostname()}.{secrets.token_hex(3)}"
        file = cls(folder / name, 0)
        file._write(0, _sized(FILE_VERSION, b"brain.Event:2"), time.time())
        return file

    @classmethod
    def reopen(cls, path: Path, size: int) -> EventFile | None:
        """None unless it is a file of events that has this size, and that this user may add to."""
        is_whole = "tfevents" in path.name and path.is_file() and path.stat().st_size == size
        return cls(path, size) if is_whole and not path.is_symlink() and os.access(path, os.W_OK) else None

    @staticmethod
    def end_of(folder: Path) -> int:
        """The step after the highest at which the folder's files have a point."""
        steps = (step for path in folder.glob("*tfevents*") if path.is_file() for step in _steps_in(path))
        return max(steps, default=-1) + 1

    def scalars(self, step: int, values: Mapping[str, float], wall_time: float) -> None:
        with np.errstate(over="ignore"):
            entries = (
                _sized(VALUE, _sized(TAG, tag.encode()) + SIMPLE_VALUE + np.float32(value).tobytes())
                for tag, value in values.items()
            )
            self._write(step, _sized(SUMMARY, b"".join(entries)), wall_time)

    def restart(self, step: int) -> None:
        """Tells readers to forget what was written for this step and later ones, which will run again."""
        self._write(step, _sized(SESSION_LOG, STATUS_START), time.time())

    def flush(self) -> None:
        with self.path.open("ab") as file:
            file.write(self._unwritten)
        self._unwritten.clear()

    def _write(self, step: int, what: bytes, wall_time: float) -> None:
        event = WALL_TIME + struct.pack("<d", wall_time) + STEP + _varint(step) + what
        length = struct.pack("<Q", len(event))
        record = length + _checksum(length) + event + _checksum(event)
        self._unwritten += record
        self.size += len(record)


def _steps_in(path: Path) -> Iterator[int]:
    """Of its summaries, up to any record that is cut short. Writers put an event's fields in order."""
    with path.open("rb") as file:
        while len(head := file.read(12)) == 12 and head[8:] == _checksum(head[:8]):
            length = int.from_bytes(head[:8], "little")
            event = file.read(min(length, 32))
            file.seek(length - len(event) + 4, 1)
            if found := _SUMMARY_EVENT.match(event):
                yield sum((byte & 0x7F) << 7 * at for at, byte in enumerate(found[1] or b""))


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def _sized(key: bytes, contents: bytes) -> bytes:
    return key + _varint(len(contents)) + contents


def _remainder(byte: int) -> int:
    for _ in range(8):
        byte = byte >> 1 ^ (0x82F63B78 if byte & 1 else 0)
    return byte


_REMAINDERS = [_remainder(byte) for byte in range(256)]


def _checksum(data: bytes) -> bytes:
    """CRC-32C, rotated and offset as TFRecord has it."""
    crc = 0xFFFFFFFF
    for byte in data:
        crc = _REMAINDERS[(crc ^ byte) & 0xFF] ^ crc >> 8
    crc ^= 0xFFFFFFFF
    return struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) & 0xFFFFFFFF)
