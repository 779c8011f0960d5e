"""Runs a recorded client's jobs."""

import os
import threading
import traceback
from collections.abc import Callable

Job = Callable[[], None]


def repeat_for_ever(name: str, jobs: list[Job], rest: Job = lambda: None) -> None:
    """Gives each job a thread. An error ends the process, with a line that nemesis.py looks for."""

    def die(*_: object) -> None:
        print("DIED:", name, traceback.format_exc(), flush=True)
        os._exit(1)

    def repeat(job: Job) -> None:
        while True:
            job()
            rest()

    threading.excepthook = die
    for job in jobs:
        threading.Thread(target=repeat, args=[job], daemon=True).start()
    threading.Event().wait()
