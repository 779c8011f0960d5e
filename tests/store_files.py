"""Looks into node stores of either format. See docs/formats/data-directory.md."""

import struct

import pytest

PAGE = 4096
PAGE_FILE_MARK = b"RTPAGES\n"
ITEM_HEADER = 16
# The flags of servers whose stores are in each format.
PAGE_FILES, LMDB_FILES = {}, {"--feature-level": 9}
in_either_format = pytest.mark.parametrize("store_flags", [PAGE_FILES, LMDB_FILES], ids=["pages", "lmdb"])


def is_page_file(store):
    with store.open("rb") as file:
        return file.read(len(PAGE_FILE_MARK)) == PAGE_FILE_MARK


def roots_of(metas):
    """Where the first pieces of the last commit's roots begin: the record twice, and the map twice."""
    _, *places = max(struct.unpack_from("<22xQ" + 4 * "Q8x", metas, page) for page in (0, PAGE))
    return [(place >> 28) * ITEM_HEADER + ITEM_HEADER for place in places]


def committed_entries(store):
    """The nodes of the last commit, and in LMDB its other entries too. The file grows before a commit."""
    with store.open("rb") as file:
        metas = file.read(2 * PAGE)
        if not metas.startswith(PAGE_FILE_MARK):
            return max(struct.unpack_from("<120xQ16xQ", metas, page)[::-1] for page in (0, PAGE))[1]
        file.seek(roots_of(metas)[0])
        return struct.unpack("<26xQ", file.read(34))[0]


def pages_of_large_nodes(store):
    """The offsets of the pages that a node has to itself. In LMDB, other large values are among them."""
    data = store.read_bytes()

    def holds_one(offset):
        if not data.startswith(PAGE_FILE_MARK):
            return data[offset + 10:offset + 12] == b"\x04\x00"
        kind, size = struct.unpack_from("<8xI2xH", data, offset)
        return kind == 1 and size > PAGE // 2

    return list(filter(holds_one, range(0, len(data) - PAGE + 1, PAGE)))
