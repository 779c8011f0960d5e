# Transactions in the gateway

**Decision.** A command is written once, as calls and a way to render their results. Alone, its calls go to the cluster.
In `EXEC` or a script they run on a view of the keys, and one `atomic` commits the writes and expects what was looked at.
Transactions on the same keys wait in one lane of their gateway, and share a commit. `WATCH` is a watch of the library.
Two new steps, at feature level 10, keep a key's expiry time and expect one.
To the sequencer a transaction is one running write, however often it is tried, so it keeps its order after it is given up.

## The problem

Rate limiters, locks and session stores need `INCR`, `EXPIRE`, `MULTI` and scripts. Of ten usual libraries one worked, two took locks that they could not release, and Keyv hid the refusal of its transactions ([D12](bugs/D12-libraries-that-hide-a-refusal.md)).

## The options

Only the chosen ones were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| A time to live that was read | A step that expects the expiry time | Comparing only values lets two `EXPIRE ... NX` both win |
| `KEEPTTL` | A put that keeps the expiry time | Writing back the time that is left lengthens it at each write, so a busy limiter's window would keep growing |
| Many workers on one key | One lane, whose waiting transactions share a commit | With plain retries, n workers make about n²/2 commits |
| What a watch sees of a shared commit | Every creation and erasure, since either ends the sharing | Sharing all would hide a lock that was taken and released. Sharing none gives a limiter one hit for each read and commit |
| A value that changed and changed back | Each attempt asks the stream of changes, and the commit expects the value | Rows have no versions, and adding them would cost every row. A leaf's version would fail `EXEC` for a neighbour's write |
| Whose deadline a shared commit has | The first. One with over twice as long waits for the next commit | With all sharing, one that had a millisecond left put the others in doubt |
| Where a conflict is retried | Below the sequencer | A new call would follow no reply, and so could overtake a sale ([D27](bugs/D27-a-write-that-began-late.md)) |
| A queued command that only roamtree refuses | `QUEUED`, and then `EXECABORT` | Some clients stop reading at an earlier error, and lose their place |
| The order of a claim after it is given up | A queue for the range from its first seat to its last | A queue for each of up to 262,144 keys |

## What remains

- A change that is made and undone between the last look at the stream and the commit goes unnoticed. That is the time of one write, and the key then holds what was watched.
- `INCR` alone is the library's `add`, which takes `007` for a number. Redis does not.
- Each `WATCH` has a group keep that key's changes for 150 s. Its cost under load was not measured.
