"""Reads holds that have the same end, in several groups, while they end."""
import contextlib
import roamtree
from roamtree import steps


def find_fault(cluster):
    index = roamtree.Client(cluster.addresses)
    index.load({f"k{row:04}": "filler" for row in range(3000)})
    for hundred in range(30):
        with contextlib.suppress(roamtree.Refused):
            index.prepare(f"k{hundred:02}", f"k{hundred:02}z", seconds=600)
    seats = [f"k{hundred:02}50/seat" for hundred in range(30)]

    def groups():
        return [index.explain_get(seat).path[-1].group for seat in seats]

    for turn in range(40):
        before = groups()
        index.atomic([steps.put(seat, "held", ttl=0.4) for seat in seats])
        entries = [index.get_entry(seat) for seat in seats]
        if not all(entries) or len({entry.expires_at for entry in entries}) > 1:
            continue
        while any(found := list(index.atomic([steps.get(seat) for seat in seats]))):
            if not all(found) and groups() == before:  # A move would be T19.
                return f"in turn {turn + 1}, one atomic missed {found.count(None)} of 30 holds with the same end"
