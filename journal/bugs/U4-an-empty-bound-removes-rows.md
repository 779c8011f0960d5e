# U4: an empty bound made a range delete erase all later keys

**Decision.** The library answers an empty bound of `take` or `erase_range` with bad input, so every interface does.
The ends are named by ordinary bounds: the least key, and 1,025 bytes of 0xff.
Python also refuses an empty bound beside a prefix, and an empty prefix beside two bounds.
This breaks a documented use of C++ and C on purpose.

A tester who worked as a new user found it: `erase_range("event7/", "")` erased every later event. Only the command and Python checked.
Python's check had a gap too. `delete_range(end=cutoff, prefix=event)` with an empty `cutoff` erased the whole event, since an empty bound and none were the same.

A flag for "to the end" was rejected: it would be one more option in three interfaces, and a long bound already works with every release.
The library sends that bound as an open one, so a repeat matches a first attempt from 0.7.0. The command keeps its check, which names the flag and also serves `explain`.

The tests are `ARemovalGoesToEitherEndOnlyIfToldSo`, the scenario `ranges` of `c_several_keys.c`, and `test_an_empty_bound_widens_no_removal`.
