# L13: servers that a rescue gave up serve their old copies again

**Status: open.** No fix has been tried yet.

## How it showed

One server went down, and was demoted. The other two were then lost, and the first was rescued and sold a seat. When the two booted with their disks while the survivor was down or out of reach, they said that the seat was free and sold it again.

## Cause

The two are the only voters of their own logs, so they recover from each other without asking the demoted member (`Survey::missing`). A client takes their answers even if it has seen the later era.

## Tests

Both cases of `LostVoters`, in `tools/sim/after_a_rescue_test.cc`, are expected to fail: one for a client that has seen the rescue, and one for a client that has not.

## Known issue

If the two servers that a rescue gave up start again with their disks, and cannot reach the survivor, they may serve old data and confirm writes that are later thrown away. It takes a survivor that was down or cut off before they were lost. Empty their disks before you start them again.
