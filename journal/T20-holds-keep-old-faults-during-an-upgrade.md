# T20: holds keep two faults of 0.7.0 during an upgrade

**Status: open.** Once every server runs the new release at feature level 7, only [T22](T22-an-atomic-sees-holds-half-ended.md) remains. No fix has been tried.

A tester of holds saw each in one run of a cluster that was mixed with 0.7.0.

- At level 6, with no fault, atomics saw holds with equal ends half ended, 26 times in 15 s. The likely cause is that [judging them as of one instant](T13-holds-that-end-in-turn-starve-an-atomic.md) changes what replicas apply, and so needs level 7. The script in `tests/open_bugs/T20` showed it in four runs of five. Two stories with only new servers at level 6 did not, so old homes may be the cause instead.
- With one or two old servers of three, a group that was 100 s ahead took a loaded hold, and gave it 50 s for 150. It is the home that refuses such a load (T7), so that home was presumably old. This has no test.
