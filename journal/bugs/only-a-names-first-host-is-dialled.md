# A client that was given one name for all servers was refused while the first was down

**Status: fixed.** A name's hosts are dialled in turn.

## How it showed

Found by a tester of the connectors. `--cluster` named one host with three addresses, as a headless Service in Kubernetes has. With the first server dead, every call was refused, though the other two served.

## Cause

Only a lookup's first address was ever dialled. And without TLS, a link to a paused server is made all the same, so a client that had no other address waited on it.

## Fix

Each lookup of such a name gives the next of its addresses, among those of the family that was preferred before. A client that has yet to hear from any server closes its silent links after 4 s, and then at intervals that double up to 32 s.

## Cost

If a server's own name has addresses at which it does not listen, some dials to it fail before one succeeds. With TLS and three such addresses that dropped packets, a tester saw service return 3 s after a cut and 6 s after a restart of all, against 0.5 s before. A new client of a cluster that is silent for 4 s connects again.

## Tests

`test_a_name_of_several_servers_serves_with_any_of_them_down` fails without the fix, for a dead server and for a paused one.

## Attempt to break it

A tester tried it on real processes. The reproduction passes. Where servers' names also had three addresses that drop packets, no call failed, but service returned after 3 to 6 s where it had taken 0.5 s.
