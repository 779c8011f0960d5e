# H26: writes under the `fetch` policy fail when clients share a leaf across a slow network

**Status: open.** It is as old as that policy, and no fix was attempted.

## How it showed

On three healthy servers with a round trip of 120 ms, one write in five under that policy ended *unknown* at its deadline of 3 s, on 2d7bd97 too.

## Cause

By reading: such a write commits only against the version of the leaf that its client fetched. Of the clients that hold one version only one wins, and the rest try again a round trip later.
Nothing gives a client that keeps losing its turn. A write could be sent with no version after a few conflicts.

## Tests

`FarServers.TakeTheWritesOfClientsThatFetchOneLeaf` is expected to fail. The same writes all succeed under the policy `route`.

## Known issue

When several clients with the `fetch` policy write to one leaf across a slow network, some of their writes fail at their deadlines: about one in five at a round trip of 120 ms. No answer is wrong, and the default policy is not affected. Use another policy for writes.
