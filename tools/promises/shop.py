"""shop.py NAME EPOCH: a recorded client of the operations on several keys. It runs until it is killed.

It holds one short sale after another, each on new keys in four places: the hot spot, where keys split
and move, and three others, which are mostly in other groups. Its keys contain `~`, so check.go passes
over them. It writes NAME.history, in the form of docs/formats/history.md, for books.py to judge.
With the NAME `final`, it only reads what all sales have left.
"""

import itertools
import json
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

import roamtree
from record import KEYS, append, hot_spot, key_at, key_of, now, request_id
from shop_gateway import OPERATIONS, admit_at_gateway, answer_at_gateway, has_operations

Line = dict[str, Any]
NAME, EPOCH = sys.argv[1], int(sys.argv[2])
BUYERS, CALLS_EACH, SEATS = 4, 20, 10
FAILURES = {
    roamtree.No: "no",
    roamtree.BadInput: "bad_input",
    roamtree.Refused: "refused",
    roamtree.Unknown: "unknown",
}
serials = itertools.count()


def word_for(error: roamtree.Error) -> str:
    return next(word for kind, word in FAILURES.items() if isinstance(error, kind))


def ttl_of(line: Line) -> float | None:
    return line["ttl_ms"] / 1000 if "ttl_ms" in line else None


def step_of(step: Line) -> Any:
    make, key = getattr(roamtree.steps, step["op"].replace("-", "_")), step["key"]
    if step["op"] == "add":
        return make(key, step["delta"], min=step.get("min"), max=step.get("max"))
    return make(key, step["value"]) if "value" in step else make(key)


def found(value: bytes | int | None) -> Line:
    if value is None:
        return {}
    return {"found": value.decode() if isinstance(value, bytes) else str(value)}


def text_of(rows: Any) -> list[list[str]]:
    return [[row.key.decode(), row.value.decode()] for row in rows]


def answer(client: roamtree.Client, call: Line, **options: Any) -> Line:
    """Makes the call that a line of a history describes, and returns the fields of its result."""
    steps = [step_of(step) for step in call.get("steps", [])]

    def with_results(results: list[Any]) -> Line:
        return {"steps": [s | found(r) for s, r in zip(call["steps"], results, strict=True)]}

    match call["op"]:
        case "atomic":
            return with_results(client.atomic(steps, **options))
        case "claim":
            won = client.claim(
                [roamtree.Span(span["prefix"], 1, SEATS, width=2) for span in call["spans"]],
                call["count"],
                call["value"],
                ttl=ttl_of(call),
                steps=steps,
                leave_no_single=call["leave_no_single"],
                **options,
            )
            rows = [[key.decode(), call["value"]] for key in won.keys]
            return with_results(won.results) | {"rows": rows}
        case "add":
            return found(client.add(call["key"], call["delta"], max=call["max"], **options))
        case "touch":
            client.touch(call["key"], ttl=ttl_of(call), **options)
        case "put":
            client.put(call["key"], call["value"], **options)
        case "get":
            return found(client.get(call["key"], **options)) or {"outcome": "no"}
        case "take":
            rows = text_of(client.take(call["from"], call["to"], limit=call["limit"], **options))
            return {"rows": rows} if rows else {"outcome": "no"}
        case "count":
            return {"count": client.count(call["from"], call["to"], **options)}
        case "delete-range":
            client.delete_range(call["from"], call["to"], **options)
        case "scan":
            rows = text_of(client.scan(call["from"], call["to"], **options))
            return {"rows": [row for row in rows if "~shop" in row[0]]}
    return {}


def attempt(client: roamtree.Client | None, call: Line, timeout: float, **options: Any) -> bool:
    """Records one call, and returns whether it was answered. A write is also recorded before it is sent.

    With no client, it goes through the gateway.
    """
    line = call | {"note": f"{NAME} {next(serials)} {timeout}", "start": now() * 1000}
    if options:
        line["request_id"] = str(options["request_id"])
    if call["op"] not in ("get", "scan", "count"):
        append(NAME + ".history", json.dumps(line | {"outcome": "unknown"}) + "\n")
    try:
        line |= {"outcome": "done"} | (
            answer(client, call, timeout=timeout, **options)
            if client
            else answer_at_gateway(call, **options)
        )
    except roamtree.Error as error:
        line["outcome"] = word_for(error)
        if entry := getattr(error, "entry", None):
            line |= found(entry.value)
        if isinstance(error, roamtree.StepFailed):
            line["failed_step"] = error.number
    append(NAME + ".history", json.dumps(line | {"end": now() * 1000 + 1000}) + "\n")
    return line["outcome"] in ("done", "no")


def short_deadline() -> float:
    return random.choice([0.001, 0.002, 0.004, 0.02, 0.3])


class Sale:
    def __init__(self, clients: list[roamtree.Client]) -> None:
        self.clients, self.name = clients, f"~shop.{NAME}.{next(serials)}/"
        spots = [hot_spot(now() - EPOCH) + random.randrange(48), *random.sample(range(KEYS), 3)]
        self.places = [self.place(i) for i in random.sample(spots, len(spots))]
        self.halls = [place + "seat/" for place in self.places[:2]]
        self.orders, self.sold = self.places[2] + "order/", self.places[3] + "sold"
        self.accounts = [place + "account" for place in self.places]
        self.has_gateway = has_operations()

    def client_for(self, call: Line) -> roamtree.Client | None:
        takes_gateway = self.has_gateway and call["op"] in OPERATIONS and random.random() < 0.4
        return None if takes_gateway else random.choice(self.clients)

    def place(self, i: int) -> str:
        while key_of(key_at(i)) != key_at(i):  # Among long keys, a short one would be out of order.
            i = (i + 1000) % KEYS
        return key_at(i) + self.name

    def purchase(self) -> Line:
        buyer, seats = f"b{next(serials)}", random.randint(1, 3)
        steps = [
            {"op": "insert", "key": self.orders + buyer, "value": buyer},
            {"op": "add", "key": self.sold, "delta": seats, "max": 3 * SEATS},
        ]
        return {
            "op": "claim",
            "spans": [{"prefix": hall, "first": "01", "last": str(SEATS)} for hall in self.halls],
            "count": seats,
            "value": buyer,
            "leave_no_single": random.random() < 0.3,
            "steps": steps,
        } | random.choice([{}, {}, {"ttl_ms": 200}])

    def transfer(self) -> Line:
        """The accounts start absent, so their sum is always zero."""
        (payer, *payees), amount = random.sample(self.accounts, 3), random.randint(1, 40)
        steps = [{"op": "add", "key": payer, "delta": -2 * amount}]
        steps[0] |= random.choice([{}, {"min": -100}, {"min": -100}])
        steps += [{"op": "add", "key": payee, "delta": amount} for payee in payees]
        return {"op": "atomic", "steps": random.sample(steps, 3)}

    def any_call(self) -> Line:
        def under(prefix: str) -> Line:
            return {"from": prefix, "to": prefix[:-1] + "0"}

        hall = random.choice(self.halls)
        seat = f"{hall}{random.randint(1, SEATS):02}"
        audit = [{"op": "get", "key": key} for key in random.sample(self.accounts, 4)]
        weights, calls = zip(
            (5, self.purchase()),
            (5, self.transfer()),
            (3, {"op": "atomic", "steps": audit}),
            (1, {"op": "add", "key": self.sold, "delta": 1, "max": 3 * SEATS}),
            (1, {"op": "touch", "key": seat} | random.choice([{}, {"ttl_ms": 300}])),
            (2, {"op": "take", "limit": random.randint(1, 3)} | under(self.orders)),
            (1, {"op": "count"} | under(hall)),
            (1, {"op": "scan"} | under(random.choice(self.places))),
            (0.5, {"op": "delete-range"} | under(hall)),
            (3, {"op": "get", "key": random.choice([seat, self.sold, *self.accounts])}),
            strict=True,
        )
        return dict(random.choices(calls, weights)[0])

    def buy(self) -> None:
        for _ in range(CALLS_EACH):
            time.sleep(0.02)
            call = self.any_call()
            if call["op"] in ("get", "scan", "count") or random.random() < 0.4:
                attempt(self.client_for(call), call, 3)
                continue
            name, timeout = request_id(), short_deadline() if random.random() < 0.2 else 3
            for _ in range(8):  # Until it is answered, and sometimes again, through any client.
                is_answered = attempt(self.client_for(call), call, timeout, request_id=name)
                if is_answered and random.random() < 0.7:
                    break
                timeout = 3

    def give_up_writes(self) -> None:
        """Each key is written once, in a hurry. What its writer then reads there must stay so."""
        for _ in range(CALLS_EACH // 2):
            client, key = (
                random.choice(self.clients),
                f"{random.choice(self.places)}once{next(serials)}",
            )
            if not attempt(client, {"op": "put", "key": key, "value": "late"}, short_deadline()):
                any(attempt(client, {"op": "get", "key": key}, 3) for _ in range(8))
            time.sleep(0.04)

    def admit(self) -> None:
        """Claims keys apart, within a limit. roamtree-check has no insert-any, so these have their own record."""
        first, second, third, _ = (place.replace("~shop", "~gate") for place in self.places)
        floors = [roamtree.Span(place + "floor/", 1, SEATS, width=2) for place in (first, second)]
        for _ in range(CALLS_EACH // 2):
            count, name = random.randint(1, 3), request_id()
            limit = roamtree.Span(f"{third}cart{random.randrange(4)}/", 1, 6, width=1)
            line: Line = {"value": str(name), "count": count}
            timeout = short_deadline() if random.random() < 0.3 else 3
            for _ in range(random.choice([1, 2, 8])):
                append(NAME + ".admissions", json.dumps(line | {"outcome": "sent"}) + "\n")
                try:
                    if self.has_gateway and random.random() < 0.4:
                        found = admit_at_gateway(floors, limit, count, str(name))
                    else:
                        won = random.choice(self.clients).claim(
                            floors, count, str(name), apart=True, request_id=name, timeout=timeout,
                            steps=[roamtree.steps.insert_any(limit, count, str(name))],
                        )
                        slots: Any = won.results[0]
                        found = {"outcome": "done", "keys": [key.decode() for key in won.keys + slots]}
                except roamtree.Error as error:
                    found = {"outcome": word_for(error)}
                append(NAME + ".admissions", json.dumps(line | found) + "\n")
                timeout = 3
            time.sleep(0.04)

    def run(self) -> None:
        jobs: list[Callable[[], None]] = [self.buy] * BUYERS + [self.admit] * 2 + [self.give_up_writes]
        threads = [threading.Thread(target=job) for job in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


def wait_for_level_4(client: roamtree.Client) -> None:
    while True:
        try:
            client.add("k001000~level", 1)
            return
        except roamtree.Error:
            time.sleep(0.5)


def die(*_: object) -> None:
    print("DIED:", NAME, traceback.format_exc(), flush=True)
    os._exit(1)


def main() -> None:
    clients = [roamtree.Client(), roamtree.Client(policy="route")]
    if NAME == "final":
        attempt(clients[0], {"op": "scan", "from": "k", "to": "l", "final": True}, 30)
        rows = [row for row in text_of(clients[0].scan("k", "l", timeout=30)) if "~gate" in row[0]]
        append("final.admissions", json.dumps({"rows": rows}) + "\n")
        return
    wait_for_level_4(clients[0])
    while True:
        Sale(clients).run()


threading.excepthook = die
try:
    main()
except Exception:
    die()
