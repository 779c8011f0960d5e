"""The shop's calls (shop.py) as commands of this machine's gateway."""

import contextlib
import random
from collections.abc import Callable
from typing import Any

from redis_link import Redis

Line = dict[str, Any]
OPERATIONS = ("atomic", "claim", "add", "touch", "take", "count", "delete-range")
# ARGV has each key's delta. It is for adds that have no bounds.
ADD_SCRIPT = """local sums = {}
for index, key in ipairs(KEYS) do sums[index] = tostring(redis.call('incrby', key, ARGV[index])) end
return sums"""


def has_operations() -> bool:
    """An older gateway has not."""
    with contextlib.suppress(OSError), contextlib.closing(Redis("none")) as link:
        return "rt.claim" in link.call("COMMAND", "LIST")  # type: ignore[operator]
    return False


def words_of(step: Line) -> list[Any]:
    words = [step["op"], step["key"], *(step[name] for name in ("value", "delta") if name in step)]
    for name, word in (("min", "MIN"), ("max", "MAX"), ("ttl_ms", "PX")):
        words += [word, step[name]] if name in step else []
    return words + (["PERSIST"] if step["op"] == "touch" and "ttl_ms" not in step else [])


def command_of(call: Line) -> list[Any]:
    steps = [word for step in call.get("steps", []) for word in words_of(step)]
    match call["op"]:
        case "atomic":
            return ["RT.ATOMIC", *steps]
        case "claim":
            words = ["RT.CLAIM", call["count"], call["value"]]
            words += ["PX", call["ttl_ms"]] if "ttl_ms" in call else []
            words += ["NOSINGLE"] if call["leave_no_single"] else []
            for span in call["spans"]:
                words += ["SPAN", span["prefix"], span["first"], span["last"]]
            return [*words, "WITH", *steps]
        case "take":
            return ["RT.TAKE", call["from"], call["to"], call["limit"]]
        case "count":
            return ["RT.COUNT", call["from"], call["to"]]
        case "delete-range":
            return ["RT.DELRANGE", call["from"], call["to"]]
    return ["RT.ATOMIC", *words_of(call)]


def as_transaction(call: Line) -> list[list[Any]] | None:
    """Redis's own commands for it, if there are any. The last one's reply has a value for each step."""
    steps = call["steps"] if call["op"] == "atomic" else []
    keys = [step["key"] for step in steps]
    if steps and all(step["op"] == "get" for step in steps):
        return [["multi"], *(["get", key] for key in keys), ["exec"]]
    if steps and all(step.keys() == {"op", "key", "delta"} for step in steps):
        return [["eval", ADD_SCRIPT, len(keys), *keys, *(step["delta"] for step in steps)]]
    return None


def found(value: str | None) -> Line:
    return {} if value is None else {"found": str(value)}


def result_of(call: Line, reply: Any) -> Line:
    if call["op"] == "take":
        return {"rows": reply} if reply else {"outcome": "no"}
    if call["op"] in ("count", "delete-range"):
        return {"count": int(reply)} if call["op"] == "count" else {}
    if reply[0] == "sold-out":
        return {"outcome": "no"}
    if reply[0] == "failed":
        number = {"failed_step": int(reply[1])} if "steps" in call else {}
        return {"outcome": "no"} | number | found(reply[2])
    values = iter(reply[-1])
    if "steps" not in call:
        return found(next(values, None))
    steps = [s | found(next(values) if s["op"] in ("add", "get") else None) for s in call["steps"]]
    rows = {"rows": [[key, call["value"]] for key in reply[1]]} if call["op"] == "claim" else {}
    return {"steps": steps} | rows


def exchange(commands: list[list[Any]], read: Callable[[Any], Line], writes: bool = True) -> Line:
    """Sends the commands, and returns what `read` makes of the last reply, or the outcome of a failure."""
    outcome = "refused"
    with contextlib.suppress(OSError), contextlib.closing(Redis("none")) as link:
        outcome = "unknown" if writes else "refused"
        link.send(*([str(word) for word in command] for command in commands))
        reply = [link.reply() for _ in commands][-1]
        if not isinstance(reply, Redis.Error):
            return read(reply)
        outcome = {"REFUSED": "refused", "UNKNOWN": "unknown"}.get(reply.split()[0], "bad_input")
    return {"outcome": outcome}


def answer_at_gateway(call: Line, request_id: object = None) -> Line:
    """Makes the call, and returns the fields of its result."""
    transaction = None if request_id or random.random() < 0.3 else as_transaction(call)
    commands = transaction or [(["RT.ONCE", request_id] if request_id else []) + command_of(call)]
    return exchange(commands, lambda reply: result_of(call, ["done", reply] if transaction else reply),
                    writes=call["op"] != "count")


def admit_at_gateway(floors: list[Any], limit: Any, count: int, request_id: str) -> Line:
    """Claims keys apart within a limit, with the request's ID for their value."""
    def span(each: Any) -> list[str]:
        return [each.prefix, f"{each.first:0{each.width}}", f"{each.last:0{each.width}}"]

    def read(reply: Any) -> Line:
        return {"outcome": "done", "keys": reply[1] + reply[2][0]} if reply[0] == "done" else {"outcome": "no"}

    spans = [word for floor in floors for word in ["SPAN", *span(floor)]]
    return exchange([["RT.ONCE", request_id, "RT.CLAIM", count, request_id, "APART", *spans,
                      "WITH", "INSERT-ANY", *span(limit), count, request_id]], read)
