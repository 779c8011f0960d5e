#!/usr/bin/python3
"""A box office over HTTP, on roamtree's Python client. docs/tutorial.md builds it step by step.

    ROAMTREE_CLUSTER=HOST:PORT seat_service.py HTTP_PORT

It keeps nothing itself, so any number may run. It takes a buyer's name on trust; yours must not.
"""

import sys
from contextlib import contextmanager
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import roamtree

HOLD_SECONDS = 600
SEATS_FOR_EACH_BUYER = 6
SEATS_IN_CARTS = 3
EVENTS, ROWS, SEATS_IN_A_ROW = {"gala"}, "ABC", 10
SEATS = {f"{event}/{row}/{number:02}"
         for event in EVENTS for row in ROWS for number in range(1, SEATS_IN_A_ROW + 1)}
NOT_HELD, OVER_LIMIT = "you do not hold that seat", "over your limit"

index = roamtree.Client()


def once(write, *arguments, **options):
    """Makes a write at most once, however often it has to be sent."""
    request_id = roamtree.new_request_id()
    try:
        return write(*arguments, request_id=request_id, **options)
    except roamtree.Unknown as unknown:
        try:
            return write(*arguments, request_id=request_id, **options)
        except roamtree.Refused:
            # That says nothing about the first attempt.
            raise unknown from None


@contextmanager
def unless_already(value):
    """Takes a "no" for a "yes" if the seat has this value, which an earlier request gave it."""
    try:
        yield
    except roamtree.AlreadyExists as no:
        if no.entry.value != value.encode():
            raise


def hold(seat, buyer, seconds=HOLD_SECONDS):
    with unless_already(f"held by {buyer}"):
        once(index.insert, seat, f"held by {buyer}", ttl=float(seconds))
    return f"held by {buyer}"


def extend(seat, buyer, seconds=HOLD_SECONDS):
    once(index.put, seat, f"held by {buyer}", if_value=f"held by {buyer}", ttl=float(seconds))
    return "extended"


def buy(seat, buyer):
    held = roamtree.steps.expect(seat, f"held by {buyer}")
    sold = roamtree.steps.put(seat, f"sold to {buyer}")
    try:
        once(index.atomic, [held, sold, within_limit(seat.partition("/")[0], buyer, 1)])
    except roamtree.StepFailed:
        # If several steps fail, any of them may be named. So the seat tells what happened.
        if (found := index.get(seat)) != sold.value:
            raise roamtree.No(OVER_LIMIT if found == held.value else NOT_HELD) from None
    return "sold"


def within_limit(event, buyer, seats):
    """The step that counts a buyer's seats. Every sale must include it."""
    return roamtree.steps.add(f"bought/{event}/{buyer}", seats, max=SEATS_FOR_EACH_BUYER)


def release(seat, buyer):
    once(index.delete, seat, if_value=f"held by {buyer}")
    return "released"


def sell(event, buyer, order, seats=4):
    rows = [roamtree.Span(f"{event}/{row}/", 1, SEATS_IN_A_ROW, width=2) for row in ROWS]
    sold = f"sold to {buyer} in order {order}"
    limit = within_limit(event, buyer, int(seats))
    record = roamtree.steps.insert(f"order/{event}/{order}", buyer)
    try:
        keys = once(index.claim, rows, int(seats), sold, steps=[limit, record]).keys
    except (roamtree.SoldOut, roamtree.StepFailed) as no:
        if index.get(record.key) != record.value:
            raise roamtree.No(reason_for(no, limit)) from None
        # An earlier request made this order, and its answer was lost.
        keys = [row.key for row in index.scan(prefix=event + "/") if row.value == sold.encode()]
    return "sold " + b" ".join(keys).decode()


def reason_for(no, limit):
    if isinstance(no, roamtree.SoldOut):
        return "sold out"
    return OVER_LIMIT if no.step == limit else "that order is somebody else's"


def cart(event, buyer, seats=2, seconds=HOLD_SECONDS):
    rows = [roamtree.Span(f"{event}/{row}/", 1, SEATS_IN_A_ROW, width=2) for row in ROWS]
    slots = roamtree.Span(f"cart/{event}/{buyer}/", 1, SEATS_IN_CARTS, width=1)
    limit = roamtree.steps.insert_any(slots, int(seats), "", ttl=float(seconds))
    try:
        held = once(index.claim, rows, int(seats), f"held by {buyer}", ttl=float(seconds), steps=[limit])
    except (roamtree.SoldOut, roamtree.StepFailed) as no:
        raise roamtree.No(reason_for(no, limit)) from None
    return "held " + b" ".join(held.keys).decode()


def taken(event_or_row):
    rows = index.scan(prefix=event_or_row + "/")
    return "\n".join(f"{row.key.decode()}: {row.value.decode()}" for row in rows)


def respond(action):
    try:
        return HTTPStatus.OK, action()
    except roamtree.AlreadyExists as late:
        return HTTPStatus.CONFLICT, f"too late: {late.entry.value.decode()}"
    except roamtree.ConditionNotMet:
        return HTTPStatus.CONFLICT, NOT_HELD
    except roamtree.No as no:
        return HTTPStatus.CONFLICT, str(no)
    except (roamtree.Refused, roamtree.Unknown) as error:
        return HTTPStatus.SERVICE_UNAVAILABLE, str(error)


class BoxOffice(BaseHTTPRequestHandler):
    """GET /EVENT or /EVENT/ROW lists seats. POST /EVENT/ROW/SEAT/ACTION?buyer=NAME changes one.

    POST /EVENT/sell?buyer=NAME&order=ID&seats=N sells the best that are together.
    POST /EVENT/cart?buyer=NAME&seats=N holds them.
    """

    ACTIONS = {"hold": hold, "extend": extend, "buy": buy, "release": release, "sell": sell,
               "cart": cart}

    def do_GET(self):
        self.answer(lambda: taken(self.path.strip("/")))

    def do_POST(self):
        url = urlsplit(self.path)
        name, _, action = url.path.strip("/").rpartition("/")
        self.answer(lambda: self.act(action, name, dict(parse_qsl(url.query))))

    def act(self, action, name, options):
        if name not in (EVENTS if action in ("sell", "cart") else SEATS):
            raise KeyError(name)
        return self.ACTIONS[action](name, **options)

    def answer(self, action):
        try:
            status, text = respond(action)
        except (KeyError, TypeError, ValueError):
            status, text = HTTPStatus.BAD_REQUEST, self.__doc__
        self.send_response(status)
        self.end_headers()
        self.wfile.write(f"{text}\n".encode())

    def log_message(self, *_):
        pass


ThreadingHTTPServer.request_queue_size = 128
server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), BoxOffice)
print(f"The box office is open on port {sys.argv[1]}.", flush=True)
server.serve_forever()
