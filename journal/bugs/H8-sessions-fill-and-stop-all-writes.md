# H8: short-lived clients, or one greedy one, stopped all writes to a group

**Status: fixed.** New sessions may fill only three quarters of a group's room for sessions. A session is charged for every
record that it holds, under whatever number. And a write that is refused because other sessions have taken the room is sent
again under a request ID, whose record goes on the disk. So both the client that stays and those that come and go are served.

## How it showed

About 10,000 clients each wrote one key of 1,024 bytes. For ten minutes nobody could write to that group. One client did the
same in 3 s, with 2,500 different writes under one sequence number.

## Cause

A known session was charged against what was free exactly as a new one was, so in the end nobody fitted. And a session's oldest
open write is not charged for the session's other records, since nothing can be acknowledged until it ends; but any number of
writes could claim to be that one.

## Fix

`RetryRecords::claim_of`, from feature level 3:

| The write | May draw on | Is charged for |
|---|---|---|
| Of a session that the group does not know; also a slice's sessions | Three quarters of the bound | Its own record |
| Of a known session | Seven eighths | All the session's records |
| The first under a known session's oldest open number | All | Its own record |

A refusal of the first or the last kind sets `Reply.no_room_for_session`. If no attempt is in doubt, the library then gives the
write a request ID, just as it may give it a new date. That holds at any level. From level 3 a load does so too, with
an ID for each chunk.

## Cost

A group admits new sessions up to 24 MiB, not 32. A write that takes a request ID costs a refusal, a pause and a row on the disk,
and its result carries that ID. An older library cannot take one, so its first write to such a group still waits for sessions to age. Nor can a write with an attempt in doubt,
which may then end as unknown. A writer that fills the 2 GiB for request IDs as well as the reserve, through many sessions, still stops others' writes.

## Tests

These failed without the fix: `ShortLivedClients.AreAllServedAndSoIsOneThatStays`, and in `RetryRecordsTest`,
`ClientsThatComeAndGoLeaveRoomForOneThatStays`, `ManyWritesUnderOneNumberGetNoMoreThanOneSessionsShare` and
`ManySessionsThatHoardLeaveRoomForAnothersOldestWrite`. Both original cases, on real servers, now pass. A new client's
load, at the end of that story, was refused until loads could take request IDs. The story also loses the reply to one chunk, and sees that its retry undoes no later write.

Once, 300 simulator seeds were run with a program that refused most new sessions. None gave a wrong answer. In one, a write that
was in doubt could not take a request ID, and so ended as unknown.

## Replaced tests

- `RetryRecordsTest.MovesDoNotPileRecordsUpBeyondTheBound` expected moves to stop between the bound and a quarter more. That let
  them take the reserve. It now expects them to stop between three quarters of the bound and the bound: as narrow, and lower.
- `Outage.OfAGroupWithNoRoomForAnotherSession` made puts from new clients until one was refused, which is this bug. It now makes
  loads at feature level 2, where they are still refused, and asserts the same of `status`. At level 3 no write of this library meets that outage.

## Attempt to break it

By reading only, no way was found to run a write twice. It takes a request ID only when every attempt under its session has been refused, which is the rule by which a call ends as *refused*. A late reply to an earlier attempt, or a repeated one, cannot switch it again.
Below level 3 the room is as it was, and the new flag is in the reply alone.

Both replaced tests are as strict as before. The first has a range of the same width and a lower ceiling. The second asserts the same outage, with the only kind of write that still meets it. That review came before it was set to level 2.

A tester filled the sessions, and broke links and killed servers meanwhile. No put ran twice or vanished, and loads succeeded.
