"""Damage that no sound replica can repair, and damage that nothing but the scrub would find."""

import re
import shutil
import struct

import pytest
from harness import BAD_INPUT, PATIENTLY, UNKNOWN, wait_until
from log_records import records_of
from store_files import (ITEM_HEADER, LMDB_FILES, PAGE, PAGE_FILES, committed_entries, in_either_format, is_page_file,
                         roots_of)
from test_disk_faults import log_blocks
from test_orphans import back_up_orphans

# So few that they stay in one group.
ROWS = {f"k{number:05}": f"value-{number:05}-{'v' * 50}" for number in range(1000)}


def store_holding(server, key):
    stores = server.disk.glob("nodes/*.lmdb")
    return next((store for store in stores if ROWS[key].encode() in store.read_bytes()), None)


def rot(server, key):
    """Changes one byte of the key's row, in place. Returns the store."""
    store = store_holding(server, key)
    with store.open("r+b") as file:
        for row in re.finditer(ROWS[key].encode(), file.read()):
            file.seek(row.start())
            file.write(b"w")
    return store


def checkpointed_fleet(new_fleet, flags=None):
    fleet = new_fleet(3, flags or {})
    fleet("load", "-", *PATIENTLY, stdin="".join(f"{key}\t{value}\n" for key, value in ROWS.items()))

    # Rows are in the file some time before their checkpoint is committed.
    def is_checkpointed(server):
        store = store_holding(server, max(ROWS))
        return store and committed_entries(store) > 10

    # More writes would bring that sooner, but would also make the rows move.
    wait_until(lambda: all(map(is_checkpointed, fleet.servers)))
    return fleet


def rows_of(fleet):
    lines = fleet("dump", *PATIENTLY).stdout.splitlines()
    return dict(line.split("\t") for line in lines if line.startswith("k"))


def await_quarantine(fleet):
    fleet.await_status(lambda status: any("run `roamtree rescue`" in note for note in status["notes"]))


def leave_one_damaged_copy(fleet, last):
    fleet.kill(*fleet.servers)
    rot(last, "k00500")
    last.start()
    await_quarantine(fleet)
    fleet.await_status(lambda status: any(s["replicas"] == len(status["groups"]) for s in status["servers"]))


@pytest.mark.sanitized
@in_either_format
def test_the_last_copy_loses_only_its_damaged_leaf(new_fleet, store_flags):
    fleet = checkpointed_fleet(new_fleet, store_flags)
    last, *lost = fleet.servers
    fleet("put", "k-logged", "after the checkpoint")
    fleet("verify", *PATIENTLY)
    leave_one_damaged_copy(fleet, last)

    rescue = ["rescue", "--lost", ",".join(map(str, lost)), *PATIENTLY]
    assert "It would lose the keys from" in fleet(*rescue, expect=BAD_INPUT).stderr
    [(low, high)] = re.findall(r'LOST: .* from "(\w+)" to "(\w+)"', fleet(*rescue, "--accept-data-loss").stdout)
    kept = {key: value for key, value in ROWS.items() if not low <= key < high}
    assert "k00500" not in kept and len(kept) > len(ROWS) - 100
    for server in lost:
        server.start()
    fleet.await_health()
    assert rows_of(fleet) == {**kept, "k-logged": "after the checkpoint"}
    fleet("verify", *PATIENTLY)
    assert list(last.disk.glob("orphans/*.lmdb"))


@in_either_format
def test_a_copy_that_cannot_be_read_is_not_an_empty_one(new_fleet, store_flags):
    fleet = checkpointed_fleet(new_fleet, store_flags)
    last, *lost = fleet.servers
    leave_one_damaged_copy(fleet, last)
    [copy] = last.disk.glob("quarantine/*.lmdb")
    outage = copy.with_suffix(".lmdb.bad-all")
    outage.touch()
    rescue = ["rescue", "--lost", ",".join(map(str, lost)), "--accept-data-loss"]
    assert f"Cannot read {copy}" in fleet(*rescue, "--timeout", 5, expect=UNKNOWN).stderr

    # A bad sector is damage, and holds nothing up.
    outage.unlink()
    copy.with_suffix(f".lmdb.bad-{copy.read_bytes().rindex(ROWS['k00250'].encode()) // 4096}").touch()
    ranges = re.findall(r'LOST: .* from "(\w+)" to "(\w+)"', fleet(*rescue, *PATIENTLY).stdout)
    kept = {key: value for key, value in ROWS.items() if not any(low <= key < high for low, high in ranges)}
    assert len(kept) > len(ROWS) - 200
    assert rows_of(fleet) == kept


def test_three_copies_damaged_in_different_places_lose_nothing(new_fleet):
    fleet = checkpointed_fleet(new_fleet)
    fleet.kill(*fleet.servers)
    stores = {rot(server, key).name for server, key in zip(fleet.servers, ["k00250", "k00500", "k00750"])}
    assert len(stores) == 1
    for server in fleet.servers:
        server.start()
    await_quarantine(fleet)
    fleet.await_status(lambda status: sum(not group["leader"] for group in status["groups"]) == 1)
    assert "LOST" not in fleet("rescue", "--accept-data-loss", *PATIENTLY).stdout
    fleet.await_health()
    assert rows_of(fleet) == ROWS
    fleet("verify", *PATIENTLY)


def leave_only_a_freed_leaf(store, row, old_leaf):
    """Replaces the row's leaf, spoils its entry in LMDB's index, and zeroes the list of free pages."""
    free_root_at, commit_at, index_leaf, header, node_id = 80, 144, 2, 16, slice(24, 32)
    pages = pages_of(store)
    meta = max(pages[:2], key=lambda page: struct.unpack_from("<Q", page, commit_at))
    pages[struct.unpack_from("<Q", meta, free_root_at)[0]] = bytes(4096)
    [leaf] = [page for page in pages if row.encode() in page]
    pages[pages.index(leaf)] = leaf[:header] + old_leaf[header:]
    for number, page in enumerate(pages):
        own_number, kind, lower = struct.unpack_from("<Q2xHH", page)
        if (own_number, kind) != (number, index_leaf):
            continue
        for pointer in range(header, lower, 2):
            [cell] = struct.unpack_from("<H", page, pointer)
            if page[cell + 8 : cell + 16] == leaf[node_id][::-1]:
                pages[number] = page[:pointer] + b"\xff\xff" + page[pointer + 2 :]
    store.write_bytes(b"".join(pages))


def drop_the_write_of_a_leaf(store, row, old_leaf):
    """In a page file, leaves a sound, old version of the row's leaf under the header of the last."""
    pages = pages_of(store)
    [leaf] = [page for page in pages if row.encode() in page]
    pages[pages.index(leaf)] = leaf[:ITEM_HEADER] + old_leaf[ITEM_HEADER:]
    store.write_bytes(b"".join(pages))


def pages_of(store):
    content = store.read_bytes()
    return [content[at : at + 4096] for at in range(0, len(content), 4096)]


@pytest.mark.parametrize(("count", "has_older_copy"), [(1, True), (100, False)])
@pytest.mark.parametrize(("store_flags", "spoil"), [(PAGE_FILES, drop_the_write_of_a_leaf),
                                                    (LMDB_FILES, leave_only_a_freed_leaf)], ids=["pages", "lmdb"])
def test_a_freed_leaf_hides_neither_another_copy_nor_a_loss(new_fleet, count, has_older_copy, store_flags, spoil):
    fleet = checkpointed_fleet(new_fleet, store_flags)
    damaged, emptied, behind = fleet.servers
    store = store_holding(damaged, "k00500")
    old_leaf = next(page for page in pages_of(store) if ROWS["k00500"].encode() in page)

    def checkpoint(rows):
        metas = pages_of(store)[:2]
        fleet("load", "-", *PATIENTLY, stdin="".join(f"{key}\t{value}\n" for key, value in rows.items()))
        wait_until(lambda: rows[min(rows)].encode() in store.read_bytes() and pages_of(store)[:2] != metas)

    # One row keeps the leaf's fences, and a hundred split it.
    later = {"k00500": "the later value"} | {f"k00500+{number:03}": "w" * 60 for number in range(1, count)}
    checkpoint(later)
    fleet("verify", *PATIENTLY)
    fleet.kill(behind)
    checkpoint({"z": "a missed write"})
    fleet.kill(damaged, emptied)
    spoil(store, later["k00500"], old_leaf)
    lost = [emptied] if has_older_copy else [emptied, behind]
    for server in fleet.servers:
        if server not in lost:
            server.start()
    wait_until(lambda: list(damaged.disk.glob("quarantine/*.lmdb")))
    fleet.await_status(
        lambda status: sum(s["replicas"] == len(status["groups"]) for s in status["servers"]) == 3 - len(lost))
    said = fleet("rescue", "--lost", ",".join(map(str, lost)), "--accept-data-loss", *PATIENTLY).stdout
    ranges = re.findall(r'LOST: .* from "(.+?)" to "(.+?)"', said)
    assert bool(ranges) != has_older_copy, said
    kept = {key: value for key, value in (ROWS | later).items() if not any(low <= key < high for low, high in ranges)}
    assert rows_of(fleet) == kept and len(kept) > len(ROWS) - 100


def spoil_the_last_record(store):
    """Flips a bit in both copies of the last checkpoint's record. See docs/formats/data-directory.md."""
    root_at, commit_at, branch_page, overflows, header = 128, 144, 1, 1, 16
    content = bytearray(store.read_bytes())
    meta = max((0, 4096), key=lambda at: struct.unpack_from("<Q", content, at + commit_at))

    def records_below(page):
        at = page * 4096
        kind, lower = struct.unpack_from("<HH", content, at + 10)
        for [cell] in struct.iter_unpack("<H", content[at + header : at + lower]):
            size, flags, key_size = struct.unpack_from("<IHH", content, at + cell)
            value = at + cell + 8 + key_size
            if kind & branch_page:
                yield from records_below(size)
            elif content[value - key_size : value].startswith(bytes(8)) and key_size > 8:
                start = struct.unpack_from("<Q", content, value)[0] * 4096 + header if flags & overflows else value
                yield start + size // 2

    if is_page_file(store):
        places = [record + 100 for record in roots_of(content)[:2]]
    else:
        places = list(records_below(struct.unpack_from("<Q", content, meta + root_at)[0]))
    assert len(places) >= 2
    for place in places:
        content[place] ^= 1
    store.write_bytes(content)


def rot_earlier_pages(store, key, later_value):
    """Changes one byte of the key's row in each page that is from before a write to its leaf."""
    pages = [page if later_value.encode() in page else page.replace(ROWS[key].encode(), b"w" + ROWS[key][1:].encode())
             for page in pages_of(store)]
    assert pages != pages_of(store)
    store.write_bytes(b"".join(pages))


def note_of_checkpoint(server, store, value):
    """The first record by which the log gives up the value's entry. It is written after the store's commit."""
    records = list(records_of(server, int(store.stem)))
    written = next((record for record in records if value.encode() in record.data), None)
    return written and next((record for record in records if record.checkpointed >= written.last_index), None)


def end_log_before(server, batch):
    """As if the server had been killed just before it wrote that batch."""
    for block in log_blocks(server):
        if block.batch >= batch:
            with block.file.open("r+b") as file:
                file.seek(block.offset)
                file.write(bytes(PAGE))


@pytest.mark.parametrize("case", ["earlier leaf whole", "earlier leaf damaged", "earlier leaf damaged, last copy",
                                  "earlier leaf damaged, entries kept, last copy"])
@in_either_format
def test_stale_rows_come_from_a_last_checkpoint_that_has_lost_its_record(new_fleet, case, store_flags):
    fleet = checkpointed_fleet(new_fleet, store_flags)
    unrecorded, *others = fleet.servers
    stores = {server: store_holding(server, "k00500") for server in fleet.servers}

    # Logs that still had the entries would bring the earlier checkpoint up to date, and no row would be stale.
    def checkpoint(servers, rows):
        [(key, value)] = rows.items()
        fleet("load", "-", *PATIENTLY, stdin=f"{key}\t{value}\n")
        wait_until(lambda: all(note_of_checkpoint(server, stores[server], value) for server in servers))
        return rows

    sold = checkpoint(fleet.servers, {"k00500-seat": "sold to alice"})
    fleet.kill(unrecorded)
    if "entries kept" in case:
        end_log_before(unrecorded, note_of_checkpoint(unrecorded, stores[unrecorded], sold["k00500-seat"]).batch)
    missed = checkpoint(others, {"k00900-seat": "sold to bob"})
    fleet.kill(*others)
    spoil_the_last_record(stores[unrecorded])
    if "damaged" in case:
        rot_earlier_pages(stores[unrecorded], "k00500", sold["k00500-seat"])
    for server in others:
        rot(server, "k00500")
    is_last = "last copy" in case
    left = [unrecorded] if is_last else fleet.servers
    for server in left:
        server.start()
    wait_until(lambda: all(list(server.disk.glob("quarantine/*.lmdb")) for server in left))
    fleet.await_status(
        lambda status: sum(s["replicas"] == len(status["groups"]) for s in status["servers"]) == len(left))
    await_quarantine(fleet)
    lost = ["--lost", ",".join(map(str, others))] if is_last else []
    said = fleet("rescue", *lost, "--accept-data-loss", *PATIENTLY).stdout
    assert "STALE" in said and "LOST" not in said
    assert rows_of(fleet) == ROWS | sold | ({} if is_last else missed)


def test_a_logged_refill_does_not_replace_the_rows_of_a_damaged_leaf(new_fleet, new_cluster, tmp_path):
    other = new_cluster()
    other("load", "-", *PATIENTLY, stdin="".join(f"{key}\tfree\n" for key in ROWS))
    other("backup", tmp_path / "backup", *PATIENTLY)
    fleet = checkpointed_fleet(new_fleet)
    last, *lost = fleet.servers
    fleet("restore", tmp_path / "backup", "--only-absent", *PATIENTLY)
    fleet("verify", *PATIENTLY)
    leave_one_damaged_copy(fleet, last)
    fleet("rescue", "--lost", ",".join(map(str, lost)), "--accept-data-loss", *PATIENTLY)
    rows = rows_of(fleet)
    assert rows.items() <= ROWS.items() and len(rows) > len(ROWS) - 100


def test_a_backup_of_orphans_replaces_no_keys_that_they_lack(new_fleet, new_cluster, tmp_path):
    fleet = checkpointed_fleet(new_fleet)
    last = fleet.servers[0]
    leave_one_damaged_copy(fleet, last)
    shutil.copytree(last.disk / "quarantine", last.disk / "orphans")
    assert "which hold only the keys" in back_up_orphans([last], tmp_path / "backup").stderr

    other = new_cluster()
    other("put", "k00500", "kept", *PATIENTLY)
    assert "--only-absent" in other("restore", tmp_path / "backup", "--replace", expect=BAD_INPUT).stderr
    other("restore", tmp_path / "backup", "--replace", "--from", "k00000", "--to", "k00001", *PATIENTLY)
    assert rows_of(other) == {"k00000": ROWS["k00000"], "k00500": "kept"}
    other("restore", tmp_path / "backup", "--only-absent", *PATIENTLY)
    assert len(rows_of(other)) > len(ROWS) - 100


def test_the_scrub_finds_damage_that_nothing_reads(new_fleet):
    fleet = checkpointed_fleet(new_fleet, {"--scrub-pause": 1})
    server = fleet.servers[0]
    server.pause()
    store = rot(server, "k00500")
    server.resume()
    wait_until(lambda: f"{store} is damaged" in server.log())
    fleet.await_health()
    wait_until(lambda: not list(server.disk.glob("quarantine/*")))
    assert rows_of(fleet) == ROWS
