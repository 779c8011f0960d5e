# H23: after a power cut that loses a member of group 0, a new client gets no key of any group

**Status: open.** No fix has been tried yet.

## How it showed

All six servers lost their power, and one member of group 0 never returned. A group whose three members were all back served a client that knew its route. A new client could not write the same key for a minute.

## Cause

Group 0 waits for the lost server, as all its groups must. A new client finds a key's group in the top branch, and by reading, the copies of that which other servers hold do not outlive a restart.

## Tests

`EndlessWait.NotForKeysOfOtherGroupsWhenAPowerCutLosesAMemberOfGroupZero`, in `tools/sim/endless_wait_test.cc`, is expected to fail.

## Known issue

If every server restarts and one member of group 0 does not return, new clients reach no key at all, even in groups that are whole. No data is lost. Bring that server back, or start the other members of its groups with `--trust-disk` if their disks are current.
