// Rows as lines of text: KEY, a tab, and VALUE, with \xNN for the bytes that cannot be shown.
// A row that expires may have a further tab, and `expires=` with milliseconds since 1970.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/text_reader.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// One row as a line, with its newline.
std::string format_row(const Row& row);
std::string format_row_with_expiry(const Row& row);
std::string format_rows(const Rows& rows);

// What a spreadsheet or an editor may have added to a key or a value, and the warning for each.
bool is_quoted(std::string_view field);
bool is_padded(std::string_view field);
// For text as it was typed. A dump spells such characters out.
bool has_hidden_character(std::string_view text);
inline constexpr std::string_view kQuotesDoubt =
    "has quotes, which are taken as a part of its key or value; if they are not, save the file "
    "without them";
inline constexpr std::string_view kSpacesDoubt =
    "has a space at an end of its key or value, which is taken as a part of that";
inline constexpr std::string_view kHiddenDoubt =
    "has a character that an editor may not show, such as a special space, a line separator or a "
    "byte order mark, which is taken as a part of its key or value";

// Reads any number of lines, in bounded memory.
class RowReader {
 public:
  // `name` is what messages call the input.
  RowReader(std::istream& input, std::string name);

  // Empty at the end. Throws a Failure that names the line, if it is not a whole row of an
  // allowed size.
  std::optional<Row> next();
  // Sentences on what a spreadsheet may have done to the rows so far, such as add a header or
  // quotes. A dump may hold the same, so those rows are given as they are.
  std::vector<std::string> doubts() const;

 private:
  Row parse(std::string_view line) const;
  WallTime parse_expiry(std::string_view field) const;
  void note_doubts(std::string_view line, const Row& row);
  [[noreturn]] void refuse(std::string_view problem) const { lines_.refuse(problem); }

  TextReader lines_;
  uint64_t rows_ = 0;
  // Each is about the first line that gave cause, or is empty.
  std::string header_;
  std::string quotes_;
  std::string spaces_;
  std::string hidden_;
  std::string missing_value_;
  // The first row is a header by its words, or else only if all later keys are unlike its key.
  bool has_header_words_ = false;
};

}  // namespace roamtree::cli
