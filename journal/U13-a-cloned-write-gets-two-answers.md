# U13: a write in flight when its machine is cloned can be told both no and done

**Decision.** Unchanged, on the argument below, which still needs a check by somebody else.
Both answers are true by the promise of 0.4.0: "Each copy's writes are its own, and so are its answers".

It was found by [an attempt to break quick answers](attempts-to-break-quick-answers.md). One copy's insert is told *no*, which leaves no record. The seat is then freed, and the other copy's retry wins.

Each answer is linearizable in its own call: the key was present when the first copy was told so, and absent when the second inserted it. The write takes effect once.
Had the machine been cloned a moment before the call, the copies would have made two writes, and got these same two answers with the same rows, in every release. So a program that can be cloned must bear this outcome already.

The other promise is that a retry "gets the first attempt's result". For one copy that holds: it accepts an unlogged no only while none of its attempts is in doubt, and then makes no more.
Across processes it is promised only for a caller's ID, whose losses are always logged.

If the two copies must count as one call, the only fix is to log every loser. After an unlogged no, the cluster's state is the same as if that attempt had been lost, and the retry of a lost attempt must be able to win.
That means never setting `may_lose_unlogged` in `Engine::may_ship`, at a commit for each loser.

## A second opinion

A tester of time read the documents of 0.4.0, and judged that the two answers do break its third promise, narrowly. A retry "gets the first attempt's result", with no exception for clones, and if the shared attempt wins, both copies are told done for one insert. So U13 is open, and its fix is to log every loser.
