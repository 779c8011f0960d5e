"""The record's scheme of keys and values, as in recorder.cc, and the two ways to add to it."""

import json, os, random, time, uuid, zlib

DONE, NO, BAD, REFUSED, UNKNOWN, PENDING = range(6)
KEYS, PERIOD = 100000, 12_000_000
SURVEYED = [f"k{i:06}~" for i in range(500, KEYS, 2000)]


def now():
    return time.monotonic_ns() // 1000


def request_id():
    true_ms = (
        time.clock_gettime_ns(5) // 10**6
    )  # CLOCK_REALTIME_COARSE, which shim.cc leaves alone.
    return uuid.UUID(
        int=true_ms << 80
        | 7 << 76
        | random.getrandbits(12) << 64
        | 2 << 62
        | random.getrandbits(62)
    )


def key_at(i):
    return "k%06d" % i


def hot_spot(elapsed):
    return (elapsed // PERIOD * 7919 * 4 + 5000) % (
        KEYS - 2000
    ) + elapsed % PERIOD * 3 // PERIOD * 100


def key_of(name):
    if "LARGE" not in os.environ or len(name) < 7 or ord(name[3]) % 3:
        return name
    key = name[:4] + "=" * 960 + name[4:]
    return key if zlib.crc32(name.encode()) % 2 else key.ljust(1024)


def name_in(key):
    name = key if len(key) < 964 else key[:4] + key[964:].rstrip(" ")
    return name if key == key_of(name) else "CORRUPT"


def value_of(id):
    crc = zlib.crc32(id.encode())
    preloaded = 2400 if "COLD" in os.environ else 60
    filler = preloaded if id == "p" else crc % 7 if crc % 100 else crc % 3001
    if "LARGE" in os.environ and id != "p" and crc % 20 == 1:
        filler = 16383 - len(id) if crc // 20 % 2 else crc % 16001
    return id + "_" + chr(ord("a") + crc % 26) * filler


def id_in(value):
    id = value.split("_")[0]
    return id if value == value_of(id) else "CORRUPT"


def append(path, text):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    os.write(fd, text.encode())
    os.close(fd)


def line(
    op,
    key,
    sent,
    outcome,
    id="-",
    condition="-",
    number=0,
    flags="-",
    timeout=0,
    value="-",
    rows=(),
    answered=None,
):
    answered = 0 if outcome == PENDING else answered or now()
    return (
        f"{op} {id} {key} {condition} {number} {flags} {sent} {answered} {timeout} {outcome} {value}"
        + "".join(f" {k}={v}" for k, v in rows)
        + "\n"
    )


def short_value(key: str, value: str) -> str:
    """The shop's values are recorded as they are."""
    return value if "~" in key else id_in(value)


def copy_of_all(rows: list, flags: str, sent: int, answered: int, ended_by: int = 0) -> str:
    """The line for a scan of all keys. In place of a value it has `ended_by`, if that is given."""
    short = [(name_in(key), short_value(key, value)) for key, value, *_ in rows]
    return line(
        "scan",
        "k",
        sent,
        DONE,
        condition="l",
        flags=flags,
        value=ended_by or "-",
        rows=short,
        answered=answered,
    )


def instant(dump: str, sent: int, answered: int, ended_by: int = 0) -> str:
    """The line for what `roamtree dump` printed, if that is of one instant. One that was restored may lack the holds that end by `ended_by`."""
    return copy_of_all(
        [row.split("\t") for row in dump.splitlines()], "m", sent, answered, ended_by
    )


def claim(promises, held, what, admitted=False):
    """Says that some promises held or not. `admitted` means that the documents name this case as a limit."""
    append(
        "claims.jsonl",
        json.dumps(
            {"Promises": promises.split(), "Held": bool(held), "Admitted": admitted, "What": what}
        )
        + "\n",
    )
    return held
