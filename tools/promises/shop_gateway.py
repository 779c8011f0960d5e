"""The shop's calls (shop.py) as commands of this machine's gateway."""

import contextlib
import random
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


def answer_at_gateway(call: Line, request_id: object = None) -> Line:
    """Makes the call, and returns the fields of its result."""
    transaction = None if request_id or random.random() < 0.3 else as_transaction(call)
    commands = transaction or [(["RT.ONCE", request_id] if request_id else []) + command_of(call)]
    outcome = "refused"
    with contextlib.suppress(OSError), contextlib.closing(Redis("none")) as link:
        outcome = "refused" if call["op"] == "count" else "unknown"
        link.send(*([str(word) for word in command] for command in commands))
        reply = [link.reply() for _ in commands][-1]
        if not isinstance(reply, Redis.Error):
            return result_of(call, ["done", reply] if transaction else reply)
        outcome = {"REFUSED": "refused", "UNKNOWN": "unknown"}.get(reply.split()[0], "bad_input")
    return {"outcome": outcome}
