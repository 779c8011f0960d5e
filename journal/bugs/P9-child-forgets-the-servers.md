# P9: a forked child knew only the first addresses

**Status: fixed.** A child's client starts with the addresses of all the servers that its parent knew, and with the parent's cluster ID.

## How it showed

The three servers that a client was given were replaced by others. The parent was served throughout, but each child that it forked from then on was refused.

## Cause

A child builds a new engine, and did so from the options alone.

## Fix

`Engine::pass_on_contacts`. The child may read the inherited engine, because [a fork now comes between turns](P1-child-of-a-fork-hangs.md). It takes the cluster's ID too, since another cluster may have come to one of those addresses.

## Cost

Like its parent, a child now refuses a cluster that was created afresh at the same addresses.

## Tests

`test_a_child_knows_the_servers_that_its_parent_knew` kills the one server that the client was given. It failed without the fix.

In the original reproduction, which drains all three first servers, the child is now answered.

## Attempt to break it

Read only, for a fork that comes before the directory is known, in a callback, or in a child that has made no call yet. Nothing was found.
