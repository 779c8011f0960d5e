# V7: a faulty new server stopped every backup

**Decided.** From level 7 a mark leaves out the groups that the directory does not have as founded, since the planner sends them no keys.
Its last entry names the groups that have its cut, and it counts only if those are all the founded ones.

## How it showed

A tester of recovery added a server that could reach only one other. No instant was taken for as long as it ran, though every key was served.

## The cause

A mark waited for every listed group. The planner dropped those that could not start after 30 s, and at once listed four more.

## The fix

See above. It replaces the rule that no group be *added* during a mark. The model's third group, which is added at any time, now stands for one that is founded.

## Tests

`MarkHistory.AMarkDoesNotWaitForGroupsThatCannotStart`.

## What is left

The planner still keeps making groups on such a server.
