# E21: `replicas 3` left two replicas in one zone

**Decision.** A group that shrinks drops its absent members first, then those of crowded zones, and only then those on probation (`Layout::surplus_of`).
If the server that is kept still stores nothing, [its leader removes no working voter](E9-going-to-three-kept-the-dead.md).

## How it showed

A tester hung the disk of a zone's only server, let it recover, and ran `replicas 3`. Every group then had two replicas in one zone, and `status` said healthy.

## Cause

The layout took a server on probation for an absent one.

## Tests

`FailedOfFive.GoingToThreeKeepsAZoneWhoseOnlyServerIsOnProbation` fails without the fix. The tester's script passes.
