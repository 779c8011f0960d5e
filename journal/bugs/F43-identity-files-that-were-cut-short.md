# F43: identity files that were cut short were not put back

**Status: fixed.** A file that is shorter than what was saved counts as lost. A start also writes a missing spare again.

**Found by** a tester of rescues, with `truncate -s 100 identity*` on every running server. After a restart none belonged to a cluster.

**Cause.** The check before each batch asked only whether a file was empty.

An idle server puts deleted files back only with its next write, or when it is stopped. If it is killed first, [the copy in its log](F30-a-rebuilt-identity-misses-new-groups.md) now serves.

**Tests.** `Directory.AnIdentityThatIsCutShortIsPutBackBeforeAWriteCounts`, `Directory.WritesAMissingSpareOfTheIdentityAgain`.
