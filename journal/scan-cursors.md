# SCAN's cursors

**Decision.** By default a cursor is a random number of 53 bits, which names a key that one gateway remembers. Anywhere else it is
an error. The cursor that holds the key itself, and is good at any gateway, is now the flag `--long-cursors`. A default must be
right or fail loudly for every client, and only the narrow one is. It stands.

## The problem

The default cursor was the last key, written as a decimal number of any width. It had been tested with redis-py, ioredis and
redis-cli. The first two keep a cursor as a big integer or a string, and for the third the gateway had a special case. A scan of 1,024 keys:

| | Wide cursors | 53 bits |
|---|---|---|
| phpredis 5.3.7 | **100 keys, and no error** | 1,024 |
| go-redis 5 (Debian's, run once by hand) | `strconv.ParseUint: ... value out of range` | 1,024 |
| redis-cli 7.0 `--scan` | 1,024, by the special case | 1,024 |

The wrong guess was that a client which cannot hold a cursor sends back a damaged one, which the checksum would catch. A client
may as well conclude that the scan is over, and then the gateway is never asked.

## The options

| | |
|---|---|
| Choose by the client's name or library | Old clients give neither, and they are the ones at risk |
| Keep cursors in the index | Good at any gateway. But a scan becomes a write, which read-only credentials cannot make |
| Pack the key's first bytes into 53 bits | Needs no state. But keys share long prefixes, and a page would have to hold them all |
| The narrow cursors that there were, as the default | They counted up from a random start. A client that rounds one to 15 digits would land on a neighbour, which is another scan's cursor, and skip keys in silence |
| **A random number for each cursor** | Chosen. With 600,000 kept, a stray number hits one with a chance of 7 in 10¹¹ |

They were kept by count, in one queue, so a quick scan of a large index would push out the one cursor of a slow scan. Now they are kept
by bytes, and a cursor that has been sent back moves to a queue of its own. Only abandoned scans compete with live ones.

The special case for redis-cli, which took 2⁶⁴−1 to mean "this connection's latest page", is deleted. It could itself skip keys,
if a connection interleaved two scans.

The price is that a scan no longer survives a restart, or a pool of connections to several gateways. It gets an error that says so.
With `--long-cursors`, phpredis still loses keys, and the gateway cannot tell. The documents say that beside the flag.
