"""The Python package's calls on several keys, blocking and for asyncio."""

import contextlib
import pickle
import time

import pytest
from harness import TIMEOUT_S, request_id
from spread import apart
from test_python import client_type, raised, roamtree  # noqa: F401

steps, Span = roamtree.steps, roamtree.Span
MOST = 2**63 - 1


@pytest.fixture
def index(spread, client_type):  # noqa: F811
    with contextlib.closing(client_type(spread.addresses, credentials=spread.credentials or "",
                                        timeout=TIMEOUT_S)) as client:
        yield client


@pytest.fixture
def prefixes(spread, key):
    return [prefix.encode() for prefix in apart(spread, key)]


def test_atomic(index, prefixes):
    a, b, c = prefixes
    assert index.atomic(iter([
        steps.insert(a, "é", ttl=1000), steps.put(b, b"\0", ttl=5), steps.touch(b, ttl=None),
        steps.add(c, -3, min=-3), steps.expect(b, b"\0"), steps.expect_present(a), steps.get(a),
        steps.delete(a), steps.expect_absent(a), steps.get(a), steps.get(c),
    ])) == [None, None, None, -3, None, None, "é".encode(), None, None, None, b"-3"]
    assert index.get_entry(b) == (b"\0", None, None)

    failing = steps.add(c, 4, max=0)
    no = raised(roamtree.StepFailed, index.atomic, [steps.delete(b), failing])
    no = pickle.loads(pickle.dumps(no))
    assert (no.number, no.step, no.entry.value) == (2, failing, b"-3")
    assert raised(roamtree.StepFailed, index.atomic, [steps.expect_present(a)]).entry is None
    assert "Step 2" in str(raised(roamtree.BadInput, index.atomic, [steps.get(a), steps.add(b, 1)]))

    many = [steps.add(a, 1), steps.add(c, 1)] * 500
    assert "Step 1001" in str(raised(roamtree.BadInput, index.atomic, many + many[:1]))
    once = request_id()
    assert [index.atomic(many, request_id=once)[-2:] for _ in range(2)] == [[500, 497]] * 2


def test_add_and_touch(index, key):
    raised(roamtree.NotFound, index.touch, key, ttl=5)
    assert raised(roamtree.OutOfBounds, index.add, key, -1, min=0).entry is None
    assert index.add(key, MOST, ttl=1000) == MOST
    raised(roamtree.BadInput, index.add, key, 1)
    assert raised(roamtree.OutOfBounds, index.add, key, -1, max=0).entry.ttl > 900
    assert index.add(key, -MOST) == 0
    assert raised(roamtree.ConditionNotMet, index.touch, key, ttl=None, if_value="").entry.value == b"0"
    index.touch(key, ttl=None, if_value="0")
    assert index.get_entry(key) == (b"0", None, None)


def test_claim(index, prefixes):
    a, b, c = prefixes
    spans = [Span(c, 1, 5, 2), Span(a, 255, 258, 2, big_endian=True)]
    limit = [steps.put(b + b"order", "x"), steps.add(b, 4, max=4)]
    claim = index.claim(spans, 4, "alice", ttl=1000, steps=limit, leave_no_single=True)
    assert claim.keys == [a + number.to_bytes(2, "big") for number in range(255, 259)]
    assert claim.results == [None, 4] and abs(claim.expires_at - time.time() - 1000) < 500
    assert raised(roamtree.StepFailed, index.claim, spans, 4, "alice", steps=limit).number == 2
    raised(roamtree.SoldOut, index.claim, spans, 6, "bob")
    assert index.claim(spans * 2048, 1, "bob") == ([c + b"01"], None, [])
    raised(roamtree.BadInput, index.claim, spans * 2048 + spans[:1], 1, "bob")
    raised(roamtree.BadInput, index.claim, [Span(b, 0, 262144, 6)], 1, "bob")
    raised(roamtree.BadInput, index.claim, [Span(b, 1, 262144, 6)], 257, "bob")
    assert len(index.claim([Span(b, 1, 262144, 6)], 256, "bob").keys) == 256


def test_ranges(index, prefixes):
    a, _, c = prefixes
    rows = [roamtree.Row(a + b"%04d" % number, b"job", 4e9) for number in range(1010)]
    index.load(rows)
    assert index.count(a, c) == len(list(index.scan(a, c))) > index.count(prefix=a) == 1010
    assert index.prepare(prefix=a, seconds=1) == 1010
    assert index.take(prefix=a) == rows[:1]
    raised(roamtree.BadInput, index.take, prefix=a, limit=1001)
    taken = index.take(a, a + b"~", limit=1000)
    assert taken == rows[1:1 + len(taken)] != []
    index.delete_range(end=rows[-1].key, prefix=a)
    assert index.take(prefix=a, limit=5) == rows[-1:]
    assert index.take(prefix=a) == []


def test_arguments_of_the_wrong_shape_change_nothing(index, key):
    index.put(key, "1")
    span, delete = Span(key, 1, 2, 1), steps.delete(key)
    for call in [lambda: index.atomic(delete), lambda: index.atomic({delete}),
                 lambda: index.atomic([delete, ("put", key, "x")]), lambda: steps.put(key, 5),
                 lambda: index.add(key, 1.5), lambda: index.add(key, True),
                 lambda: index.add(key, 1, max="4"), lambda: index.touch(key),
                 lambda: index.claim(span, 1, "x"), lambda: index.claim([tuple(span)], 1, "x"),
                 lambda: index.claim([Span(key, "01", "20", 2)], 1, "x"),
                 lambda: index.claim([span], 1, "x", leave_no_single="false"),
                 lambda: index.take(prefix=key, limit=None), lambda: index.delete_range(key, None)]:
        raised(TypeError, call)
    for call in [lambda: index.add(key, MOST + 1), lambda: index.add(key, 1, min=5, max=4),
                 lambda: index.touch(key, ttl=0), lambda: steps.touch(key, ttl=0),
                 lambda: index.claim([span], 2**32 + 1, "x"), lambda: index.claim([], 1, "x"),
                 lambda: index.claim([Span(key, 2**64 + 1, 2, 1)], 1, "x"),
                 lambda: index.take(prefix=key, limit=-1), lambda: index.take(key),
                 lambda: index.delete_range(key), lambda: index.delete_range(prefix="")]:
        raised(roamtree.BadInput, call)
    assert list(index.scan(prefix=key)) == [(key.encode(), b"1", None)]


def test_an_empty_bound_widens_no_removal(index, key):
    index.put(key + "b", "sold")
    for remove in (index.take, index.delete_range):
        raised(roamtree.BadInput, remove, key + "a", "", prefix=key)
        raised(roamtree.BadInput, remove, "", key + "c", prefix=key)
        raised(roamtree.BadInput, remove, key + "a", key + "c", prefix="")
    assert [row.value for row in index.take(key, roamtree.END_OF_KEYS)] == [b"sold"]
    assert index.take(prefix=b"\xff" * 999) == []


def test_insert_any_limits_a_buyer(index, key):
    floor = [Span(f"{key}/floor/", 1, 500, width=3)]
    limit = steps.insert_any(Span(f"{key}/cart/", 1, 3, width=2), 2, "", ttl=600)
    assert index.prepare_spans(floor, seconds=1) == 500
    index.put(f"{key}/floor/002", "taken")
    held = index.claim(floor, 2, "alice", ttl=600, steps=[limit], apart=True)
    assert held.keys == [f"{key}/floor/00{number}".encode() for number in (1, 3)]
    assert held.results == [[f"{key}/cart/0{number}".encode() for number in (1, 2)]]
    with pytest.raises(roamtree.StepFailed, match="too few"):
        index.claim(floor, 2, "alice", ttl=600, steps=[limit], apart=True)


def test_insert_any_spells_binary_spans_as_a_claim_does(index, key):
    span = Span(key, 2**64 - 2, 2**64 - 1, width=9, big_endian=True)
    first = index.claim([span], 1, "").keys[0]
    assert index.atomic([steps.insert_any(span, 1, "")]) == [[first[:-1] + b"\xff"]]
    with pytest.raises(roamtree.BadInput, match="width"):
        steps.insert_any(Span(key, 1, 10, width=1), 1, "")
