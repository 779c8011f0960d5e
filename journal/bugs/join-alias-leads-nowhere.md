# A new server never joined if an alias in `--join` first led to itself

**Status: fixed.** A `--join` address that leads to the server itself, or to a server of another name that is not in its cluster, is dialled afresh after 2 s.

## How it showed

Found by a review of what the fix of [H7](H7-a-stale-name-misdirects-a-link.md) left out. `--join` named one address that stands for several servers, such as a load balancer's. If the first connection reached the newcomer itself, or another newcomer,
it waited for good. A name that was stale for a moment did the same. No data was at risk.

## Cause

A sound link is never dialled again. H7 closes one that leads to the wrong server, but only for the directory's addresses, since any other may rightly be an alias.
And a newcomer took a directory only from the first servers that had answered, as many as it had addresses. The test found that, once the first cause was mended.

## Fix

A greeting and its answer already name the address that was dialled. `Gossip::note_where_it_led` notes an address whose far end was of no use, and the next tick after 2 s hangs up on it.
An alias that leads to the cluster, or an address that leads to the server of that very name, keeps its link. A directory is taken from whoever last answered at an address.

## Cost

Before `init`, a link that was dialled by an alias is made again every 2 s. Whatever was lost with it is asked again.

A client's alias needs none of this, by reading: a newcomer that it reaches now joins, and then answers.

## Tests

`test_an_alias_that_led_to_no_cluster_is_dialled_again`, for both cases, on real processes. Without the fix neither joins.

## Attempt to break it

Four newcomers joined through one balancer that chose at random among themselves, a closed port and a silent one. Once a member was added to it, all joined within 3 s, with and without TLS. They also came back from a restart while it led only to themselves.
