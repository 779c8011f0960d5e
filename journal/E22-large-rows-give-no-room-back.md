# E22: deleting a few large rows gives no room back

**Status: open.** No fix has been tried.

A tester of disks deleted 2% of the rows, which held 44% of the bytes. No room had come back after 130 s, and it did once a few small rows went too.
[E17](E17-thinned-leaves-kept-their-room.md)'s pass begins only when a sixteenth of the rows have gone, whatever their size. It should count bytes. The script is in tests/open_bugs/E22.
