# A read-only client that hoarded memory cost other clients, and servers, their links

**Status: fixed.** When the room for unfinished frames and unread replies is full, the owner that holds the most loses a link. And answers no longer pile up on a link between servers until it is closed.

## How it showed

Found by looking for siblings of the attacks that the audit before this round listed. A read-only client left 1 MB unfinished on each of 280 links. From then on, any other client or server that sent a larger frame lost its link, and the hoarder kept its own.

The second case was found by reading, and was not run on real processes. A client's answers may go back through a relay. Reads wait to be confirmed, so many can be admitted before any backlog shows,
and their answers could then pass the 64 MiB at which the link between the two servers is closed, with their replication on it.

## Cause

The fullest *link* was closed, whoever's it was. And the backlog to a server was looked at only when an operation was admitted.

## Fix

`TcpNetwork::enforce_quota` adds up what each [owner](many-links-starve-other-clients.md) holds. `Transport::add_answer` drops a long answer for a server that has 16 MiB unread, as the network might have.

## Cost

A caller whose answer is dropped asks again after its timeout. A hoarder with dozens of addresses can still hold less at each than an honest owner does.

## Tests

`test_a_hoarder_costs_nobody_else_a_link` and `TransportTest.LongAnswersDoNotPileUpOnALinkBetweenServers`. Both fail without the fix.

## Attempt to break it

A read-only client kept hundreds of links with unfinished frames of 1 MB, or with unread replies, and made them again as they were closed. No call or large load of another client on the same host failed. Answers that pile up between servers were not measured.
