# E43: verify can outlast its timeout

**Status: fixed** for `verify`, `replicas` and `drain`. **Open** for a `rescue` that salvages from a hung disk. All have shown only in the simulator.

**Found by** [new seeds](../measurements/seeds-of-0.9.0.md): `five-replicas` 95000064. `verify` ran for ten minutes, on servers that were given no time for control messages.

**Cause.** Servers kept missing its surveys, and each audit that it then repeated counted as progress. The audits were also what crowded the surveys out.

**Fix.** Work that is undone and repeated cannot put the timeout off without end.

- For `verify`, only a group's first audit and a replica's first pass are progress.
- `replicas` took any change in its count of groups for progress, and never ended beside a server that came and went. `drain` did the same with its count of replicas, and `verify` with a server's bytes read, which a restart resets.
  All three now use `Headway`: a figure must beat its best, and only two setbacks lower that.

With that alone the seed's `verify` gave up in time, but on a healthy cluster. So it now also ignores, for up to a sixth of its timeout, a survey that misses a server which is answering its other questions.
It cannot succeed until a later survey has been used.

**Still open.** A server answers `busy` for as long as its salvage runs, and `rescue` takes that for progress, even if the disk has hung. To bound the wait by time would stop a sound salvage of a large copy.
The answer needs a figure of the work done, and that has not been tried. An operator can interrupt the command, and run it again.

**Tests.** `AdminTimeout.*`, of which the three for `verify` and `replicas` fail without the fix, and the one for `rescue` is expected to fail; and `Headway.*`. `drain` has no story of its own. The seed passes.

**Cost.** `verify` may take up to 5 s longer to report a server that answers audits but not surveys, and a second longer for one that falls silent. After a third setback, `replicas` or `drain` may say to run it again where it used to wait on. No format or message changes.
