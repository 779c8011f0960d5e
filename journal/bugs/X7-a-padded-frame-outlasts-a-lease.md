# X7: one padded frame made a turn outlast a lease

**Status: fixed.** A packet from a `read-only` or `read-write` client may hold 524,288 fields. One with more loses its link.

## How it showed

A frame of 16 MiB, which repeated one number eight million times, made one turn last 340 to 480 ms.

## Cause

Packets were bounded by the memory that they parse into. A scalar that is repeated takes none, but each of five passes over
the packet reads it.

## Fix

The check of permissions, which is the first pass, counts fields at all depths and stops at the bound. That is 32 for each of
the most continuations that the library puts in a packet, and a write with every field set has 25.

Operators are exempt, since a rescue's settlement may list very many routes. Without TLS there is no such pass, and anybody may pose as a server.

## Cost

None that was measured. No protocol changes for the library.

## Tests

`Permissions.AFieldThatIsRepeatedWithoutEndIsForbidden` failed without the fix.
`Permissions.AsManyWritesAsAClientEverPutsInAPacketAreNotTooManyFields` guards the other side. The original attack on a real server now passes.

## Attempt to break it

Nothing was found. Sixteen kinds of large packet went to each of three servers: packed and padded numbers, which count as one field, a repeated key, a `oneof` that keeps changing, and tens of thousands of reads, scans and writes.
The costliest took 93 ms of the event loop's CPU, on a busy machine.
