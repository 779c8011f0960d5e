# E18: a server that was drained while stopped took replicas again

**Decision.** From feature level 7 the directory remembers the last 1,000 drained servers that it no longer lists, each with the version that dropped it.
A server that reports an older directory from such an address is admitted as draining.
One that hears of the new directory first notes the drain on its own disk, since its last directory listed it and this one calls it drained.
An empty disk was never listed, so it counts as a new server. Each entry takes about 20 bytes.

## How it showed

A tester stopped a server, drained it, and started it again once the cluster had forgotten it.

## Cause

Only the server's own identity file remembered a drain, and a stopped server never heard of it.

## Tests

`OneToSpare.AServerThatWasDrainedWhileStoppedStaysDrained` and `…ItStaysDrainedThoughItHearsOfTheDirectoryBeforeItReports` fail without the fix. `…ANewServerAtADrainedOnesAddressIsGivenReplicas` guards the other side. The tester's script passes.
