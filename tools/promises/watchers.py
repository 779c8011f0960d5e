"""watchers.py NAME: three recorded watchers, and dumps of one instant. It runs until it is killed.

The dumps go to NAME.log, as scans. Each watcher writes NAME.KIND.watch, for streams.go to judge:

    begin TIME FROM TO            a watch begins, with the rows
    put KEY VALUE PREVIOUS        PREVIOUS is `?` if it was not told
    delete KEY - PREVIOUS         and likewise `expire`
    delete-range FROM TO ?
    token TIME, instant TIME      the lines above had come by then
    behind TIME                   it was told to begin again

As the manual advises, changes are stored only together with the token that follows them.
"""

import os
import random
import subprocess
import sys
import time

import roamtree
from jobs import repeat_for_ever
from record import NO, REFUSED, append, claim, instant, key_at, name_in, now, short_value

NAME, PROGRAM = sys.argv[1], os.environ["PROGRAM"]


class Record:
    """Of one watch, from its rows until it falls behind."""

    def __init__(self, kind: str, low: str, high: str) -> None:
        self.path = f"{NAME}.{kind}.watch"
        self.lines = [f"begin {now()} {low} {high}\n"]

    def change(self, kind: str, key: str, value: str = "-", previous: str = "?") -> None:
        values = (
            text if text in ("-", "?") else short_value(key, text) for text in (value, previous)
        )
        self.lines.append(f"{kind} {name_in(key)} {' '.join(values)}\n")

    def store(self, word: str) -> None:
        append(self.path, "".join(self.lines) + f"{word} {now()}\n")
        self.lines = []

    def forget_changes(self) -> None:
        self.lines = [text for text in self.lines[:1] if text.startswith("begin")]


def watch_by_command(kind: str, low: str, high: str, chance_of_a_kill: float) -> None:
    record, start = Record(kind, low, high), ["--with-rows"]
    while True:
        command = [PROGRAM, "watch", "--from", low, "--to", high, *start]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as process:
            for text in process.stdout:
                words = text[:-1].split("\t")
                if words[0] != "resume":
                    record.change(*words)
                    continue
                record.store("token")
                start = ["--resume", words[1]]
                if random.random() < chance_of_a_kill:
                    process.kill()
                    break
            message, code = process.stderr.read(), process.wait()
        record.forget_changes()
        if (
            code == NO
        ):  # After exit code 3 the last token is tried, which tells the two causes apart.
            record.store("behind")
            return
        if code not in (REFUSED, -9):
            claim("G67", False, f"watch exited {code}: {message[-200:]}")
        time.sleep(random.choice([0, 0, 0.3, 3]) if code == -9 else 0.1)


def steady() -> None:
    watch_by_command("steady", "k", "l", 0)


def resumed() -> None:
    low, high = random.randrange(20_000), random.randrange(70_000, 100_000)
    watch_by_command("resumed", key_at(low)[:4], key_at(high)[:4], 0.02)


def whole_instants() -> None:
    record = Record("instants", "k", "l")
    start = {"with_rows": True}
    with roamtree.Client() as client:
        while True:
            try:
                for batch in client.watch("k", "l", whole_instants=True, **start):
                    for change in batch.changes:
                        fields = change.key, change.value or change.end, change.previous
                        record.change(change.kind, *((text or b"-").decode() for text in fields))
                    if batch.in_force:
                        record.store("instant")
                        start = {"resume": batch.token}
            except roamtree.FellBehind:
                record.forget_changes()
                record.store("behind")
                return
            except roamtree.Refused:
                record.forget_changes()
                time.sleep(0.1)


def dump_an_instant() -> None:
    sent = now()
    command = [PROGRAM, "dump", "--at-one-instant"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode == 0:
        append(NAME + ".log", instant(result.stdout, sent, now()))
    elif result.returncode != REFUSED:
        claim("G70", False, f"dump exited {result.returncode}: {result.stderr[-200:]}")
    time.sleep(random.uniform(0.5, 4))


repeat_for_ever(NAME, [steady, resumed, whole_instants, dump_an_instant])
