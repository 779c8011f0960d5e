# E7: a drain beside a dead server stopped its repair

**Decision.** A drain or a change of `replicas` is judged by the servers that are up (`Planner::judge`).
If it needs one that has been silent for under 5 s it waits, and after that it is refused, naming a server that is down.
A server may also die after the drain was accepted. A lost member that no other server can stand in for then goes to one that is still draining.
That drain ends once a server is added or comes back. One whose drain has ended is given nothing, since it was called safe to stop.

## How it showed

A tester of recovery drained one of four servers 10 s after another had died. The drain was accepted, and the dead one's groups stayed at two copies for good.

## Cause

The objections counted a server as live until `--repair-after` had passed, and no repair would use a draining server.

## Tests

`OneToSpare.ADrainIsRefusedWhileAnotherServerIsDown` and `…ADeathDuringADrainIsRepairedOntoTheDrainingServer` fail without the fix. `…ADrainWaitsForAServerThatIsRestarting` and `…AServerWhoseDrainHasEndedIsGivenNothing` guard the other side. The tester's script passes.
