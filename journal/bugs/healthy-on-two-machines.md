# `status` said healthy while two of a group's three voters shared a machine

**Status: fixed.** A group counts as under-replicated unless its healthy replicas are on three machines.

## How it showed

Found by a tester of the operator's tools. One of three servers was moved to the machine of another, and restarted with that `--machine`. A write could then be on that machine alone, and `status` said healthy, with no note.

## Cause

The planner [moves such a replica](L1-two-voters-in-one-domain.md), but with no third machine it cannot. `status` counted replicas, and not machines.

## Fix

It counts machines, and a note says to add one. No server can make up for a machine that is not there. That costs nothing.

## Tests

`StatusTest.IsNotHealthyWhileTwoVotersShareAMachine`. The tester's case now ends with "serving, with 13 of 13 groups under-replicated" and the note.

## Attempt to break it

Another tester found nothing. Clusters founded by 0.2.0, 0.3.0 and this release were healthy with default machine names, not healthy once two servers shared one, and healthy again with a fourth. Six servers on three machines were healthy, also after a drain within a machine.
