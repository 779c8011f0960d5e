"""Whatever a home logs, its replicas can apply."""

import struct
import time

from hostile import Link, frame


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def number(field, value):
    return varint(field << 3) + varint(value)


def fixed(field, value):
    return varint(field << 3 | 1) + struct.pack("<Q", value)


def message(field, data):
    return varint(field << 3 | 2) + varint(len(data)) + data


def test_a_write_with_an_unknown_field_as_deep_as_can_be_parsed(new_cluster):
    cluster = new_cluster(3)
    cluster("put", "seat", "alice")
    link = Link(cluster.servers[0]["address"])
    link.catch_up()
    unknown = varint(15 << 3 | 3) * 99 + varint(15 << 3 | 4) * 99
    session = fixed(1, 77) + number(2, 1) + number(4, int(time.time() * 1000))
    # A load of the one key "k". Loads are logged as messages, and not in batches.
    load = number(1, 3) + message(2, b"\0\2\0k") + message(4, session) + unknown
    continuation = number(1, 1) + message(2, b"k") + message(4, load) + number(12, 60_000)
    while True:
        link.write(frame(fixed(1, link.cluster) + fixed(2, link.sender) + message(4, continuation)))
        reply = link.await_words("replies")
        if not any(word in reply for word in ("UNAVAILABLE", "OVERLOADED", "IN_DOUBT")):
            break
    assert "status:" not in reply
    cluster("get", "k")
    cluster("verify")
