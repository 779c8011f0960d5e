# L26: code that was correct for 0.2.0 compiled, and read freed memory

**Status: fixed.** Such code no longer compiles.

## How it showed

`[](const Row& row) { return std::string_view(row.key); }`, applied to a scan's rows, saw millions of scans "out of order".

## Cause

A scan now returns views. A `RowView` converted by itself to a temporary `Row`, which was gone before its key was used.

## Fix

That conversion is explicit. So is its sibling, from `Rows` to `std::vector<Row>`. A row can no longer be taken from a temporary, as in `auto key = client.scan({}).rows[0].key`.

A view that is kept with `auto` while its named `Result` is assigned again still dangles. C++ cannot refuse that; [the client's page](../../docs/client.md) says how long a view lasts.

## Cost

Programs must write `Row(view)` where they copy a row. The binary interface is unchanged.

## Tests

`Rows.CodeThatWouldReadFreedMemoryDoesNotCompile` asks the compiler about each of the three forms.

## Attempt to break it

Nothing was found by reading, but that an iterator can still be taken from a temporary, as from any container.
