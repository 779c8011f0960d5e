# H11: one cut link keeps a restarted replica from ever counting

**Status: fixed.** A question that has gone unanswered for 300 ms is also sent by way of each member that has answered, and the answer comes back the same way.

## How it showed

After a power cut to all three servers, with one link down, nothing was served though all were up. And a follower that restarted behind a cut link to the other follower never counted, so that the other's later death stopped the group.

## Cause

A recovering replica needs an answer from every other voter, and asked each only directly.

## Fix

`RaftMessage.Relayed` wraps the whole message, with its nonce, generations and claims, so the answer proves just what a direct one does. Nothing else is accepted that way, since leases and demotions are timed by the silence of direct links.

## Cost

One new message, which older programs ignore.

## Tests

`EndlessWait.NotForOneCutLinkAfterAPowerCut` and `NotForAReplicaThatRestartedBehindACutLink` took no write before the fix. The original stories pass.

## Attempt to break it

By reading only, and nothing was found. A relayed answer passes the same checks of nonce, generation and era as a direct one, and the [model](../model-check.md) already lets any process answer any other at any time.

In a second review, relays were read for replayed, nested and circling messages, and for superseded senders. A relayed message passes the same checks as a direct one. Any server can forge one, but [a server is trusted wholly](../../docs/security.md) anyway.
In [600 runs](H2-faulty-leader-demotes-a-sound-member.md) with a lasting cut, and with messages repeated and up to 2 s late, the group served again after every restart of one server or of all three.
