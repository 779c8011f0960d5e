# U9: a claim within its stated limits was bad input

**Decision.** From feature level 7, what the library adds to a claim has room beyond the caller's limits.
Steps may take five more keys, a result one more row, and a page of spans with its value 40 KiB.
A write that needs the first or the last of those needs level 7, so below it the client refuses it and says why.

Testers of purchases and of the interfaces found three cases. The rows took exactly 1 MiB, and five keys that a border might add were charged too. The steps returned 1 MiB, and the library's own `get` at a border was charged too.
Or 4,096 of the shortest spans doubled their page with their tags, which no server could read.

Changing the client's pages or dropping its `get` was rejected, since a repeat from another release must be the very same request.
A server cannot tell a claim at a border from an `atomic`. So an `atomic` whose first step inserts a row may also read that row back once for nothing.

The test is `ClaimStory.MayFillEachOfItsLimits`.
