"""TensorBoard event files: `Event` protocol buffers in TFRecord frames. So few fields need no library."""

from __future__ import annotations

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
    """A new file in a folder that TensorBoard watches. Nothing is written to it until it is flushed."""

    def __init__(self, folder: Path) -> None:
        # Readers take a folder's files in order of name.
        name = f"events.out.tfevents.{time.time():.6f}.{socket.gethostname()}.{secrets.token_hex(3)}"
        self._path, self._unwritten = folder / name, bytearray()
        self._write(0, _sized(FILE_VERSION, b"brain.Event:2"))

    @staticmethod
    def end_of(folder: Path) -> int:
        """The step after the highest at which the folder's files have a point."""
        steps = (step for path in folder.glob("*tfevents*") if path.is_file() for step in _steps_in(path))
        return max(steps, default=-1) + 1

    def scalars(self, step: int, values: Mapping[str, float]) -> None:
        with np.errstate(over="ignore"):
            entries = (
                _sized(VALUE, _sized(TAG, tag.encode()) + SIMPLE_VALUE + np.float32(value).tobytes())
                for tag, value in values.items()
            )
            self._write(step, _sized(SUMMARY, b"".join(entries)))

    def restart(self, step: int) -> None:
        """Tells readers to forget what was written for this step and later ones, which will run again."""
        self._write(step, _sized(SESSION_LOG, STATUS_START))

    def flush(self) -> None:
        with self._path.open("ab") as file:
            file.write(self._unwritten)
        self._unwritten.clear()

    def _write(self, step: int, what: bytes) -> None:
        event = WALL_TIME + struct.pack("<d", time.time()) + STEP + _varint(step) + what
        length = struct.pack("<Q", len(event))
        self._unwritten += length + _checksum(length) + event + _checksum(event)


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
