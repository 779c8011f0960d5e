"""A cluster whose keys lie in several groups, for the operations on several keys."""

from harness import PATIENTLY, lines, wait_until

# Small nodes make groups of little data seem uneven, so that keys move.
SMALL_NODES = ["--node-bytes", 512]
ROWS = 6000
FILLER = "v" * 60


def fill(cluster):
    """Stores the keys 00000 to 05999, and waits until at least three groups share them."""
    cluster("load", "-", *PATIENTLY, stdin=lines((b"%05d" % row, FILLER.encode()) for row in range(ROWS)))
    apart(cluster, "")


def group_of(cluster, absent_key):
    path = cluster("explain", "get", absent_key, *PATIENTLY, expect=None).stdout.splitlines()
    return path[-1][path[0].index("GROUP"):].split()[0]


def by_group(cluster, key):
    found = {}
    for prefix in (f"{row:05}/{key}" for row in range(0, ROWS, 500)):
        found.setdefault(group_of(cluster, prefix), prefix)
    return found


def apart(cluster, key):
    """Three prefixes, in order, which end in `key` and lie in different groups."""
    def three():
        prefixes = tuple(by_group(cluster, key).values())
        return len(prefixes) >= 3 and prefixes[:3]

    return wait_until(three)


def text_of(*rows):
    """Each row's words, with tabs between them."""
    return "".join("\t".join(map(str, row)) + "\n" for row in rows)
