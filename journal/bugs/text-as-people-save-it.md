# Files as people save them, names that are not text, and paths in settings

**Decision.** One reader, `cli/text_reader.h`, serves rows, settings and passwords. It takes byte order marks, UTF-16, any line end and blank lines,
and refuses other encodings by name. A header, quotes and padding are stored as they are, and named on standard error, because a dump may hold them.
Names that servers pass on are checked where they enter, and the directory holds them as bytes, so that a log with a bad one parses.
A relative path in settings is taken from the file's folder, and a server refuses to start if the older meaning names something else.

## Text files

`load` kept a byte order mark in the first key, so the first seat could be sold again. It stored big-endian UTF-16 as garbage, and a password kept its mark.

| For a header or quotes | Why not |
|---|---|
| Drop or unquote them | `key<tab>value` and `"a"<tab>"b"` are valid rows, and a JSON string is a usual value |
| Refuse them, and have `dump` escape the first letter | Dumps of earlier releases would no longer load |
| **Store them, and say so** | Chosen. It is the only one under which every dump loads exactly |

Latin-1 is refused and not converted, since its bytes do not say which of the one-byte encodings they are in. A last line with no newline is still refused, since it
may have lost its expiry time. Boost.Locale's `utf.hpp` does the decoding; it is a header, and Boost was a dependency already.

Of 44 variants of a sample, three loaded differently with no message: decomposed accents, a no-break space, and swapped columns. All three are valid rows.

## A zone in Latin-1

Protocol Buffers serialise a `string` that is not UTF-8, and refuse to parse it. A planner took its own report without parsing it, and logged a
directory with its own zone. Every replica then aborted at that entry, at every start.

- `serve` refuses such a zone, machine, address or host name.
- `machine` and `zone` are now `bytes`, which is the same on the wire. So a poisoned log applies, and the planner then writes the mended names. That was tried once, on a cluster that 0.4.0 had poisoned: it served, and verified.
- That change alone would have made a rolling upgrade worse: a new planner would accept an old server's bad name, and log it for old replicas. So the planner escapes it.
- A directory is the only entry with text. It is parsed before it is proposed, so that a mistake stops one server and not all.
- `up --json` and `up --tls` refuse a folder whose path JSON cannot hold. With replacement characters, the output would name a folder that does not exist.

## Paths

`dir = "~/seats"` made a folder named `~`, and any relative path followed the working directory. To go on using the older place wherever it exists
would keep such servers running, but the first start from elsewhere would still find an empty disk. So that start is refused, with both paths in the message.
If neither place exists, the log says where the new folder is.

## Three smaller ones

- A server's certificate must be good for dialling as well as listening, which is now checked at the start.
- A name with both families was dialled only by IPv4. Plain turns through all addresses would make every second dial of `localhost` fail, so the resolver keeps to a family while it connects.
- CLI11 takes `++` for the end of a subcommand, and cannot be told not to. It is given a stand-in with a zero byte, which no argument can hold.

The tests are `tests/test_saved_files.py` and `src/cli/text_reader_test.cc`.
