# R40: many replacements make retries of other keys unknown

This is open. It loses nothing, and *unknown* is never a wrong answer.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** After `--replace` of 20 events within ten minutes, 4 of 20 retries of other events' sales were unknown.
- **Cause.** Each replacement sets two bars. Beyond 32, a group joins neighbours, with the keys between them.
- **Not done.** No fix was tried. Joining a range's two bars first would only move the limit to 32 ranges. A whole fix must refuse a replacement while any group has no room for its bars.
- **Tests.** The script in `tests/open_bugs/R40`.
