# H22: from a slow machine, `status` called healthy servers dead

**Status: fixed.** A survey counts a server's second of silence only while the asking process is free to listen.

## How it showed

With TLS, 120 servers and a third of a core, `status` said that all 120 were down, and `rescue` asked for live servers to be named as lost.

## Cause

A survey ended one second after it asked, though the command needed longer than that for its own side of the handshakes.

## Fix

The event loop already measures how long it works and how late it wakes. [`Survey`](../../src/admin/survey.cc) adds both to the second.
Once they come to a second, it also stops taking a lost link as proof, since the server may have given up waiting for the handshake, and dials again.
If the whole `--timeout` goes that way, the command says that this machine was too slow, and shows no server as down. The status page uses the same survey.

Counting from when each link is connected was the other way. It would cost 3 s a survey for a server that is paused or cut off, where this costs nothing.

## Cost

On a slow machine a survey takes as long as it needs, up to the timeout. A server that really is silent for a second, such as one that is itself starved, is still shown as down.

## Tests

`SurveyTest.*`, with a clock that the test moves. Three of the four fail if the process's own time is not counted; the other shows that a lost link still ends the wait at once.
The original reproduction, with 120 servers and a command that is stopped two thirds of the time, now passes.

## Attempt to break it

Nothing was found, by reading only. A survey that is held up still ends once the process has been free for a second, so a dead server is reported.
