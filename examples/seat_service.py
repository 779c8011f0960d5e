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
    except (roamtree.AlreadyExists, roamtree.ConditionNotMet) as no:
        if no.entry is None or no.entry.value != value.encode():
            raise


def hold(seat, buyer, seconds=HOLD_SECONDS):
    with unless_already(f"held by {buyer}"):
        once(index.insert, seat, f"held by {buyer}", ttl=float(seconds))
    return f"held by {buyer}"


def extend(seat, buyer, seconds=HOLD_SECONDS):
    once(index.put, seat, f"held by {buyer}", if_value=f"held by {buyer}", ttl=float(seconds))
    return "extended"


def buy(seat, buyer):
    with unless_already(f"sold to {buyer}"):
        once(index.put, seat, f"sold to {buyer}", if_value=f"held by {buyer}")
    return "sold"


def release(seat, buyer):
    once(index.delete, seat, if_value=f"held by {buyer}")
    return "released"


def sell(event, buyer, order, seats=4):
    rows = [roamtree.Span(f"{event}/{row}/", 1, 10, width=2) for row in "ABC"]
    sold = f"sold to {buyer} in order {order}"
    limit = roamtree.steps.add(f"bought/{event}/{buyer}", int(seats), max=SEATS_FOR_EACH_BUYER)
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
    return "over your limit" if no.step == limit else "that order is somebody else's"


def taken(event_or_row):
    rows = index.scan(prefix=event_or_row + "/")
    return "\n".join(f"{row.key.decode()}: {row.value.decode()}" for row in rows)


def respond(action):
    try:
        return HTTPStatus.OK, action()
    except roamtree.AlreadyExists as late:
        return HTTPStatus.CONFLICT, f"too late: {late.entry.value.decode()}"
    except roamtree.ConditionNotMet:
        return HTTPStatus.CONFLICT, "you do not hold that seat"
    except roamtree.No as no:
        return HTTPStatus.CONFLICT, str(no)
    except (roamtree.Refused, roamtree.Unknown) as error:
        return HTTPStatus.SERVICE_UNAVAILABLE, str(error)


class BoxOffice(BaseHTTPRequestHandler):
    """GET /EVENT or /EVENT/ROW lists seats. POST /EVENT/ROW/SEAT/ACTION?buyer=NAME changes one.

    POST /EVENT/sell?buyer=NAME&order=ID&seats=N sells the best that are together.
    """

    ACTIONS = {"hold": hold, "extend": extend, "buy": buy, "release": release, "sell": sell}

    def do_GET(self):
        self.answer(lambda: taken(self.path.strip("/")))

    def do_POST(self):
        url = urlsplit(self.path)
        seat, _, action = url.path.strip("/").rpartition("/")
        self.answer(lambda: self.ACTIONS[action](seat, **dict(parse_qsl(url.query))))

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
