# Page files and the bad seconds on the fleet

## The question

[The last fleet](fleet-with-flat-calls.md) failed calls in openings, after the loss of a zone and with cold keys, and was slow at appends. One machine shows none of those at that size.
What does each server do in those seconds, and what do [page files](../page-files.md) change at 2 billion keys? The first run samples every server's metrics twice a second through them.
