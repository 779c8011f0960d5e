// A file of steps, as `atomic` and `claim --with` read it. docs/several-keys.md has its grammar.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/word_reader.h"
#include "roamtree/client.h"

namespace roamtree::cli {

class StepFile {
 public:
  // Throws a Failure that names the line, if a step does not parse or is past a limit. A file
  // with no step is refused too.
  explicit StepFile(const std::string& path);

  const std::vector<AtomicStep>& steps() const { return steps_; }
  const WordReader& source() const { return source_; }

  // Throws a Failure, as report_write does, if a step failed. For a definite no it first prints the
  // step's number and, after a tab, what its key held, if that was anything.
  void report_failed_step(const Result& result) const;

 private:
  WordReader source_;
  std::vector<AtomicStep> steps_;
};

// The word that begins such a step's line.
std::string_view word_for(AtomicStep::Kind kind);

}  // namespace roamtree::cli
