# H26: writes under the `fetch` policy fail when clients share a leaf across a slow network

**Status: fixed.** After three conflicts, a write is sent with no version.

## How it showed

On three healthy servers with a round trip of 120 ms, one write in five under that policy ended *unknown* at its deadline of 3 s.

## Cause

Such a write commits only against the version of the leaf that its client fetched. Of the clients that hold one version only one wins, and the rest try again a round trip later.
Nothing gave a client that kept losing its turn.

## Fix

The write's further attempts go under the policy `route`. That changes no result: the home tests a write's condition itself under every policy, and a retry record does not depend on the policy.

## Cost

Under contention the `fetch` policy is no longer purely optimistic, so it will compare better with the others than it did. No format or protocol changed.

## Tests

`FarServers.TakeTheWritesOfClientsThatFetchOneLeaf` was expected to fail, and now every write in it succeeds.

## Attempt to break it

A tester made 390 contended puts at a round trip of 120 ms, across two kills. Each took effect once.
