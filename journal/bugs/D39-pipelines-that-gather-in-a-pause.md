# D39: after a pause, a gateway refuses most pipelines that came in several packets to one key

**Status: fixed.** [Rounds on a hot key](../rounds-on-a-hot-key.md) has the fix. What follows tells of the code before it.

**Found by** a tester of the gateway. 600 live clients each sent `SET seat NX` and `GET seat` at the end of a pause of 0.15 s, and 599 `SET`s were refused. Before that fix none was. Most pipelines that come in one packet have been mended since. Of those that come in two, 99 of 100 are still refused.

Another tester of the gateway found the rest. 30 connections each sent a command of 2,000 bytes, got its reply, and were silent for a second. Each then sent that pipeline in one packet at the end of a pause, and 29 were refused. None was before the fix, with no pause, or with no long command (but for one, once, with TLS).

**Cause.** The kernel dates only a connection's last packet. So the first of several may be as old as the pause, and a write that another connection sent at the end may be its replacement. Where their last packets came within 10 ms, the gateway cannot tell which to run first, so it runs one and refuses the others.

By a reading of the code, a connection's `SegmentCount` is brought up to date only by a read that is late or ends a silence, and that read is judged by the old count. So a long command's extra packets are charged to the next such read, however much later it comes.

**What could be done.** Those 10 ms are the longest tick that a kernel may have. Using the real tick would refuse fewer, but run more in single file. The count could also be renewed after any read of more than one packet. Neither was tried.

**Tests.** `test_a_brief_pause_refuses_no_pipeline` and `SequencerTest.PipelinesThatGatheredInAPauseAllRunInAFewRounds`.
