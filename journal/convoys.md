# Relayed calls travel in convoys

**Proposed, until a fleet has compared it with gaps.** A relay's packet of answers invites each client to send its next calls, and says how many.
The relay sends those on when its regular clients have replied, and answers when the homes have. So a call waits once, and a slower cluster makes larger batches by itself.
Once half of the clients or answers have come, the rest get two fifths as long. Late answers leave when the next convoy departs.
A client uses its second relay only while the first one's invitation is overdue.
[On one machine](measurements/convoys-on-one-machine.md) that saves CPU and packets, but bears no more than a gap of 8 ms. That entry has the problem, the options and their figures.

## Since those figures

| Change | Why |
|---|---|
| The rest get two fifths as long, and not as long again | With syncs of 30 ms, a simulated lookup's median went from 16 ms to within the budget of 12. Real runs showed no difference beyond their noise |
| Late answers leave at the next departure | In the first version that took the median from 46 ms to 34, for a quarter more packets. It was not measured again at that size |
| A relay that owes an invitation is watched, though it has sent late answers | Its client sends nothing more, so it never saw the stall. A call then waited out a whole pause of 100 ms |

## What is missing

- Three stories of takeovers miss their bounds by up to 8 ms. A repeated call waits for the relay's next convoy, and a relay's usual silence is longer, so a stall is seen later.
- The bounds are multiples of the gap, and the planner's gap under load is too long for them.
- Only the relay limits an invitation. The homes grant no shares, and windows still do that work.
- Small calls do not pass large ones at a relay.
- A client with its own thread holds its calls in the windows' queues until it is invited. That cost was not measured.
