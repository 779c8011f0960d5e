# TLS records

**OpenSSL does all of TLS. A record layer of our own was built (d42c7f1), was quicker, and was removed.**
It saved a light client 1.4 to 2.3 µs an operation, about a tenth of its CPU, and a server 0.6 to 1.1 µs. Its price was 170 lines of
protocol on which all secrecy rested, a single cipher suite, and a cipher whose timing may depend on the key where AES instructions are missing.
A team that must audit what it deploys would rather pay the tenth. The cost is paid for each packet, so fuller packets shrink it anyway.

## The problem

In [the account of an operation](../cost-of-an-operation.md), TLS was the largest line in user space that a change of design could remove: about 6 µs for each
record, sent or received, where the cipher needs well under one. For each record OpenSSL 3 allocates a buffer, consults the thread's error queue, calls
through a BIO, and passes the nonce's length and the tag to its provider as parameters that it finds by comparing their names. In a loop that is
quick enough. A client that has just woken finds all of that code out of its cache.

## The options

Nanoseconds to encrypt and decrypt one record: the median of 1,500, in one run on a busy machine. "Cooled" writes to 2 MiB of other memory before each.
No commit holds the program.

| | 200 bytes | cooled | 1,500 bytes | cooled | 16,000 bytes | cooled |
|---|---|---|---|---|---|---|
| `SSL_write` and `SSL_read`, as before | 1,292 | 2,373 | 1,883 | 2,974 | 14,311 | 11,507 |
| Own records, OpenSSL's `EVP` | 972 | 1,012 | 1,042 | 1,562 | 6,930 | 7,541 |
| **Own records, Nettle** | 290 | 961 | 1,281 | 1,382 | 13,990 | 12,719 |
| Own records, Libgcrypt | 310 | 501 | 992 | 2,193 | 5,368 | 5,679 |

- `EVP` needs no new library, but keeps the parameters. In real clients, libcrypto had twice the samples of libssl.
- Libgcrypt is the quickest on large records. It has global state that the application is meant to initialise, which a client library should not ask of its users.
- Nettle, which GnuTLS stands on, is plain functions over a struct, with no allocation and no state of its own.
- The kernel's TLS takes the secrets over in the same way. It is a module that this machine lacks, so a second path would have been needed anyway.

## In a cluster

Two clusters side by side on the same cores, each of 6 servers and 40 clients, with relays forced, at 150,000 `onsale` operations a second. The load average was 60 to 80,
and in the first round both clusters were overloaded. The figures are µs an operation in TLS and in the libraries' unnamed frames, which are mostly
OpenSSL's calls of `malloc` and `strcmp`.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Clients, before | 3.43 | 2.71 | 2.30 |
| Clients, after | 1.15 | 0.95 | 0.85 |
| Servers, before | 2.93 | 2.58 | 2.15 |
| Servers, after | 1.84 | 1.86 | 1.53 |

That profile also showed 0.3 µs at the servers in copying a record's content a byte at a time: GCC 12 does not turn `std::ranges::copy` from a `string_view`
into `memmove`. That was mended, and [a later pair of runs](../cost-of-an-operation.md#afterwards) includes it. All of this is d42c7f1.

## How it was tested

There was one cipher suite, the one that every implementation must have, and no resumption, so what followed a handshake was only data, key updates and alerts.
A unit test talked to OpenSSL's own records from both sides, with padding and key updates. The tests on real processes used Python's `ssl`, and the programs of 72a7bf6.
`tls_records_fuzz` held the key, so it reached what lay behind the tag.

The secrets came from OpenSSL's key log callback, which is its only public way to give them out. The `SSL` object was freed when the handshake ended.
Without AES instructions, Nettle falls back on tables, whose timing may depend on the key.
