# U10: Python's repeat of the command's write was called another write

**Decision.** Python rounds a time to the nearest millisecond, as the command does, and to at least one.

A tester of the client libraries found it. `16.1 * 1000` is just above 16,100, Python rounded that up, and a time to live is part of a write's fingerprint.
Rounding to the microsecond and then up was rejected, since 600.0004 would still differ from the command's.

The test is `test_a_repeat_of_the_commands_write_has_the_same_time_to_live`.

A tester of this fix found that times such as 100.0005 still differed. The command multiplies in a long double, which is exact. Python's product was rounded to an exact half, and then to even.
Python now uses `round(seconds, 3)`, which goes by the exact value too. The test has such times, and two true ties.
