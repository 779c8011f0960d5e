"""Reads a group's records in a server's log. See docs/formats/log.md, and LogRecord in proto/replica.proto."""

import collections
import io
import itertools
import struct

from test_disk_faults import PAGE, log_blocks

Record = collections.namedtuple("Record", "batch last_index data checkpointed")


def fields_of(message):
    """Each field's last value, by its number."""
    stream, fields = io.BytesIO(message), {}

    def varint():
        [byte] = stream.read(1)
        return byte if byte < 128 else byte - 128 + 128 * varint()

    while stream.tell() < len(message):
        number, wire_type = divmod(varint(), 8)
        fields[number] = varint() if wire_type == 0 else stream.read({1: 8, 5: 4}.get(wire_type) or varint())
    return fields


def payload_of(block):
    with block.file.open("rb") as file:
        file.seek(block.offset)
        page = file.read(PAGE)
    return page[56 : 56 + struct.unpack_from("<H", page, 14)[0]]


def records_of(server, group):
    """Oldest first, with those that are released but still there. A record that is not all written yet is left out."""
    previous, index, kinds, data, checkpointed = 6, 2, 8, 10, 11
    for batch, blocks in itertools.groupby(log_blocks(server), lambda block: block.batch):
        stream = io.BytesIO(b"".join(map(payload_of, blocks)))
        while len(header := stream.read(8)) == 8:
            owner, length = struct.unpack("<II", header)
            if len(message := stream.read(length)) == length and owner == group:
                fields = fields_of(message)
                last_index = fields_of(fields.get(previous, b"")).get(index, 0) + len(fields.get(kinds, b""))
                yield Record(batch, last_index, fields.get(data, b""), fields.get(checkpointed, 0))
