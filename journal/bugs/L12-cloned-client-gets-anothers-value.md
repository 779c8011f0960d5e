# L12: a cloned client got another key's value

**Status: fixed.** Whatever names a request now depends on entropy that is drawn after its call began. So copies of a client name their requests differently,
whenever the copy was made and whatever their clocks say.

## How it showed

Two copies of a client resumed with their clocks where they had stopped, as virtual machines from one snapshot may. In 12 of 20 pairs a lookup returned the other's value.

## Cause

The copies shared a peer ID and numbered their calls alike, and a reply names only the call's number. [Only a long sleep](../copied-clients.md) made a copy draw a new ID.

Two siblings showed in the new tests. Copies that inserted the same seat with the same value, in the same millisecond, were both told "done". And one copy could get no replies at all.

## Fix

A hash of the request would not do, since two copies may make the same request at different times. `Engine::draw_names` draws once in each turn that begins a call, from the kernel and from the clock's last digits. The draw goes into:

- the call's number, which has 35 bits of it;
- the numbers of fetches and version checks;
- the session's next sequence number, which skips up to 2²⁰, a new session's ID, and a request ID that the library makes.

A server now answers a client on the link where it last spoke. A copy that gets a reply which cannot be its own draws a new peer ID, and the two are apart from then on.

A call that was already in flight when the copy was made is one call, which both copies share. Either may get its answer.

## Cost

One system call in each turn that begins a call. A call's number takes 9 bytes where it took about 5, in the request and in the reply. A write's two sequence numbers take up to about 4 bytes more each, on the wire and in the log.
No format changed. With an older server the answers are right too, but one copy may go unanswered.

## Tests

`ClonedClient.GetsItsOwnAnswersThoughNoTimeHasPassed` failed for 6 of its 10 seeds without the fix. `ClonedClient.DoesNotWinTheSeatThatItsCopyWonWithTheVerySameWrite` failed too. Their copies draw the same entropy until they are
connected, so entropy that is drawn only at the start does not pass them.

In the original story, none of the twenty pairs now gets a wrong value.

## Replaced tests

`test_a_client_cannot_take_anothers_mail` showed that a client with another's certificate name *can* take its mail, as a control, by opening a newer link. Mail now takes the link on which an ID last spoke, so that control failed, and the real case
would have passed whatever the server did. The thief now speaks while each of 50 writes of the victim commits. With the victim's name it must get a reply, and with another name none.

## Attempt to break it

Read: how calls, fetches, sessions and request IDs are named, and the server's choice of link. Two gaps were found, and closed.

- A call that had begun but had no name yet, as while it waits for the directory, counted as having a salt of zero and took a reply to any attempt. So it mistook a copy's reply once in 2¹⁹, not 2³⁵.
  It now takes none. `PendingCalls.NoReplyIsForACallThatHasYetToBeNamed` failed without that.
- `RequestId::generate` drew from the kernel alone, so two copies whose kernels repeat themselves made the same ID in the same millisecond. It now mixes in the clock's last digits, as the engine does.
  `RequestId.DiffersBetweenClonedMachinesWhoseKernelsDrawAlike` failed without that.

From feature level 4 the fingerprint covers [the whole drawn number](../abandoned-writes.md#clones), which ends the chance below.

The reworded guarantee was compared with the old one. Its chance of one in 2²⁰ is not new: the old code skipped a random stretch of the same length, but only after a second had passed, and the old text did not give the odds.
So no case became weaker. Identical writes of two copies in one millisecond can still merge at those odds, unless they have request IDs. All these odds assume that the copies' kernels draw differently. If they do not, only the clocks' last digits tell the copies apart.

Both were reviewed in turn, by reading only. A named call's attempt is never zero, and the clock's digits leave an ID's time and variant alone. Nothing was found.

The replaced test of stolen mail was read, and passed five runs of five. The old one assumed the former rule for choosing a link. The new one is as strict: its two cases differ only in the thief's name, the control shows that the theft can work, and one stolen reply in 50 fails it.
