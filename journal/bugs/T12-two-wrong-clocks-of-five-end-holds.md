# T12: two wrong clocks of five ended holds early

**Status: fixed.** Wall clocks vouch for an outage only if a majority of all the voters bears the time out.

## How it showed

A tester of the core had five replicas, one dead and one with no time daemon. Two others rebooted 400 s ahead, and claimed to be synchronised. A hold of 300 s ended after 5.

## Cause

Three of the four voters were anchored by their wall clocks, and two of three anchored votes are a majority.

## Fix

`Anchoring::is_backed_by_most_voters` asks the third to agree in that case. If it does not, the outage counts as nothing.

## Test

`FiveReplicas.LetNoTwoClocksVouchForAnOutage` failed before the fix.
