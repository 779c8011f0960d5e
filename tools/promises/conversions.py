"""Kills and power cuts while the node stores of an older release are converted to page files."""

from pathlib import Path

from cluster import *
from faults import tests

PAGE_FILE_MARK = b"RTPAGES\n"
MOST_INTERRUPTIONS = 8


def in_nodes(pattern: str) -> list[Path]:
    return [path for s in servers for path in Path(s.disk, "data/nodes").glob(pattern)]


def is_unconverted(store: Path) -> bool:
    try:
        with store.open("rb") as file:
            return file.read(len(PAGE_FILE_MARK)) != PAGE_FILE_MARK
    except FileNotFoundError:
        return False


def are_all_converted() -> bool:
    return not any(map(is_unconverted, in_nodes("*.lmdb")))


def catch_a_conversion() -> bool:
    """Stops every server as soon as one has a draft of rows. A conversion may take only milliseconds."""
    end = now() + 60e6
    while now() < end and not are_all_converted():
        if any(draft.name != "0.conversion" for draft in in_nodes("*.conversion")):
            for s in servers:
                s.send(signal.SIGSTOP)
            return True
        sleep(0.002)
    return False


@tests("O4 G7")
def conversions_interrupted(*_: Server) -> None:
    """Follows `upgrade_held`, and lets the level rise."""
    Run.program = NEW
    start_clients()
    sleep(3)
    if are_all_converted():
        say("  The old program writes page files already.")
        return
    servers[0].kill(signal.SIGTERM)
    start(servers[0])
    cuts = 0
    while cuts < MOST_INTERRUPTIONS and catch_a_conversion():
        cuts += 1
        say("  interrupted:", *in_nodes("*.conversion"))
        if cuts % 2:
            power_off(*servers)
            heal()
        else:
            for s in servers:
                s.kill()
        start(*servers)
        # A start removes the drafts that were left.
        wait(lambda: not in_nodes("*.conversion"), 10)
    expect(
        "O4",
        wait(are_all_converted, 120) and cuts > 0,
        f"every store became a page file, after {cuts} interruptions",
    )
