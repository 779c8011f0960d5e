# Security

Whoever reached a port could pose as a member. The job was to end that without adding to an
operation's packets, wake-ups or system calls. [docs/security.md](../docs/security.md) has the result.

All figures are from the shared 32-core machine at a load average of 60 to 100, so they are CPU times,
and high ones. None has been repeated on a quiet machine, nor on a fleet.

## Where to say no

A write may reach its home through a relay, a server that forwards it, or the top branch. The home
could check it if the continuation carried its caller's role, but then every hop would have to keep
that field honest, and so would every new kind of hop. Servers must trust each other anyway, for Raft.
So a packet is judged once, where it first arrives, and no code above `src/net` authorises anything.

The table lists **fields**, not messages. The dangerous things were not only kinds of message:
`Continuation.path` has a server send a reply, or a lease, to whoever is named, and `Packet.wall_ms` is a
vote on a group's time. A function of `has_...` checks would allow by default whatever was added later.
The lite runtime of Protocol Buffers has no reflection, so protoc's description of a packet is built in,
and the table is laid over the bytes before they are parsed. A test mutates half a million packets to see
that the screen and the parser agree. Another fails until each new field has been given a role.

A server only hangs up. Answering "forbidden" would have meant parsing what was forbidden, and a new
status on every path. The library knows its own role, and says so itself.

## Posing as another client

Clients draw their peer IDs and retry sessions at random, and many may share a certificate.

- **The certificate as the ID** would need one for each process.
- **Half the ID from the certificate** leaves 32 random bits. Sessions of short-lived commands would
  collide within the ten minutes for which they are kept, and a collision is a wrong answer.
- **XOR with a mark of the certificate** can be undone by whoever knows both marks.
- **A hash of the name and the claim,** made by the server, keeps 63 bits and needs nothing of the client.
  It is made once a link. Aliases are even and servers' IDs are odd. This was chosen.

## TLS as a filter

OpenSSL reads from and writes to memory, and the link makes the one `recv` and the one `send` that it
made before. Without TLS, what is added is a null test for each read, write and packet, and a comparison
for the host's quota. That was too little to look for on this machine, and has not been measured.

| `net_bench`, both sides together | CPU |
|---|---|
| A handshake | 6.9 ms |
| Encrypting and decrypting 100, 1,000 and 16,000 bytes | 1.7, 2.1 and 8.6 µs |
| Parsing a packet of four lookups and a write | 0.42 µs |
| The same, screened and given its aliases | 0.90 µs |

So the cost is for each packet rather than each byte, and falls as load fills the packets. The handshake is
the surprise: 64 of them, which one turn may accept, would outlast a good part of a lease. Hence a turn gives
them 5 ms, and a link has 3 s to connect. Nothing is resumed; that is the next thing to try if a crowd's start
is too slow.

## What it costs a cluster

At dc426a5: 3 servers, 8 clients, a million keys, `onsale` at 30,000 a second. Two clusters ran side by
side, so that both met the same noise. Four runs of 8 s each, at a load average of 94, with no errors.

| | In the clear | With TLS |
|---|---|---|
| Servers' CPU an operation | 32.4 µs (29.7 to 34.9) | 34.5 µs (33.0 to 36.6) |
| Clients' CPU an operation | 24.3 µs (20.4 to 29.8) | 30.2 µs (28.8 to 31.2) |
| p99 of lookups | 9.1 to 10.6 ms | 9.1 to 12.2 ms |
| p99 of writes | 16 to 33 ms | 16 to 33 ms |

The servers paid 1 to 11% more in each pair. That understates it a little, since with TLS they happened to send
a tenth fewer packets. The clients' figure is too noisy to trust, and the p99 says more of the machine
than of TLS. An earlier set at the lowest priority was starved, and neither cluster kept the rate.
[On a quiet machine](measurements/figures-of-0.2.0-on-one-machine.md#what-expiry-tls-and-monitoring-cost), with 12 servers, they paid 8% with 20 clients and 19% with 100.

## What the tests found

- **Clients were cut off for taking a detour.** `Continuation.relayed` was listed as a server's, as it had been
  until clients began to set it, to go around a home that they cannot reach. Each hang-up then caused
  another detour. The fault test with TLS stalled on it, and one of four benchmark runs failed 148,554
  operations. The field only has a client's own replies retrace their way, so it is now allowed. The test
  for new fields cannot see a new use of an old one: only tests that run with TLS can.

## Commits

a3d54bb put TLS and the table under the links, f56191e added certificates, and 6160d8c the hostile client. bd9330e
mended the detour. `net_bench`'s figures were recorded in 0327152. The other options were not built, and so not
measured.
