// Rows as lines of text: KEY, a tab, and VALUE, with \xNN for the bytes that cannot be shown.
// A row that expires may have a further tab, and `expires=` with milliseconds since 1970.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <string_view>

#include "roamtree/client.h"

namespace roamtree::cli {

// One row as a line, with its newline.
std::string format_row(const Row& row);
std::string format_row_with_expiry(const Row& row);

// Reads any number of lines, in bounded memory.
class RowReader {
 public:
  // `name` is what messages call the input.
  RowReader(std::istream& input, std::string name);

  // Empty at the end. Throws a Failure that names the line, if it is not a whole row of an
  // allowed size.
  std::optional<Row> next();

 private:
  Row parse(std::string_view line) const;
  WallTime parse_expiry(std::string_view field) const;
  [[noreturn]] void refuse(std::string_view problem) const;

  std::istream& input_;
  const std::string name_;
  std::string line_;
  uint64_t line_number_ = 0;
};

}  // namespace roamtree::cli
