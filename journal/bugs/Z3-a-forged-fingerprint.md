# Z3: a forged fingerprint got another's recorded result

**Decision.** From feature level 7, the record of a write to several keys under a caller's ID also holds 16 bytes of its request's SHA-256.
A request that matches the fingerprint and not the digest is told that the ID was used, and gets nothing of the result.
Earlier records have no digest, and are gone ten minutes after the level is raised.
It costs each replica one SHA-256 and 19 bytes for each such write. Other writes pay nothing.

It was found by reading, and noted in [roles-for-a-prefix](../roles-for-a-prefix.md). A record knew its request by unkeyed XXH3. A holder of prefixes who learnt another's ID on a shared key could make an allowed write with the same hash,
and get a result with values beyond its prefixes.

Replacing the fingerprint was rejected. A record does not say which hash it has, so a lookup tries the old ones too, and a forger could aim the old hash at the new value.
A write to one key needs no digest, since its result tells only of that key. Nor does a session's, whose random ID no caller sees.

The test is `RequestIdTable.AnotherRequestWithTheSameFingerprintGetsNothingOfTheResult`. It copies a fingerprint into a row, and does not compute a collision.
