// The load command: stores the rows of a file of any size.
#pragma once

#include <functional>
#include <iosfwd>
#include <optional>
#include <string>

#include "roamtree/client.h"

namespace roamtree::cli {

// Checks every line before it stores any, so a bad one changes nothing. Of two lines with one key,
// the later wins. "-" is standard input. `client` must have its own thread.
void load(Client& client, const std::string& path);

// Gives one row at each call, and nothing at the end. Throws a Failure if its input is unsound.
using RowSource = std::function<std::optional<Row>()>;
// `name` is what messages call the input. Unless `copy` is null, the same rows are written to it.
using RowFormat =
    std::function<RowSource(std::istream& input, const std::string& name, std::ostream* copy)>;

// Reads the file to its end, and only then again to store it. It stores no row that differs from
// the first reading. It calls `prepare`, if there is one, after the first reading and before it
// sends any row. Returns the number of rows.
uint64_t check_and_store(Client& client, const std::string& path, const RowFormat& format,
                         std::function<void()> prepare = nullptr);

}  // namespace roamtree::cli
