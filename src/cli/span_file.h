// A file of spans, as `claim` reads it: PREFIX<tab>FIRST<tab>LAST on each line.
#pragma once

#include <string>
#include <vector>

#include "cli/word_reader.h"
#include "roamtree/client.h"

namespace roamtree::cli {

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
