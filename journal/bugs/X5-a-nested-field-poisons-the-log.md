# X5: without TLS, one write of 258 bytes aborted the replicas at every restart

**Status: fixed.** A home logs only the fields of a write that it knows. And replicas parse an entry with twice the depth that a
packet may have, so whatever came in a packet parses in a log, also in one that holds such a write already.

## How it showed

A load with an unknown field, nested 99 deep, was committed. Each replica that applied it failed an assertion.

## Cause

Protocol Buffers keep unknown fields and allow 100 levels. A write lies one level deeper in a command than in a continuation.

## Fix

`known_fields_of` in `home/writer.cc`, which also protects older replicas, and `Group::parse`, which a salvage uses too.

By reading, slices, routes, outcomes of moves, directories and a rescue's steps lie no deeper in a command than in their packets, and the
keys and rows of slices, routes and loads are checked against the tree's limits before they are logged. A slice's size
[is now checked too](a-slice-too-large-to-replicate.md).

## Cost

A write that is logged outside a batch, such as a load, is copied once more.

## Tests

`test_unknown_fields.py` sends that write to real servers, and fails without the fix.
`Command.ParsesWhateverWasWithinTheLimitOfDepthInItsPacket` shows that the usual parser refuses such an entry and the new one reads it.
The original attack now passes.

## Attempt to break it

Nothing was found, by reading: a batch and a lone write are both built from known fields, and a command's extra depth is far under the doubled limit. The random packets of [X2](X2-skipped-packet-numbers-stop-a-server.md) included writes, but no unknown fields.
