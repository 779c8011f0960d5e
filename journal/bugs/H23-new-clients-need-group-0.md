# H23: after a power cut that loses a member of group 0, a new client gets no key of any group

**Status: fixed.** A client that cannot get a route from the top branch asks the servers which of their groups holds the key.

## How it showed

All six servers lost their power, and one member of group 0 never returned. A group whose three members were all back served a client that knew its route. A new client could not write the same key for a minute.

## Cause

Group 0 waits for the lost server, as all its groups must. A new client finds a key's group in the top branch, and the copies of that which other servers hold do not outlive a restart.
Even without a restart a copy may be missing, or name a group that has given the key away and is down.

## Fix

Saving the copies would not mend the old ones, and a recovering member of group 0 has only its checkpoint. But every group knows its own keys.

After two fetches of the top branch in a row have failed, or have brought a copy that its server could not check, the client's [`Locator`](../../src/routing/locator.h) asks eight servers every 250 ms, or an eighth of a large cluster.
Any replica that holds the key answers with its route, which is a hint like any other. A client with the `ship` policy does so [when its calls fail](H24-ship-policy-and-a-cut-link.md).

## Cost

Two new messages, from feature level 3. While group 0 is down, a new client's first call for each branch takes a few hundred milliseconds, and a client whose calls keep failing opens a connection to every server.

## Tests

`EndlessWait.NotForKeysOfOtherGroupsWhenAPowerCutLosesAMemberOfGroupZero` was expected to fail, and passes. The three `WithoutTheTop` stories have twelve servers, and cover every policy, scans, calls of 50 ms,
a client that is given a server in none of its keys' groups, and old copies. All three failed with the locator turned off.

## Attempt to break it

A tester twice rebooted all servers so that group 0 had no leader. New clients of five policies reached every tested key of the sound groups.
