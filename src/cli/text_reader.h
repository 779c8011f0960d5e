// The one reader of the text files that people save: rows to load, settings and passwords.
//
//   TextReader reader(input, "seats.tsv", kMaxLineBytes);
//   while (const auto line = reader.next()) {
//     if (!is_sound(*line)) reader.refuse("has no tab; write it as KEY<tab>VALUE");
//   }
//
// It gives lines of UTF-8 without their ends, from UTF-8 or from UTF-16 that has a byte order mark.
// Lines may end in LF, CRLF or, if the first does, CR. It drops byte order marks at the start of a
// line, as in files that were joined. It works in bounded memory.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <string_view>

namespace roamtree::cli {

// Throws a Failure that names the line, at any other encoding, a zero byte, a stray carriage return
// or a line that is too long.
class TextReader {
 public:
  // `name` is what messages call the input.
  TextReader(std::istream& input, std::string name, size_t max_line_bytes);

  // Empty at the end. The line is valid until the next call. This skips blank lines, which hold
  // only spaces or only tabs.
  std::optional<std::string_view> next();
  // All lines that are left, the blank ones too, each with a newline.
  std::string rest();

  // These are about the latest line. Lines are counted from 1.
  uint64_t line_number() const { return line_number_; }
  // False for a last line with no newline, which may have been cut short.
  bool is_terminated() const { return is_terminated_; }
  // "In NAME, line N PROBLEM."
  std::string describe(std::string_view problem) const;
  [[noreturn]] void refuse(std::string_view problem) const;

 private:
  enum class Encoding { kUtf8, kUtf16Little, kUtf16Big };
  enum class LineEnd { kUnknown, kLineFeed, kCarriageReturn };

  bool read_line();
  void end_line();
  // Whether any text is left. It reads another block if need be.
  bool has_more();
  void read_block();
  // Converts the whole characters of `undecoded_`.
  void decode_utf16(bool is_last);

  std::istream& input_;
  const std::string name_;
  const size_t max_line_bytes_;
  std::optional<Encoding> encoding_;
  LineEnd line_end_ = LineEnd::kUnknown;
  std::string undecoded_;
  // In UTF-8, or what claims to be. The first `taken_` bytes are in lines already.
  std::string block_;
  size_t taken_ = 0;
  std::string line_;
  uint64_t line_number_ = 0;
  bool is_terminated_ = false;
};

}  // namespace roamtree::cli
