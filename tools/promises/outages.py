"""Says which keys an outage that the documents admit may stop.

`outages.py FOLDER` falsifies that run's admitted outages, as if they had stopped every key. It exits 1 if that is noticed.
"""

import json
import re
import sys
from pathlib import Path
from typing import NamedTuple

from record import SURVEYED, key_of


class Wait(NamedTuple):
    groups: list[int]  # Those that docs/failures.md lets wait.
    homes: dict[str, int | None]  # Each surveyed key's group before the fault.
    outages: list[dict]  # As `status` lists them, which shows the keys that have moved since.
    other_cause: str = ""  # Any other group may wait too, if `status` gives this cause for it.

    def excuses(self, name: str) -> bool:
        key = key_of(name)
        groups = self.groups + [o["group"] for o in self.outages if o["cause"] == self.other_cause]
        for outage in self.outages:
            if any(r["from"] <= key and (not r["to"] or key < r["to"]) for r in outage["ranges"]):
                # Keys that move to a waiting group, or that it has pinned, wait with it.
                awaited = (
                    re.findall(r"group (\d+)", outage["reason"])
                    if outage["cause"] in ("move_stuck", "pinned")
                    else []
                )
                return any(int(group) in groups for group in [outage["group"], *awaited])
        return self.homes.get(name) in groups


if __name__ == "__main__":
    waits = [
        Wait(*json.loads(text))
        for text in Path(sys.argv[1], "waits.jsonl").read_text().splitlines()
    ]
    is_noticed = not all(wait.excuses(name) for wait in waits for name in SURVEYED)
    print("FAILED" if is_noticed else "PASSED")
    sys.exit(is_noticed)
