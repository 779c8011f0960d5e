# E31: a drain beside a hung disk stopped its repair

**Decision.** A request is judged without the servers that are *out of action*: silent, storing nothing of what their leaders send, or waiting for their disks by their own word (`balance/requests.h`).
A replica that has stalled may be repaired onto a draining server, as a lost one may. `status` says when a drain cannot end.
The cost is one field in a server's report. An older server does not send it, and is judged by its leaders alone.

**Found by** a tester of founding and members, in the fix of [E7](E7-a-drain-beside-a-dead-server.md). One disk of four hung under writes, and 10 s later another server was drained. The drain was accepted and could not end, and 90 s on, the hung replicas had not been replaced.

**Cause.** The planner's `judge` counted every server that reported. `replace_members` tried `move_to_draining` only for a member that was lost, and was not itself being drained.

**An attempt that failed.** A server's own word at first refused a request at once. But that word is up to a report old, so a disk that had just recovered was refused too (`FailedOfThree.GroupsGrowOnto…`).
It now only makes the request wait, and the command takes an objection that lasts for 6 s as a refusal. A request that is objected to has no effect.

**Tests.** `OneToSpare.ADrainIsRefusedWhileAnotherServersDiskHangs` and `…ADiskThatHangsDuringADrainIsRepairedOntoTheDrainingServer` fail without the fix. The tester's script passes.
