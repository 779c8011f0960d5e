"""worker.py PORT: does the action that each line of its input names, and prints a number for it."""

import sys

import limits
import redis

port = int(sys.argv[1])
lock = redis.Redis("127.0.0.1", port).lock("seat", timeout=3600)
storage = limits.storage.storage_from_string(f"redis://127.0.0.1:{port}")
limiter = limits.strategies.FixedWindowRateLimiter(storage)
actions = {
    "lock": lambda: lock.acquire(blocking=False),
    "extend": lambda: lock.extend(3600),
    "unlock": lambda: lock.release() is None,
    "hit": lambda: limiter.hit(limits.parse("5/hour"), "alice"),
}
print("ready", flush=True)
for line in sys.stdin:
    print(int(actions[line.strip()]()), flush=True)
