# A disk that filled during an upgrade made backups fail, or leave out their dates

**Status: fixed.** Every group that serves has [level 3 at least](../oldest-program.md), so a backup always has its dates, and tests no level. The rest of this entry is about the first, partial fix.

## How it showed

Found by a tester of the operator's tools. One disk filled during an upgrade from level 0. `status` said healthy, at level 3. Eight of ten backups were refused, and blamed an overloaded leader.
The other two succeeded with no [dates](request-id-in-a-restored-cluster.md), so a retry would have run again after a restore.

## Cause

The full server [cannot save the higher level](disks-filled-by-another-program.md), so it keeps the old directory, and the groups that it leads stay at the old level. They cannot tell their dates, and `backup` waits for them.
A `backup` that got its directory from that server took the whole cluster for an old one.

## Fix

A client that finds the level too low for dates asks every server for its directory, and waits for none. Each server that then answers the scan has answered that first, and `backup` looks at the level again after the scan. So it refuses.
It can still be misled if it hears from no server but the full one.

A server now also [saves its identity when it starts](a-full-disk-holds-an-upgrade-back.md), so a disk that fills only later holds nothing back. The test was changed for that: it deletes the spare copy, as if there had been no room for it.

## Cost

A backup of a cluster below level 3 asks each server twice, and a restore of dates to one asks once.

## Tests

`test_a_backup_beside_a_disk_that_filled_during_an_upgrade[has its dates]` fails without the fix. Its case `[is made]` is expected to fail.

## Attempt to break it

The change to `backup` was only read. Since a new program now saves an older one's identity at its start, servers were upgraded and rolled back in turn with both older releases; all started, and no write was lost.

## The end of it

`test_a_full_disk_holds_no_group_back_and_spoils_no_backup` backs up the data of each earlier release, by way of a server whose disk is full.
