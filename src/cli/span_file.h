// A file of spans, as `claim` reads it: PREFIX<tab>FIRST<tab>LAST on each line.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "cli/word_reader.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// Reads PREFIX, FIRST and LAST, from this word of the line on.
Span read_span(WordReader& line, size_t index);
inline std::string key_of(const Span& span, uint64_t number) {
  return fmt::format("{}{:0{}}", span.prefix, number, span.width);
}

class SpanFile {
 public:
  // Throws a Failure that names the line, if a span does not parse or is past a limit.
  explicit SpanFile(const std::string& path);

  const std::vector<Span>& spans() const { return spans_; }
  const WordReader& source() const { return source_; }

 private:
  WordReader source_;
  std::vector<Span> spans_;
};

}  // namespace roamtree::cli
