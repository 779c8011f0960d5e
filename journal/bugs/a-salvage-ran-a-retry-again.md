# After a salvage, a retry whose record had been lost ran again

**Decision.** If a salvage has lost any leaf of the request ID table, the revived group bars the dates of all the IDs that it has run.
A retry whose record survived still gets its result. One whose record is gone is *unknown*, and new IDs have later dates.

## The problem

A salvage rebuilt the table without its damaged leaves, and told nobody. A retry within ten minutes then found no record, ran as a new write, and undid whatever had been written to its key since.

## Options

| Option | Verdict |
|---|---|
| Bar only the keys whose records lay in the lost leaves | More exact, but a lost inner node hides the leaves' bounds, and the gain is a few first attempts that were on their way during a rescue |
| Bar every used date for every key | Chosen. It is one call, and the bar goes by itself after ten minutes |

A rescue from a sound copy that was *behind* can still run a retry twice, since that copy never saw the date. No promise holds across that.

## Tests

`Salvage.ARetryWhoseRecordWasLostIsUnknownAndDoesNotRunAgain`.
