# X2: a read-only certificate stopped the cluster by skipping packet numbers

**Status: fixed.** A packet's number now costs a few steps, whatever it is. A server also looks at the clock between one
client's packets, and keeps the rest for the next turn. So no stream of cheap packets can make a turn long, whatever makes
them costly. [X7](X7-a-padded-frame-outlasts-a-lease.md) bounds the single packet.

## How it showed

One link to each server sent about 600 kB/s of empty packets whose numbers leapt ahead. No group kept a leader.

## Cause

The filter of duplicates put every skipped number, up to 1,023 for a packet of 22 bytes, into a set. And clients' 50 ms were
looked at only between links, so one read of 256 KiB took 450 ms.

## Fix

The filter is a bitmap. `TcpNetwork::read` stops between two packets when clients' time is up. What is left is copied out of
the shared read buffer, counts towards its host's quota, and is delivered before the socket is read again. The interrupted link
is charged its time, and goes behind the others.

## Cost

One reading of the clock between packets that arrive together, and a copy of at most one read when a turn is full.

## Tests

`DuplicateFilter.SkippingNumbersCostsLittleMoreThanCounting` compares CPU times, and
`EitherWay.OneClientsPacketsWaitForTheNextTurnOnceItsTimeIsUp` counts costly packets in a turn, with TLS and without. Both
failed without the fix. The original attack on three real servers now passes.

## Attempt to break it

Nothing was found. By reading: what is kept of a read is delivered before the socket is read again, and is freed with its last packet.

By running: about 51,000 packets of random permitted fields with extreme numbers, from each of the three clients' roles, to three servers with TLS. No server stopped, `verify` passed, and other keys were unchanged.
An operator's drains, rescues and resets of time were left out.
