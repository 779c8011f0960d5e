# A server stops, reads included, when another program fills its disk

**Status: open.** Nothing is lost, and one such server costs nothing, since its peers serve on. No fix was attempted.

## How it showed

With no room left on any of three disks, the next write stopped the servers, and no key could be read until room was made.

## Cause

A server cannot vote or acknowledge without writing, so it stops at the first write that fails. [The reserve](H9-writes-fill-every-disk.md) keeps roamtree's own data from filling a disk, but it is only free space, which any program may take.
A file that held the reserve, and was given back when a write failed, would last only until that program wrote again. The cure is a file system or a quota of the server's own.

## Tests

`FullDisks.ThatAnotherProgramHasFilledStillServeReads` is expected to fail. It also checks that every row is there once there is room. `test_a_full_disk` shows that one such server stops nothing.

## Known issue

A server whose disk another program fills exits with code 5, and if that happens to two of a group's servers, its keys can be neither read nor written. No data is lost; make room and start them again.
Give each data directory a file system of its own.
