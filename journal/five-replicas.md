# Five replicas

**Decision.** Recovery keeps its protocol, and states its rules by one number: the *fewest copies* of a commit, which is two for three or four votes, and three for five or six.
Fewer disks than that may be old or empty at once. A recovering voter still asks every other voter, and demotion is still what spares it the wait for a dead one.
Two silent members are both demoted, which leaves an ordinary group of three. So five survive any two failures at once, and a zone and then one more.
No message or log entry of Raft changed, and for groups of up to four votes every rule is what it was.
The price: a power cut from which one server does not return still needs `--trust-disk`, and while a zone is dark a write may be on two disks of one zone.

## The problem

With three copies, 1.7% of the pairs among 120 servers stop some keys. Raft itself takes any size, but [recovery](old-disks.md) used the constant 2 both for the fewest voters and for the copies of a commit,
and its arguments assumed one bad disk at a time.

## The rules, restated

| Rule | For three | For any size | What the model finds without it |
|---|---|---|---|
| When a group may lack commits, and stops | Two disks are known to have lost entries | As many as the fewest copies | Three empty disks lose a write. With the old constant, five stopped needlessly after two |
| Whom a learner must hear | A majority | A majority, without counting up to (fewest copies − 2) members that are recovering | **A loss.** A sixth member forgets that it was promoted, and hears so from a second old disk and two laggards |
| Whom a voter must hear | Every other voter | The same | Excusing one of five loses a write with only *one* old disk |
| How far demotion goes | To two voters | The same | |

**The fewest copies are not the quorum.** Four voters have a quorum of three. But a removal binds as soon as it is in a log, so two of them can append one, and then commit by themselves.
That was the first guess, and `Five.TwoOfFourVotersCanCommitByThemselves` keeps its counterexample. So the number is the quorum after one more removal, and a member in transit counts as a vote.

The other rules that mention two needed no change. One excused referral and one unsynced answer only make a replica wait longer in a larger group, and with at most two failures a group of five has a leader, whose answer excuses all referrals.

## Options that were refused

| Option | Why not |
|---|---|
| Let a recovering voter do without one of four others, which would end the wait after a power cut | The silent one may be a leader that still counts the forgotten acknowledgement, or a candidate with the forgotten vote. It would take a new fence, and would give up the second old disk |
| Never demote below four voters, so that every commit has three copies | A zone and then one more server would stop the group, and a restart beside two dead members would wait |
| Never demote below three | A restart after a third death would wait, where a group of three carries on |
| Put the intended size in the membership | An old disk would not know it. The votes say all that the rules need |

## What else assumed three

- **Demotion looked only at the voter that had been silent longest.** If that one was merely cut from the leader, the others defended it for ever, and a dead one was never demoted. A defended suspect now gives way to the next.
- **A hand-over restarted the count of silence** between two demotions, which can take a group past the 5 s that is promised. A leader of over three voters now keeps its group for up to 4 s while one of them is silent.
- **Time.** A hold is dated by one majority and ended by another, and any two share a member. After two demotions that is false: two of the three that are left may both have been ahead, unheard. All three now count until they have been anchored anew, which takes one round trip.
- **Four voters over three zones are worse than three,** since the zone of two is half of them. So the planner names both newcomers at once, and the first is promoted only when the second has caught up too.
- **A newcomer shared the vote of any unwanted member in its zone.** A zone may now be meant to have two, so it does so only if the zone has all its votes.
- **The check after a cold start** did without one member of another group, and `status` took two damaged copies for a lost group. Both go by the fewest copies now.
- **The example alert** for too few replicas compared with three.
- Witnesses, spares, the confirmation of reads, a clean stop and the test for room on disks already counted quorums. A relay that is a follower can no longer confirm a read alone, so while packets are dear the home does.

## What it costs

`onsale` on 15 servers and 17 clients of one quiet machine with 32 cores, with two million keys and a limit of 50 ms. One build, and one search for each.

| Replicas | Capacity | Servers' CPU for a call there | p50 of lookups and writes at 600,000 a second |
|---|---|---|---|
| 3 | 1.87M a second | 7.7 µs | 1.9 and 3.2 ms |
| 5 | 1.70M, or 91% | 8.6 µs | 1.8 and 3.1 ms |

Only a tenth of those calls are logged, and two of the four followers get their entries in batches. A fleet, where packets are dear and relays confirm reads, was not measured and will lose more.

## Evidence

The model now has six servers. A second disk may go back unnoticed once all sound voters know of a membership in which two are no quorum. Followers are alike, so most scopes name the two whose disks may be lost, each to any age.

| Safe, with five voters and two old or empty disks | States |
|---|---|
| A write, any two disks, slow syncs | 10,930,723 |
| An election | 8,152,850 |
| A restart token | 3,588,926 |
| A demotion; with the demoted member's disk among them | 1,289,540; 2,561,473 |
| A twin | 2,443,180 |
| Both disks from when the group had three voters | 1,678,366 |
| A twin that restarts with its token, with claims | 838,350 |

Two scopes with two empty disks and two free changes did not finish in minutes, and had found nothing. They now begin after both losses, and are small.

In the simulator, 1,440 seeds of the seven kinds lost no write and gave no wrong answer. In three of them a backup or a watcher did not finish.
A planted bug that takes two for a majority fails 17 of 24 seeds. One that believes a single witness failed none of 174, so a story catches it.
Each new rule of recovery, demotion and time was taken out, and so was the wait for the fifth copy, and a story failed for each.

One of the first 800 seeds was *undecided*: a load overlapped a `delete-range` of 400 keys, and the checker gave up. Without the 16 loaded rows that nobody saw, it found an order in 0.09 s.
Two of the simulator's first failures were its own. Its operator vouched for a disk after 2 to 3 s, before a demotion could end the wait, so `five-pairs` now has no operator at all. And the 5 s after a zone's loss were held against timers three times as slow as the usual ones.

## The two wide scopes

`TwoEmptyDisksDuringTwoDemotions` and `TwoEmptyDisksAfterAPromotionWasAbandoned` had been narrowed for their time. At their full width they finish, and find nothing: 59,399,575 states in 3 minutes, and 76,112,815 in 4. They have that width again.
