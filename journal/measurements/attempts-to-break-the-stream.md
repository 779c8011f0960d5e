# Attempts to break the stream, the backups and the standby

Marks, the stream and the backup files gave no wrong answer. The standby did: a feeder that woke late overwrote acknowledged writes.
So each feeder now has a *fence*, and groups refuse the writes of earlier ones.
Three kinds of restore stopped at an older instant than was asked for, and reported success. They now reach it, or refuse.
All this was found by reading code that the reader had not written, and then shown on real processes.

## What broke

| Attempt | Result | Now |
|---|---|---|
| Pause the feeder inside an instant of 200,000 rows, take over, write two keys, and wake it | One key was overwritten, and the other erased | Its writes are refused, and it exits |
| The same, with a second feeder or `--replace` in place of the takeover | The same. The standby stays wrong until those keys change again | The same |
| Take over from a folder that lacks one file, as an unfinished copy would | Exit code 0, at the instant before the gap, and no longer a standby | Refused, with the file's number |
| `--at` the time of a missing file | Exit code 0, at the instant before | Refused, with the time that can be had |
| Kill the feeder in its first restore, and take over | The folder's instant of that time, not its last | The record is made before the first restore, so a takeover finishes that and goes on |

`tests/test_standby_rivals.py` has these. One more was only read, and has no test: after a failed load, the feeder tried again while its other loads were still in flight, and those could have landed on a later instant's rows. It now waits for them.

## The fence

The record in group 0 stopped a feeder only *between* instants, and let two go in step, since both made the same changes to it.

| Option | Why not |
|---|---|
| Read the record before each load | A pause between the two still loses writes |
| A lease, which a takeover waits out | It trusts a clock that may be paused, and slows every takeover |
| Bar the dates of the old feeder's request IDs | The library gives a refused write a new date |
| **A number in each group, which writes carry** | Chosen |

A takeover already visits every branch to bar dates. It now does so first, and that raises the fence. A feeder that starts makes one such visit more.
A write batch has no flag left, so fenced erases are logged singly. A takeover with 300,000 erases then took 3.5 s of the servers' CPU instead of 2.8, and 6.5 s instead of 4.4, in one run each on a busy machine. A group that a rescue founds may have no fence.

## What held

In the first four, one writer added to 20 counters in different groups by one `atomic`, and another put, held, touched, took and cleared keys. A follower and a feeder ran throughout. The counters had to agree in each instant that was checked, and at the end the standby had to equal the cluster. In the first three, a watcher had to see every value of each counter once, and end with the cluster's rows.

| Attempt | Result |
|---|---|
| Grow from 3 servers to 9, and drain 6, which retires 24 groups | 320 dumps at one instant, none refused. 89 instants, at most 4.4 s apart, of which the first 30 were restored. No watcher fell behind |
| Pause and kill each of 4 servers | 29 dumps and 15 instants |
| Kill all servers at once, three times | 14 dumps and 12 instants. Even the watchers went on |
| Pause the follower for 29 MB of changes, twice, and kill the standby's majority while it copies afresh | Erased keys went from the standby too |
| Two feeders at once, killed at random 40 times, and then a takeover (with the fence) | The counters agreed |
| A rescue from a stale survivor | The watcher said that it had fallen behind. The standby followed the cluster back, from a count of 48 to 17, which the manual now says |
| Read-only credentials | They back up and make dry runs, but cannot restore, feed or take over |
| `backup` with one server's disk full, all of them full, or filled by loads | An instant each time |
| 30 watchers and 30 backups whose output nobody reads, under 160 MB of changes | Each server grew by about 84 MiB, of which the stream's bound allows 64 |
| A small backup cut at every byte, or with a bit flipped in every byte | All refused |
| Empty, reversed and overlong ranges, odd times, `/dev/full` | Refused in a sentence |
| A new cluster at the addresses that a follower reads | Nothing of it reached the folder |
| `backup` and `restore` of 0.4.0 against this release; the largest and least keys through a pipe | The same rows. 0.4.0 restores only a `--plain-scan`, and says so |

`restore --follow --replace` under a supervisor would undo a takeover when it is started again. It does what it says, so the manual only warns of it.

## Not mended then

[The standby's gaps](../a-standby-keeps-the-good-copy.md) and [the reviews](../bugs/watchers-catch-up.md) have been mended since.

Each new home begins the 75 s between reviews of subscriptions afresh. So while a group changes its leader more often, no subscription ends, and a drained group is not retired. No answer is wrong.
Reviews at multiples of the interval in the group's time were tried. Aimed once by each home, they still ended nothing in a story with a new leader every 10 s, for a reason that was not found. Aimed in every turn, they also broke two older stories. Neither was kept.

The trial of reviews by the group's time is commit f54bc92.
