# Calls that were refused after faults

Of 20,160 new seeds on ef6035b, 11 failed. Each failure is a lack of service or a late end; none reported a loss, a stale read or an early end.
They are traced in [pins-that-never-ended](pins-that-never-ended.md) and [every-attempt-meets-the-same-obstacle](every-attempt-meets-the-same-obstacle.md). One of the two causes of 8100244 remains.

The batch was 8,704 seeds of `passing-faults` from 3820001, 2,500 of each of the four kinds with faults of clocks from 8100001, and 112 of each of the other 13 from 3830001.

| Kind | Seeds | What failed |
|---|---|---|
| `lasting-cut-link` | 3830099, 3830112 | A write of several keys left a key pinned, or its record undropped, while a link between servers stayed cut |
| `lasting-one-way-cut` | 3830016, 3830040, 3830112 | The same |
| | 3830027 | A put was refused for 10 s, with every group at three healthy replicas |
| `passing-faults` | 3827825 | A put was refused for 10 s after the faults had ended: its home was unavailable |
| `staggered-restore` | 3830096 | The same |
| `slow-clock` | 8100244 | The same, for a lookup |
| `passing-faults` | 3825192 | A scan was refused for 10 s, as overloaded |
| | 3821204 | A key outlived its time |

To watch one at that commit: `roamtree-sim --kind KIND --seed SEED --verbose`.
