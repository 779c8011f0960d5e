#include "cli/span_file.h"

#include <charconv>

#include "base/keys.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

// Any number of so many digits fits in a Span.
constexpr size_t kMostDigits = 19;

std::string_view read_digits(const WordReader& line, size_t index, std::string_view name) {
  const std::string_view word = line.trimmed(index);
  if (!word.empty() && word.find_first_not_of("0123456789") == word.npos) return word;
  line.refuse(
      fmt::format("has '{}' for its {}; use only digits, or remove the line if it is a header",
                  line.shown(index), name));
}

uint64_t read_number(const WordReader& line, std::string_view digits) {
  uint64_t number = 0;
  if (std::from_chars(digits.begin(), digits.end(), number).ec == std::errc{}) return number;
  line.refuse("has numbers that differ before their last 19 digits; write it as shorter spans");
}

}  // namespace

Span read_span(WordReader& line, size_t index) {
  std::string_view first = read_digits(line, index + 1, "FIRST");
  std::string_view last = read_digits(line, index + 2, "LAST");
  if (first.size() != last.size()) {
    line.refuse(
        "has a FIRST and a LAST of different widths; write them as in the keys, with the zeros "
        "before them that a spreadsheet drops, such as 01 and 20");
  }
  if (first > last) line.refuse("ends before it begins; put the lower number first");
  Span span{.prefix = line.bytes(index)};
  while (first.size() > kMostDigits && first.front() == last.front()) {
    span.prefix += first.front();
    first.remove_prefix(1);
    last.remove_prefix(1);
  }
  span.first = read_number(line, first);
  span.last = read_number(line, last);
  span.width = first.size();
  if (const size_t bytes = span.prefix.size() + span.width; bytes > kMaxKeyBytes) {
    line.refuse(fmt::format("has keys of {} bytes; use at most {}", bytes, kMaxKeyBytes));
  }
  return span;
}

SpanFile::SpanFile(const std::string& path) : source_(path) {
  for (uint64_t keys_left = kMaxSpanKeys; source_.next();) {
    if (spans_.size() == kMaxSpans) {
      source_.refuse(fmt::format("is one span too many; use at most {}", kMaxSpans));
    }
    if (source_.word_count() == 1) source_.refuse_separator("PREFIX FIRST LAST");
    if (source_.word_count() != 3) {
      source_.refuse(
          fmt::format("has {} words; write it as PREFIX<tab>FIRST<tab>LAST", source_.word_count()));
    }
    const Span& span = spans_.emplace_back(read_span(source_, 0));
    if (span.last - span.first >= keys_left) {
      source_.refuse(fmt::format("takes the spans past {} keys; use fewer", kMaxSpanKeys));
    }
    keys_left -= span.last - span.first + 1;
  }
  if (spans_.empty()) {
    throw bad_input("There is no span in {}; give 1 to {}.", source_.name(), kMaxSpans);
  }
}

}  // namespace roamtree::cli
