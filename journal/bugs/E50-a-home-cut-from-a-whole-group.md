# E50: a home that is cut from a whole group refuses atomics with it

**Status: open.** No fix has been tried. No answer is wrong.

**Found by** a tester who checked clients' records against the promises. Three links were cut, from one home to each member of another group. Every group kept its majority, and clients reached every server. Puts succeeded, but 3 of 56 atomics were refused for as long as the cut lasted, in three runs of three: those whose first key was at that home, and whose second was in that group. With the keys in the other order they succeeded, and with one or two links cut all did. `status` blamed overload.

**Cause,** by reading. A server's own request goes round a silent home only by way of the other members of that home's group (`routing/detours.h`). The deciding home still hears its followers, so it keeps its lead, although they could reach the other group.

**A lead.** Once every member has been tried, the detour could go through any other server. The reply already retraces a relayed request's path.

**Test.** `AtomicRoutes.AHomeThatIsCutFromAWholeGroupStillWritesWithIt`, which is expected to fail.
