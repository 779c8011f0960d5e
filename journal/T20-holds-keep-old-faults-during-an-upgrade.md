# T20: holds keep two faults of 0.7.0 during an upgrade

**Status: open.** Both end once every server runs the new release at feature level 7. No fix has been tried.

A tester of holds saw each in one run of a cluster that was mixed with 0.7.0.

- At level 6, with no fault, atomics saw holds with equal ends half ended, 26 times in 15 s. The likely cause is that [judging them as of one instant](T13-holds-that-end-in-turn-starve-an-atomic.md) changes what replicas apply, and so needs level 7.
- With one or two old servers of three, a group that was 100 s ahead took a loaded hold, and gave it 50 s for 150. It is the home that refuses such a load (T7), so that home was presumably old. This has no test.
