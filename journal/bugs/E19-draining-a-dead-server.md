# E19: draining a dead server removed it, and said bad input

**Decision.** A drained server stays listed for 30 s after its drain was granted, however long it has been silent.
Afterwards, a repeat of the drain is answered as done from [the directory's record](E18-drained-while-stopped.md).

## How it showed

A tester drained a server that had been dead for 35 s. It vanished from `status`, and the command exited with 2.

## Cause

One plan both granted the drain and forgot the server, so the command's next repeat named an unknown address.

## Tests

`OneToSpare.AServerThatIsLongDeadCanBeDrained` fails without the fix. The tester's script passes.
