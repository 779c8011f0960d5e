# Model-checking recovery

**Decision.** `tools/model` is a hand-written model of elections, replication, recovery, changes of membership, demotion, the fence against twins, failure domains and a rescue.
A depth-first search tries every schedule within a budget of faults, on three or four servers, as part of the test suite.
Thirty-four rules can each be broken on purpose, and a test shows that the model is safe with the rule and fails without it.
It found two ways to lose a committed write with one old disk, both older than the model, and both now closed.
It checks the rules and not the program, and only within the scopes below.

## The problem

[Recovery](old-disks.md) has been wrong twice, each time where it meets a change of membership, and random tests needed 40,000 and 100,000 seeds to notice.
[Demotion](demotion.md) turns such changes from something rare into the usual response to a fault. A *twin*, an earlier process that still runs at a replaced machine's address, adds one more actor.

## Options

None but the last was tried.

| Option | Why not, or why |
|---|---|
| Explore the real `raft::Raft` | It would check the program. But its state holds times, random nonces and stamps, so hardly two states are equal, and a recovery alone is a dozen messages and syncs in any order |
| TLA+ | The best language for this, but a second toolchain that Debian does not package |
| Spin | Packaged, but logs and sets are clumsy in Promela, and few of this project's readers know it |
| **A small C++ search** | Chosen. The search is 70 lines, each rule names the function that it stands for, and a counterexample reads as a story |

## What it is

A state is each process's term, vote, log and role, what it remembers of votes, acknowledgements and answers, and the directory. A step is one of: ask, copy, stand, request a vote, win, append, sync,
replicate, promote, demote, remove, delete a replica, create one, restart, or restart with an old or empty disk, with or without a twin. In every state:

1. No term has had two leaders, and no index two committed entries.
2. No replica that lacks a committed entry leads in a later term, **or could be elected**.
3. Whenever another disk may be lost, the last committed entry is on two disks.

The last two look ahead by one election and one lost disk, which keeps budgets small. Before the third was added, the model passed with only one survey, and with a leader that forgets nothing: those do harm only at the next loss.

**What it abstracts,** and so cannot find:

- Time. There are no pre-votes, transfers or reads, and a leader holds a lease until a later one is elected. A stale read is not looked for.
- Messages. A request and its reply are one step, at any time or never. What was said is remembered and acted on later, which is where the races are; but there are no nonces or stamps to get wrong.
- Delays in drawing conclusions. A leader commits, and a survey ends, at the first moment that it could. An earlier commit only obliges more, and a later conclusion is the same as later answers.
- Most of the disk. Only a leader's own entries are ever unsynced. A log is sent whole, except to a new replica. An old disk holds a prefix of the present log, never an abandoned branch.
- Generations are one bit for each process: whether it ignores the twin. There is one twin, which had recovered, and it restarts only by changing places with its successor.
- The directory is never stale, and learners are not in the log.
- Snapshots, founding, a wrong `--trust-disk`, a second rescue, and progress. One test does require that recovery without the demoted member is reached.

## What it found

**A leader that had left went on taking writes.** A appends the entry that completes its own removal, and leads until that is committed. B acknowledges a write, returns with an old disk that already lacks A, and recovers
without asking A. So A never forgets that acknowledgement, and commits the write with C; B and D then elect a leader without it. Such a leader now refuses proposals
(`OldDisk.ALeaderThatIsNoLongerAskedTakesNoMoreWrites`, which lost the write in the real code). A server never asks to remove itself, but a leaver can be elected and inherit its own removal.

**A leaver could win after its removal was committed.** The argument said that nobody who has seen the removal votes for it. But the code asked whether the *latest* membership names the candidate as leaving, and one that has the second entry
names it nowhere. It takes four voters and two elections, and showed only in the first larger run, after 6 million states. The leaver now names the entry of its removal, and whoever has that entry refuses
(`Members.NorDoesOneWhoKnowsThatTheRemovalIsComplete`). A program of feature level 0 ignores the field, so that hole lasts until the upgrade is complete.

**A twin could vouch for an obsolete pair of voters,** in the first version of [demotion](demotion.md#details-that-mattered). That was suspected first, and the model confirmed both the hole and its repair.

**One known limit** is kept as a test that must find it: with two voters, a twin of one, and then the other's disk lost, nobody remembers the fence.

## Results

One core of a busy machine. Every scope has one lost disk, of any age, unless it says more. A change is one promotion, demotion or removal, with both its entries.

| In the test suite | States |
|---|---|
| A write, a change, an election; slow syncs | 1,919,539 |
| A change, an election, and a second restart | 2,590,339 |
| A write, a change, an election, a twin | 3,439,982 |
| A write, two changes, two disks lost in turn | 488,586 |
| Two voters and a demoted member: a write, a change, an election, a twin | 372,360 |
| Three voters and a learner: a write, a change, a twin | 2,050,073 |
| The scopes of the first fourteen rules, with deleted replicas and four voters among them | up to 3,405,053 |

All of that takes 28 s of one core.

| Run once | States | Seconds |
|---|---|---|
| A write, a change, an election, and a second restart | 21,955,479 | 44 |
| A write, two changes, an election, two disks lost in turn; slow syncs | 31,033,366 | 64 |
| Four voters: a change and two elections | 101,246,367 | 288 |
| Three voters and a learner: a write, a change, an election, a twin | 103,537,918 | 332 |
| A write, two changes, two elections, a twin | 184,195,492 | 518 |

One more scope, the whole replacement of a member with an election and a deleted replica, did not finish in 18 minutes, and had found nothing by then.
For three of the rules the search begins after a fixed opening, to keep it short.

A throwaway random search of the same model went deeper, with up to three changes and three elections, through about 600 million states, not all different. It raised two alarms, both the model's own: it let a second disk go while a twin was still unfenced,
and on three servers it deletes a replica while only two others vote, which the planner never does.

## Failure domains, two bad disks and a rescue

The model had assumed away three causes of lost writes: servers that share a machine, a second bad disk, and the lone voter that a rescue leaves. It now has these steps too:

- Two servers may share a machine, swap places through a shared vote, and lose both their disks at once, to any age. A committed entry must be on two machines, and four voters must outlive the loss of one.
- Disks may be lost together if each loss leaves evidence: the disk is empty, or its replica is damaged and set aside, or it is from before a start that has since recovered. Two old disks without evidence are left out, since nothing can tell.
- Any replica may be rescued at any moment. The others are stopped, and may start again with their disks.
- A member may answer before it has synced the fence against a twin, and forget that at a restart.

With the earlier rules it finds each known loss, and a test of `EachRule` keeps each:

| Earlier rule | Bug | What the model finds |
|---|---|---|
| `PromoteBesideNeighbour`, `…ToFourVoters`, `PromoteBesideDemotedNeighbour` | L1 | A committed entry on one machine; four voters that one machine would stop |
| `CountEmptyDisks` | L2 | Two empty replicas recover from the third, which lacks a write |
| `TrustLoneVoter` | L4 | An old disk of the lone voter recovers without a message |
| `RestartWithoutTheDemoted` | L13 | The two voters that a rescue gave up recover from each other |
| `IgnoreClaims` | L8 | The disk of a replaced machine vouches for an empty one |

It also broke the first draft of the new rules three times, before they were merged:

- **A lone voter with a joiner** (`TrustLoneVoterWithJoiner`). The draft took a group for lone only if nobody was in transit. But the voter still commits alone while another joins, so its old disk recovered from the joiner and lost a write.
- **A member that was demoted never learnt a claim** (`ClaimsOnlyInAnswers`). Claims travelled only in surveys. So a member that had been away during one could not tell the replaced disk from a sound one, even long after it had its vote back.
  The same loss remains possible until that member has heard from the leader again: the only witness is then the other lost disk, and the model leaves that moment out.
- **A leaver as the keeper of a fence** (`LetALeaverKeepTheFence`). An answer from a hung disk counts if another member has the fence on its disk. That must be a voter: the hung one may restart when it no longer has to ask a leaver. The program had this right, and only its description was wrong.

It found one gap in the first fix of L13 as well. After a rescue from a member whose removal the lost servers had already logged, those could elect a leader. Voters that have all restarted now ask everybody whom the directory names.

| Safe with the new rules | States | In the test suite |
|---|---|---|
| The leader is swapped, and its machine loses both disks | 444,442 | Yes |
| Two evident losses: a write and a change; a write and an election | 1,978,836; 688,424 | Yes |
| The same with claims and a restart | 1,645,505 | Yes |
| A rescue of anybody at any time, a write, a lost disk | 154,250 | Yes |
| A lone voter: a write, two changes, a lost disk | 302,412 | Yes |
| A hung disk, a twin, a restart; with three voters, and with two and an election | 84,728; 789,657 | Yes |
| A follower is swapped, with a write, and its machine loses both disks | 29,912,423 | No |
| A swap, an election, a lost disk | 7,812,386 | No |
| A rescue while a demoted member is promoted or replaced | 3,051,896 | No |
| A hung disk, a twin, a restart, a change and an election | 33,142,268 | No |
| Two evident losses while a fourth server joins | 10,394,151 | No |
| Two evident losses: a write, a change and an election | 34,552,828 | No |

Most of those counts are from a version in which a leader with a lease let a survey end beside two bad disks. That exception was then dropped, here and in the program, which only makes replicas wait longer.

## Restart tokens, and a joiner that stands

A process may now be killed and restart with its [token](bugs/H10-restart-waits-for-a-dead-server.md), also as a twin or after a rescue, and the operator may vouch for a current disk. A test of `EachRule` shows that each of these loses a write, or lets two servers lead:

| Flaw | What is wrong |
|---|---|
| `TokenWithoutWitness` | Two servers that a rescue gave up, and that were only killed, recover from each other |
| `TokenWhileRecovering`, `TokenForAnyDisk` | An old disk gets a token |
| `TokenAfterUnsyncedAnswer` | The restart forgets a fence that was only in memory |
| `TokenDespiteLaterClaim`, `NoClaimsInEntries` | A replaced machine comes back with its token, beside a witness that ignores or never learnt the replacement |
| `StartOverBesideOldDisk` | A superseded replica takes its address back from the only good copy |
| `LetAnyJoinerStand` | A joiner counts on a vote whose loss no survey would tell it of ([H25](bugs/H25-no-leader-after-two-failures-during-a-promotion.md)) |

One more limit is kept as a test that must find it: a right `--trust-disk` on a disk that hung while another member was replaced, whose earlier machine runs on.

| Safe, and run once | States |
|---|---|
| A token, a twin, a write and a change | 19,575,938 |
| Two tokens, a twin and a hung disk | 7,919,255 |
| A token, a change and an election | 2,277,971 |
| A token and a lone voter, with two changes | 5,868,430 |
| A joiner and two elections | 12,792,107 |
| The twin of a leaver starts over, with two disks lost in turn | 2,871,282 |

```
build/tools/model/model_test --gtest_also_run_disabled_tests     # prints each counterexample too
```
