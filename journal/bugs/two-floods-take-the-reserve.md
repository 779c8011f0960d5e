# A read-only client at two hosts had every other client's calls refused

**Status: fixed.** The reserve for modest callers has four parts, and the less a caller has asked, the more of them it may use.

## How it showed

Found by a review of [the fix for one flood](one-link-takes-all-admission.md), and then shown on real processes. One host streamed scans at each of three servers, and a second streamed lookups. A third client's single lookups were refused as overloaded. No answer was wrong.

## Cause

A caller was modest if it had asked for fewer rows than the average. A scan counts as a thousand rows, so the first flood raised the average far above the second. That one was then modest, and took the whole reserve, and filled the links between servers.

## Fix

A modest caller has a *priority* from 1 to 4, by how few rows it has asked for ([`admission.h`](../../src/net/admission.h)). Those steps are fixed, so nobody else's calls can move them.
Each priority opens another quarter of each reserve, and allows a longer queue between servers. A flood can thus take only the room of callers that ask about as much as it does, or more.

A flood that is spread over so many hosts that each asks as little as an honest client cannot be told from load, as [the security guide](../../docs/security.md#what-is-not-covered) has always said.

## Cost

Beside a flood, a modest client that sends one server over about 25,000 rows a second has a quarter of the reserve, where it had all. Only the lightest callers are never refused for a queue between servers.
The field that servers pass on is now a number and not a flag, of the same size.

## Tests

Both cases of `test_nor_has_one_that_a_greater_flood_makes_look_modest` fail without the fix. `RecentDemand.AFloodBesideAGreaterOne…` and `TransportTest.EachPriorityBelowTheTop…` test the steps.
`TransportTest.OnlyAModestCallerMayAddToAQueueBetweenServers` now gives its modest caller the top priority. Somebody else showed that it then passed without that priority's exemption, so it now tries a far longer queue.

## Attempt to break it

A tester tried it on real processes. Under six mixes of floods from two to four hosts (stranger, read-only, read-write, operator; steady and paced), no call of four honest library clients failed. The slowest took 4.3 s on a heavily loaded machine. Refusals that the library retried were not counted.
