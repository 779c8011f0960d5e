# R4: an empty bound made a restore erase other events

`restore` refuses a `--from` or `--to` that is given and empty.

- **Found by** a tester who followed the manual.
- **How it showed.** With an unset variable as a bound, `--replace` rolled back every later key.
- **Cause.** An empty flag could not be told from none.
- **Fix.** The flags' parser refuses it. `verify` printed such bounds in its remedy, and now shares the line that `rescue` prints.
- **Test.** `test_an_empty_bound_or_a_time_that_has_not_come_is_refused`.

`backup` still took an empty bound for an open one, so a later `restore --replace` of its file reached other keys. It now refuses that too, and the same test shows it.
