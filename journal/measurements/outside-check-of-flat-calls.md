# The first outside check of flat calls

**Result.** Somebody who wrote none of [the flat calls](../flat-calls.md) read their path, and found one wrong answer, which is fixed.
Eight runs of `tools/promises` then broke no promise, in 8.7M recorded calls and 290 faults.
They were single runs with new seeds, on a busy machine, and do not stand for `all`.
Only one had a relay's flat answers from its mirrors, and batches across homes.

| Commit | Runs and their seeds |
|---|---|
| 356a66c1 | `clean` 463037, `upgrade` from 0.8.0 308292, `five-relayed` 7452, `twins` 870963, `witnessed` 699016, `cold` 634170, `reshaped` 64266 |
| fa1f79c5, with those two changes | `clean` 746747 |

**The find.** A client concludes that a write never left if its link closes before it has opened, since the transport then drops that link's messages.
An attempt that was made between two turns waited in a buffer outside the transport, and so could leave later, on another link. Its write could be *refused*, and still take effect.
`Flat.AnAttemptThatIsRuledOutWithItsLinkNeverLeavesOnAnother` shows it. It takes a turn that comes 50 ms late, just after a failed dial.

Any other buffer between the engine and the transport must likewise be emptied before a link closes.
