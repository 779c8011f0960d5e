# L14: two overlapping rescues lose writes made after the first has finished

**Status: open.** No fix has been tried yet.

## How it showed

Two rescues began within a second. After the first had finished and the cluster was healthy, the former survivor was cut off for a moment, and an insert that had been confirmed meanwhile was gone.

## Cause

A rescue chooses its survivors once, and repeats `revive` for 30 s whatever later surveys show. A replica obeys whenever it hears no leader (`Raft::revive`).

## Tests

`TwoRescuesAtOnce.LoseNothingThatIsWrittenAfterOneIsDone`, in `tools/sim/after_a_rescue_test.cc`, is expected to fail.

## Known issue

If two `rescue` commands run at once, the second can set a group back after the first has mended it, and lose confirmed writes. They must begin within about a second of each other. Run one rescue at a time.
