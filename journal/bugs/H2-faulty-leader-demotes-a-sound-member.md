# H2: a faulty leader demotes a sound member, and its group then stops for good

**Status: fixed.** A leader demotes a voter only if the other voters cannot hear it either.

## How it showed

A leader lost its path to one follower for 3 s, or lost its large packets, and demoted that follower. It was then one of two voters, so its own death, or one large entry, stopped the group with two sound members up.

## Cause

Silence towards the leader was always blamed on the follower.

## Fix

After 1 s of silence the leader names the *suspect* in its appends. The other voter pings it, and *defends* it in its replies until half a second of pings has gone unanswered. A defended member keeps its vote,
so the two sound members can elect one of themselves as soon as the leader fails. The leader does not hand over: the directory's preference would hand the group back, again and again.

## Cost

Three small fields and messages, used only while a member is silent. A dead member is demoted as soon as before. A follower with an older program defends nobody.
A member behind a cut link to its leader stays a voter, and has no recent entries until it is replaced or the leader changes.

## Tests

`Demotion.SparesAMemberThatOnlyTheLeaderCannotHear` fails on 2d7bd97. `Demotion.FollowsWhenSuchAMemberDies` holds the other side. The three original stories pass.

## Replaced tests

`Twin.IsImaginedFromStartsThatOnlyADemotedMemberSawUntilTheNextRestart` got its demotion by cutting one link, which is this bug. It now cuts the member off from both others. The checks are the same.

## Attempt to break it

- `AFailingLeader` cuts a leader from one follower in either direction or both, for five lengths of time, and then kills it. Nine of its 15 cases stopped a group before the fix, and none does now.
- The simulator's runs with a lasting cut, or a lasting loss of large packets, passed 100 seeds each. Of 300 more with lost large packets, three failed because the faulty server [led on](H27-a-home-that-loses-large-packets-leads-on.md).
- Reading found that a recovering follower ignored the answers to its pings. That was mended before the fix was merged.

The replaced test was reviewed. Only its way of getting a demotion has changed.

In a second review, the defence was read for a way to keep a dead voter: a stale reply, a defender that restarts or pauses, a suspect that is superseded, mute or deaf, and older programs on either side. None was found.
Run on the Raft layer: in 600 runs one link was cut for good, in one direction or both, servers restarted, and then one end of the link died. Each time the other two served, and had demoted it a few seconds later.
