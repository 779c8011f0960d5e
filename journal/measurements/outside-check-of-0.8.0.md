# The outside check of release 0.8.0

**Decision.** `tools/promises` is strict again where it had been eased, and makes the requests and faults behind the likeliest bugs of 0.7.0.
Each stricter judge has a falsified answer that must fail. Somebody who wrote no fix made the changes and the runs.
The runs were single ones, at 1,500 to 3,000 calls a second on a busy machine. They do not stand for `all`.

| Was | Is | Falsified by |
|---|---|---|
| The rows of a default backup were not read | They are judged as an instant | `file-row`, `torn-file` |
| Holds in instants were skipped | One may be absent only if it can have ended. One in 20 now lasts an hour | `hold-in-dump`, `hold-in-file`, `hold-restored` |
| Any change of members, or any three servers down, excused a lost token | Only the manual's reasons do, since the token and within one group | `behind`, `behind-restarts` |
| An admitted outage excused every key | Only those of the groups that may wait. A restart with no reboot is not admitted | `outages.py` |
| A minority could answer reads for 270 ms | It may answer nothing | `minority` |
| A server could exit on a full disk | It must keep running | None |

## What the runs showed

- **On 0.7.0** the new parts find the old bugs: 294 given-up writes came later, 23 holds ended early under the new faults of clocks, repeated restores brought deleted keys back, and paused ones undid sales.
- **On 0.8.0** nothing broke but I3, in the two admitted waits. No watcher fell behind in any run, so no real case has tried the excuses for that.

## Mistakes of the rig on the way

- Three given-up writes seemed to come late at a gateway. Another thread of that client was starting a command, which holds the sockets open until it has begun. With those apart, it did not come back in over 8,000 such writes, nor in 4,018 of a separate script.
- In the upgrade from 0.4.0, 72 did come late, at a gateway that was still of that release and makes no such promise. That gateway is now upgraded first.
- A restore's repeat with no flag was expected to go on after a sale in its range. It refuses and changes nothing, by design. The fault now demands that, and goes on with `--only-absent`.
- The falsified answer `overtaken` needed a hurried write that had come to nothing, and one run had none. It now takes any. `cut` could take a hold that had rightly ended, and now takes no hold.
