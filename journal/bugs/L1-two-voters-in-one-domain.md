# L1: one machine acknowledges a write alone, or takes a quorum down with it

**Status: fixed.** When a replica moves within a machine or a zone, the old server and the new one share one vote, which counts only if both cast it. So at every step a quorum spans two failure domains, and the loss of any one leaves a quorum.

## How it showed

With one machine down, a server was drained onto its neighbour. The two were then two of three voters, acknowledged writes alone, and lost them with their machine. And losing that machine while the group had four voters stopped it for good.

## Cause

The newcomer was promoted before the old member was removed, and neither Raft nor the reconfiguration knew of failure domains.

## Fix

`take_step_towards` never promotes a learner beside an unwanted voter of its domain. It calls `Raft::replace`, which is joint consensus for a change of one server, within the existing entries for a member in transit.
Any leader finishes such a change by itself, and makes no other meanwhile. It begins only with three voters, so a drain waits while another member is demoted. An unwanted member that is itself demoted is removed before its neighbour is promoted,
so the leader's own promotions need know nothing of domains.

Removing the old voter first was the simpler way. But the group then has two voters for a moment, and the loss of either of the *other* machines stops it. That order is used only below feature level 3.

The planner no longer counts a newcomer that has its copy, and waits for its vote, as a copy under way.

## Cost

`Membership` has two new fields, used from feature level 3. A leader that is being replaced hands over before the change, not after. If the operator renames machines or zones so that two members come to share one, they both vote until the planner has moved one.

## Tests

All four cases of `MoveWithinADomain` fail on 2d7bd97. They lose each domain at each step, with machines and with zones. `SharedVote.*` and `Chaos.*` cover the shared vote itself. The original stories pass. On real processes, the machine no longer acknowledges alone.

## Attempt to break it

- The [model](../model-check.md) finds both halves of this bug under the old rule. With the shared vote it found nothing in 30 million states, in which both disks of the machine go back to any age at any step.
- The simulator now checks after each turn that no machine or zone is a quorum. Before the fix, 2 of 30 `shared-machines` seeds failed that check. After it, 260 of 260 passed.
- `SwapWithinAMachine` gives the machine old or empty disks at each step of a drain under writes, at feature levels 2 and 3. Nothing was lost. It passes before the fix too, so it guards only the new steps.
- Reading the reconfiguration for a wanted list that changes in mid-swap, a demoted neighbour and a stale directory found nothing.

In a second review, every count of a quorum was read against each entry of a swap: commits, votes, the lease, confirmed reads, surveys, a clean stop and the pacing of snapshots. So were snapshots, a change of leader, and the feature level. None lets one domain decide.
Three places count four voters and know nothing of the shared vote, for the round trip that it lasts. `status` and the check for room on the disks then ask too much, and a hold may be dated by the clock of the pair's machine if that is ahead, which can only lengthen it.

Run on the Raft layer: 3,000 swaps under writes, on a network that lost, repeated and delayed messages. At a random instant, half of them within the swap, one domain died, or returned with empty disks, alone or after a power cut to all.
All were safe, and ended with a leader. In the simulator, two of three machines were lost at each of five steps of a move, and the group was rescued from the third. All 15 cases kept their writes, and passed `verify` once the lost were back.
The reading also found [H25](H25-no-leader-after-two-failures-during-a-promotion.md), which is older than this fix.
