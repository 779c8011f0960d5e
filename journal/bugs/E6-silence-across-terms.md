# E6: a change of leader put off the demotion of a dead member

**Decision.** A voter's silence belongs to its group, and not to one leader's term (`raft/silences.h`).
A leader tells its counts to its followers with each append, and a candidate counts its unanswered requests for votes.
The next leader carries on from there. Its followers still ping the suspect for half a second before they give it up.
The guard that delays the return of leadership in groups of five is still there (`ReplicaReconciler::return_leadership`).
It costs about 15 bytes an append while a voter is silent. An older program ignores them, and counts afresh if it leads.

## How it showed

A tester of consensus killed one of three servers, paused another for 0.8 s, and rebooted the third 5.5 s after the death. Some groups had not demoted the dead one, and stopped for good.

## Cause

Only the present leader counted, from its election. The pause caused one change of leader, and the return to the wanted leader another.

## Tests

`Demotion.IsNotPutOffByChangesOfLeader` and `Demotion.CountsTheTimeWithoutALeader` fail without the fix. `Demotion.SparesAMemberThatOnlyTheLastLeaderCouldNotHear` guards the other side. The tester's script passes on real processes.

## What was not chosen

The transport knows how long a server has been silent. But two followers may have nothing to say to each other, and a server's own pause would count against its peers.
