# Demoting a dead member

**Decision.** A leader turns a voter that has been silent for 2 s into a learner, and back into a voter as soon as it has caught up.
It uses the existing change in two entries, needs no planner, and never leaves fewer than two voters.
Meanwhile every commit is on both voters, so either can restart, with any disk, and recover from the other alone.
The price: if one of those two goes down before the demoted member has caught up, the group stops, though two of three members are up.
Nothing is lost then. If that voter is gone for good, an empty server at its address, or `rescue`, ends the outage.

## The problem

[A restarted replica asks every other voter](old-disks.md), because any of them may hold the only other copy of a write that its own disk has forgotten.
So with one machine dead, restarting another stopped every group that the two shared, until an operator said `--trust-disk`: all keys on three servers,
and 47% of them on seven, in a check from outside. On three servers there is no machine to repair onto, so that state could last for days.

The wait protects writes that the restarted B made together with the dead C, and without A. While C is dead there can be no new ones. But B cannot know
that C is dead and not merely cut off from it, unless the group has *logged* that C no longer counts. Kafka's set of in-sync replicas shrinks for the same reason.

## Options

| Option | Why not, or why |
|---|---|
| Trust a disk that was shut down cleanly | A copy of that disk is just as clean. It also does nothing for a kill |
| Recover from a majority, as etcd and TiKV in effect do | It is the schedule that promise 6 forbids: a write on B and C, B rolled back, C down |
| Repair sooner | It needs a fourth machine, and copies whole groups for every slow restart |
| Drop the member in one entry | A deposed leader's uncommitted entry would excuse C, who may hold the only other copy |
| Keep C a voter, and log only that it need not be asked | See below: it cannot keep what it hopes to keep |
| Demote from the directory, where the other changes of membership come from | That waits for the planner's word, so a fault in group 0 would stop both demotion and the way back in every group |
| **The leader demotes and promotes by itself** | Chosen. It is two rules at each heartbeat, on top of changes that recovery already understands |

## What it costs

Say that C was demoted, B then dies for good, and C comes back. A and C are up, and are not a majority of {A, B}.

**No design can avoid that and keep promise 6.** Suppose A and C could carry on without B. They commit a write; C goes down; A's disk goes back to before
C's return; B starts. B, intact, knows that C need not be asked, and A knows nothing else. To both of them this is exactly the case that must need no operator.
So they serve, and the write is lost with only one old disk. One of the two cases must wait, and the choice is which.

| After C has been away for over 2 s | Before | Now |
|---|---|---|
| B restarts while C is still away | Stops until C is back, or `--trust-disk` | **Serves** |
| B loses its disk while C is dead for good | `rescue`, which may lose writes | **Serves** |
| B dies; C restarts before it has caught up | Stops until B is back, or `--trust-disk` | Stops until B is back, or an empty server takes its address |
| B dies; C was only paused or cut off, and is back | Serves | **Stops**, likewise |

Only the last row is worse. It needs B to fail inside C's absence or its catching up, and the group had stopped at that moment anyway: what changes is that
the outage ends with B's return, and not with the earlier of the two. The first row needs only that somebody restarts a server, which operators do on purpose.
And the way out of the last two rows is better than `--trust-disk` was, since nobody has to vouch for anything: A holds every commit.
In 600 random runs of the simulator, with demotion after as few as two heartbeats, there were 6,004 demotions and 144 servers lost for good; the operator had to reuse an address 13 times.

A drain is also more patient: it no longer removes a live voter from a group whose third member is demoted, but waits until that one is back or replaced.

## Details that mattered

- **An empty disk still waited.** An empty replica also asks everybody whom the directory names, unless a leader with a lease answers, and with two voters
  no lease outlives one of them. The purpose of that rule is to learn whether the membership is obsolete. A *recovered* voter of exactly two can say that it is not, since no later membership can
  take effect without it (`Membership::is_in_every_quorum`). That is why no removal may now leave a lone voter. A voter that is itself recovering cannot say so: its disk may be old.
  At first such an answer excused everybody, as a leader's does. But a lease ends, and this claim does not: a machine that was replaced and wakes a week later still makes it. So it excuses only the one
  member that it says is demoted.
- **A demoted member can be elected,** if it alone has the first entry. It then completes its own demotion, and must step down. The first version led on as a learner, and crashed on promoting itself.
  20,000 random seeds of Raft missed that; it showed in writing [the model](model-check.md).
- **The tempting generalisation is wrong.** "The recovered voters who answered meet every quorum" fails for four voters: A and B meet every quorum of
  {A, B, C, D}, but C can remove A and commit that with D.
- **A demotion binds before it is committed.** If B answers heartbeats but its disk is hung, or it has a long copy to finish, then demoting a C that is paused for 3 s
  would stop the group until B is mended. So the leader first commits an empty entry without C (`Demotion.WaitsWhileAnotherVotersDiskIsHung`).
- **A member that always lags stayed demoted for as long as the load lasted.** Promotion asked for all that was committed 120 ms before, which a distant member or a slow disk never has.
  So one short absence left the group unable to survive any crash, where before it had survived one. That test exists so that a new voter does not hold up commits, and a third voter
  cannot: the quorum is two either way. Such a member is now promoted once it has recovered and acknowledges the leader's log at any point (`Demotion.EndsUnderLoadThoughTheMemberIsAlwaysBehind`).
- **Silence is counted in heartbeats sent,** so a leader that was itself paused demotes nobody.
- **2 s** leaves room within the 5 s promised for an election, and for one more change of leader, which starts the count again. A needless demotion costs five small entries.
- **The membership says who is demoted.** Otherwise the next leader could not tell such a learner from a newcomer; a repair would drop it before its replacement had a copy; and in a cluster
  that had ever been rescued, the planner would replace it at once, taking it for a server that the operator had given up.
- **`status` judged a leaderless group by any replica of the latest term, and by its committed membership.** A returning C still believes in three voters, so `rescue` could have seen a majority
  and refused. It now goes by the best log's latest membership.
- **The group's time** was already told by the clocks that the leader had heard lately, and needs two of them with two voters as with three.

## Measured

Real processes on one busy machine, under 3,000 operations a second; five trials each. One server was killed; 5 s later another was killed, and started a second after that.

| Servers | From that start until every key was served | From the dead server's start until `healthy` |
|---|---|---|
| 3 | 0.60 to 0.92 s | 0.38 to 1.19 s |
| 7 | 0.54 to 0.93 s | 0.30 to 0.68 s |

The benchmark, whose calls wait 3 s, saw no error. All 32 cases of `OneDeadAndARestart` failed before the change.

## Limits

- Demotion takes a working majority. If B is down already when C dies, or follows within seconds, its restart waits for C as before.
- If both voters restart and one of them has an empty disk, they wait for the demoted member too.
- Only silence towards the leader counts. A member that the leader hears, and the restarted one cannot, is still waited for.
- So is one that answers heartbeats but has a hung disk, until it is replaced. Demoting whoever lags, as Kafka does, was refused: a slow follower and the crash of the leader would then stop a group.
