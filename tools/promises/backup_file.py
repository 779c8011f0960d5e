"""Reads the rows of a backup's file, by docs/formats/backup.md and node.md."""

import bisect
import struct
from collections.abc import Iterator

VERSION_OF_AN_INSTANT = 4
ERASED = 1  # As an expiry time.


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def has_more(self) -> bool:
        return self.at < len(self.data)

    def take(self, size: int) -> bytes:
        self.at += size
        return self.data[self.at - size : self.at]

    def varint(self) -> int:
        number = shift = 0
        while True:
            (byte,) = self.take(1)
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number


def blocks(data: bytes) -> Iterator[bytes]:
    """Up to the end of the file, or the empty block after a plain scan's rows."""
    reader = Reader(data[20:])
    while length := int.from_bytes(reader.take(4), "little"):
        yield reader.take(length)
        reader.take(8)


def fields(message: bytes, number: int) -> Iterator[bytes]:
    """The strings or messages in that field of a protocol buffer."""
    reader = Reader(message)
    while reader.has_more():
        field, wire_type = divmod(reader.varint(), 8)
        if wire_type == 0:
            reader.varint()
            continue
        body = reader.take({1: 8, 5: 4}.get(wire_type) or reader.varint())
        if field == number:
            yield body


def packed_rows(data: bytes) -> Iterator[tuple[bytes, bytes, int]]:
    reader, key = Reader(data), b""
    while reader.has_more():
        shared, (rest, expires), size = reader.varint(), divmod(reader.varint(), 2), reader.varint()
        expiry = reader.varint() if expires else 0
        key = key[:shared] + reader.take(rest)
        yield key, reader.take(size), expiry


def is_of_an_instant(data: bytes) -> bool:
    return struct.unpack_from("<I", data, 16) == (VERSION_OF_AN_INSTANT,)


def patched_rows(data: bytes) -> list[tuple[bytes, bytes]]:
    rows: list[tuple[bytes, bytes]] = []

    def between(low: bytes, high: bytes) -> slice:
        return slice(bisect.bisect(rows, (low,)), bisect.bisect(rows, (high,)) if high else None)

    for patch in (patch for block in blocks(data) for patch in fields(block, 2)):
        for cleared in fields(patch, 1):
            del rows[between(next(fields(cleared, 1), b""), next(fields(cleared, 2), b""))]
        for key, value, expiry in packed_rows(next(fields(patch, 2), b"")):
            rows[between(key, key + b"\0")] = [] if expiry == ERASED else [(key, value)]
    return rows


def rows_in(data: bytes) -> list[tuple[str, str]]:
    """Of a backup of all keys."""
    if is_of_an_instant(data):
        rows = patched_rows(data)
    else:
        rows = [(key, value) for block in blocks(data) for key, value, _ in packed_rows(block)]
    return [(key.decode(), value.decode()) for key, value in rows]
