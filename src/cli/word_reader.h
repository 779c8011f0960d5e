// Reads the files of steps and of spans: one item a line, with tabs between its words.
//
// Blank lines are skipped, so an item's number may be less than its line's. The last line needs no
// newline, since these files are often typed. Each function throws a Failure that names the line.
#pragma once

#include <cstdint>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "cli/text_reader.h"

namespace roamtree::cli {

class WordReader {
 public:
  // The path - is standard input.
  explicit WordReader(const std::string& path);

  // Goes to the next item. False at the end.
  bool next();

  // The words of the line, without the empty ones at its end, with which a spreadsheet pads it.
  size_t word_count() const;
  // The same, with those.
  size_t column_count() const { return words_.size(); }
  // Without any spaces around it. It is empty if the line has no such word.
  std::string_view trimmed(size_t index) const;
  // The same, escaped and cut short, for a message.
  std::string shown(size_t index) const;
  // The bytes that a word spells with \xNN.
  std::string bytes(size_t index);
  [[noreturn]] void refuse(std::string_view problem) const { lines_.refuse(problem); }
  // For a line that has no tab where it needs one. `form` is what it should look like.
  [[noreturn]] void refuse_separator(std::string_view form) const;

  const std::string& name() const { return name_; }
  // If a message of the library begins with `noun` and an item's number, as "Step 3 has..." does,
  // returns it with the item's line in their place. Any other comes back as it is.
  std::string name_line(std::string_view noun, const std::string& message) const;
  // Warns, on standard error, of the first key or value that has quotes or spaces around it.
  void print_doubt() const;

 private:
  const std::string name_;
  std::ifstream file_;
  TextReader lines_;
  std::vector<std::string_view> words_;
  std::vector<uint64_t> line_of_item_;
  std::string doubt_;
};

}  // namespace roamtree::cli
