"""worker.py PORT: does the action that each line of its input names, and prints a number for it."""

import sys

import redis

lock = redis.Redis("127.0.0.1", int(sys.argv[1])).lock("seat", timeout=3600)
actions = {
    "lock": lambda: lock.acquire(blocking=False),
    "extend": lambda: lock.extend(3600),
    "unlock": lambda: lock.release() is None,
}
print("ready", flush=True)
for line in sys.stdin:
    print(int(actions[line.strip()]()), flush=True)
