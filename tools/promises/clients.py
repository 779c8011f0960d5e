"""clients.py KIND NAME EPOCH: the recorded clients that are not recorder.cc. Each writes NAME.log, and runs until it is killed.

python    the Python package: threads, asyncio and forked children
pipeline  the order within a gateway's pipelines, and SCAN's cursors
bulk      `roamtree backup` and `roamtree load`
survey    no record: a new client writes and reads 50 keys, and prints those that failed
"""

import asyncio, glob, itertools, os, random, subprocess as sp, sys, threading, time, traceback
import backup_file, roamtree
from record import *
from redis_link import Redis, outcome_of

KIND, NAME, EPOCH = sys.argv[1], sys.argv[2], int(sys.argv[3])
serials = itertools.count()


def fresh_id():
    return f"{NAME}-{next(serials)}"


def log(*args, **fields):
    append(NAME + ".log", line(*args, **fields))


def in_thread(function):
    threading.Thread(target=function, daemon=True).start()


def die(*_):
    print("DIED:", NAME, traceback.format_exc(), flush=True)
    os._exit(1)


class Call:
    """One call of the Python package, which either kind of client can make, and make again."""

    def __init__(self):
        i, dice = hot_spot(now() - EPOCH) + random.randrange(48) | 2, random.random()
        self.fields, self.options, self.key, self.args = (
            {"timeout": 3_000_000},
            {"timeout": 3},
            key_at(i),
            [],
        )
        self.op = (
            "get"
            if dice < 0.55
            else "scan"
            if dice < 0.7
            else "erase"
            if dice < 0.75
            else "insert"
            if i % 4 == 3
            else "put"
        )
        if self.op == "scan":
            high, reverse, limit = (
                min(KEYS, i + random.choice([10, 40] * 20 + [6000])),
                random.random() < 0.5,
                random.choice([0, 0, 7, 1200]),
            )
            self.args, self.options = (
                [key_of(key_at(high))],
                self.options | {"reverse": reverse, "limit": limit or None},
            )
            self.fields |= {
                "condition": key_at(high),
                "number": limit,
                "flags": "r" if reverse else "-",
            }
        elif self.op != "get":
            self.fields |= {"id": fresh_id(), "flags": "" if self.op == "insert" else "p"}
            if self.op != "erase":
                self.args = [value_of(self.fields["id"])]
            if self.op == "insert":
                self.fields["number"], self.options["ttl"] = 250, 0.25
            else:
                self.options["return_previous"] = True
            if self.op == "erase" or random.random() < 0.5:
                self.fields["flags"] += "i"
                self.options["request_id"] = request_id()
            self.fields["flags"] += "-"

    def start(self, client):
        self.sent, self.rows = now(), []
        if "id" in self.fields:
            log(self.op, self.key, self.sent, PENDING, **self.fields)
        return getattr(client, {"erase": "delete", "get": "get_entry"}.get(self.op, self.op))(
            key_of(self.key), *self.args, **self.options
        )

    def finish(self, result):
        """Returns whether to repeat it."""
        kinds = {
            roamtree.No: NO,
            roamtree.BadInput: BAD,
            roamtree.Refused: REFUSED,
            roamtree.Unknown: UNKNOWN,
        }
        outcome = next(
            (n for kind, n in kinds.items() if isinstance(result, kind)),
            NO if self.op == "get" and not result else DONE,
        )
        entry = result if isinstance(result, roamtree.Entry) else getattr(result, "entry", None)
        log(
            self.op,
            self.key,
            self.sent,
            outcome,
            answered=now(),
            value=id_in(entry.value.decode()) if entry else "-",
            rows=[(name_in(row.key.decode()), id_in(row.value.decode())) for row in self.rows],
            **self.fields,
        )
        if "request_id" not in self.options:
            return False
        self.fields["flags"] += "d"
        return outcome > NO or random.random() < 0.3


def python():
    def blocking(seconds=1e9):
        call, end = Call(), now() + seconds * 1e6
        while now() < end:
            try:
                result = call.start(client)
                if call.op == "scan":
                    call.rows.extend(result)
            except roamtree.Error as error:
                result = error
            if not call.finish(result):
                call = Call()
            time.sleep(0.01)

    async def task():
        call = Call()
        while True:
            try:
                result = call.start(async_client)
                if call.op != "scan":
                    result = await result
                else:
                    [call.rows.append(row) async for row in result]
            except roamtree.Error as error:
                result = error
            if not call.finish(result):
                call = Call()
            await asyncio.sleep(0.02)

    async def tasks():
        await asyncio.gather(*(task() for _ in range(4)))

    global NAME
    client, async_client = roamtree.Client(), roamtree.AsyncClient()
    for job in blocking, blocking, lambda: asyncio.run(tasks()):
        in_thread(job)
    while True:
        time.sleep(2)
        suffix = f"f{next(serials)}"
        if (child := os.fork()) == 0:
            NAME += suffix
            blocking(1)
            os._exit(0)
        if code := os.waitpid(child, 0)[1]:
            print("DIED: a child of", NAME, code, flush=True)


def pipeline():
    """One connection at a time writes these keys, in order, and reads each back. Another reads them in the opposite order."""
    names = [
        f"{key_at(i)}#{NAME.replace('.', '')}!" for i in (1700, 21700, 41700, 61700, 81700, 91700)
    ]
    batch_of, unknown, ordered = {None: -1}, set(), set()
    held = {"W3": itertools.count(), "W4": itertools.count()}

    def check(promise, holds, what):
        if not holds or next(held[promise]) % 500 == 0:
            claim(promise, holds, what if not holds else "pipelines")

    def log_get(name, sent, reply):
        log(
            "get",
            name,
            sent,
            outcome_of(reply),
            value=id_in(reply) if outcome_of(reply) == DONE else "-",
        )

    def write(overlap):
        link = Redis(overlap)
        for _ in range(50):
            ids = list(
                itertools.islice(
                    (id for id in iter(fresh_id, None) if len(value_of(id)) < 100), len(names)
                )
            )
            batch, sent, failure, before = next(serials), now(), None, None
            if overlap != "all":
                ordered.add(batch)
            for name, id in zip(names, ids):
                batch_of[value_of(id)] = batch
                unknown.add(value_of(id))
                log("put", name, sent, PENDING, id=id)
            link.send(
                *(
                    command
                    for name, id in zip(names, ids)
                    for command in (["SET", name, value_of(id)], ["GET", name])
                )
            )
            for name, id in zip(names, ids):
                wrote = link.reply()
                log("put", name, sent, outcome_of(wrote), id=id)
                if outcome_of(wrote) != UNKNOWN:
                    unknown.remove(value_of(id))
                # The writes of one batch are in doubt together, and `observe` checks their order.
                shares_doubt = outcome_of(wrote) == UNKNOWN and wrote == before
                if failure and overlap != "all" and not shares_doubt:
                    check("W4", outcome_of(wrote) == REFUSED, f"{id} got {wrote} behind {failure}")
                before = wrote
                log_get(name, sent, read := link.reply())
                if wrote == "OK" and outcome_of(read) <= NO:
                    check(
                        "W3",
                        read == value_of(id) or read in unknown,
                        f"{name} held {read} after {id}, under {overlap}",
                    )
                elif outcome_of(wrote) > NO:
                    check(
                        "W4",
                        outcome_of(read) == REFUSED,
                        f"a read of {name} got {read} behind {wrote}, under {overlap}",
                    )
                failure = failure or next((r for r in (wrote, read) if outcome_of(r) > NO), None)
            time.sleep(0.01)

    def observe(_):
        link = Redis("none")
        for _ in range(200):
            sent, newest = now(), -1
            link.send(*(["GET", name] for name in reversed(names)))
            for name in reversed(names):
                log_get(name, sent, read := link.reply())
                if outcome_of(read) > NO:
                    continue
                check(
                    "W3",
                    batch_of[read] >= newest or read in unknown,
                    f"{name} held {read} when a later key had batch {newest}",
                )
                if batch_of[read] in ordered:
                    newest = max(newest, batch_of[read])
            time.sleep(0.01)

    def scan(overlap):
        link, prefix = (
            Redis(overlap),
            key_at(hot_spot(now() - EPOCH) if random.random() < 0.7 else random.randrange(KEYS))[
                :4
            ],
        )
        sent, cursor, rows, outcome, count = (
            now(),
            "0",
            [],
            REFUSED,
            str(random.choice([3, 20, 100, 1024])),
        )
        for _ in range(5000):
            link.send(["SCAN", cursor, "MATCH", prefix + "*", "COUNT", count])
            reply = link.reply()
            if outcome_of(reply) == BAD:
                outcome = BAD
                break
            if outcome_of(reply) != DONE or random.random() < 0.05:
                continue  # As if the page were lost, it sends the cursor again.
            cursor, rows = reply[0], rows + [(name_in(key), "?") for key in reply[1]]
            if cursor == "0":
                outcome = DONE
                break
        log(
            "scan",
            prefix,
            sent,
            outcome,
            condition=prefix[:3] + chr(ord(prefix[3]) + 1),
            flags="c",
            rows=rows,
        )

    def again_and_again(job):
        while True:
            try:
                job(random.choice(["none", "reads", "reads", "all"]))
            except OSError:
                pass
            time.sleep(0.1)

    for job in write, observe, scan:
        in_thread(lambda job=job: again_and_again(job))
    threading.Event().wait()


def bulk():
    def command(*words, **how):
        return sp.run(
            [os.environ["PROGRAM"], "--timeout", random.choice(["0.3", "2"]), *words],
            capture_output=True,
            text=True,
            **how,
        )

    def backups(path, *flags):
        good = None
        while True:
            sent, result, answered = now(), command("backup", path, *flags), now()
            data = open(path, "rb").read() if os.path.exists(path) else None
            if result.returncode == 0:
                kind = "mf" if backup_file.is_of_an_instant(good := data) else "b"
                append(NAME + ".log", copy_of_all(backup_file.rows_in(data), kind, sent, answered))
            else:
                claim(
                    "K2",
                    result.returncode == REFUSED and data == good and not glob.glob(path + ".*"),
                    f"backup exited {result.returncode}: {result.stderr[-200:]}",
                )
            time.sleep(random.uniform(1, 6) if result.returncode == 0 else 0.5)

    if "--plain-scan" in command("backup", "--help").stdout:
        in_thread(lambda: backups(NAME + ".backup", "--plain-scan"))
        in_thread(lambda: backups(NAME + ".instant.backup"))
    else:  # The program of an earlier release.
        in_thread(lambda: backups(NAME + ".backup"))
    while True:
        rows = [
            (f"{key_at(random.randrange(KEYS))}.{id}", id)
            for id in (fresh_id() for _ in range(random.choice([1, 10, 150])))
        ]
        sent = now()
        append(
            NAME + ".log",
            "".join(line("put", name, sent, PENDING, id=id, flags="l") for name, id in rows),
        )
        result = command(
            "load", "-", input="".join(f"{key_of(name)}\t{value_of(id)}\n" for name, id in rows)
        )
        if result.returncode not in (DONE, REFUSED, UNKNOWN):
            print("DIED: roamtree load", result.returncode, result.stderr, flush=True)
        else:
            append(
                NAME + ".log",
                "".join(
                    line(
                        "put",
                        name,
                        sent,
                        result.returncode,
                        id=id,
                        flags="l",
                        timeout=int(float(result.args[2]) * 1e6),
                    )
                    for name, id in rows
                ),
            )
        time.sleep(1)


def survey():
    async def attempt(client, name):
        try:
            await client.put(key_of(name), value_of("survey"), request_id=request_id())
            await client.get(key_of(name))
        except roamtree.Error as error:
            print(name, error)

    async def all_keys():
        async with roamtree.AsyncClient(timeout=3) as client:
            await asyncio.gather(*(attempt(client, name) for name in SURVEYED))
            try:
                [row async for row in client.scan("k", "l")] if NAME == "whole" else None
            except roamtree.Error as error:
                print("scan", error)

    asyncio.run(all_keys())


threading.excepthook = die
try:
    globals()[KIND]()
except Exception:
    die()
