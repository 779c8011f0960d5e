# The checks after the last fixes

Besides [the check of the promises](promises.md) and [the cost](cost-of-the-fixes.md), these were run. Each was run once. The programs have not changed since 71e732e.

| Check | Commit | Result |
|---|---|---|
| All stories, with ten other seeds | 71e732e | 9,440 passed, and none failed. On 58e44b2 three stories had failed with some seeds, and each showed a bug that is now fixed |
| 4,000 new seeds of the simulator, 400 each of ten kinds, three of them with a lasting fault | 71e732e | One failed: [a group that `rescue` would not revive](../bugs/a-rescue-finds-nothing-to-rescue.md) |
| 6,000 new seeds of all 15 other kinds, and at least 10,000 of the usual kind | 58e44b2 | Two of the usual kind failed, with [holds that ended late](../bugs/a-slow-clock-beside-a-silent-member.md) |
| The 86 original reproductions | 58e44b2 | 83 passed. One of [L13](../bugs/L13-lost-servers-serve-after-a-rescue.md) and one of [H18](../bugs/H18-long-keys-leave-boundaries-and-branches.md) ask for what a right fix does not give. One of H4 did not start, for lack of an older program |
| 120 servers and 400 clients on one machine, at 20,000 operations a second. Two homes, a machine and a zone were killed, and a zone was paused | 3b478aa | No error in 1.3 million calls, and no wrong answer in the 613,767 that were checked. Healthy within 3.4 s of each return, with no operator |

The aim had been 50,000 new seeds, and each of these checks, on the last commit. There was not time for that.
