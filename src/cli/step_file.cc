#include "cli/step_file.h"

#include <algorithm>
#include <array>

#include "cli/flag_values.h"
#include "cli/span_file.h"
#include "cli/write_outcome.h"
#include "client/atomic_call.h"

namespace roamtree::cli {
namespace {

using Kind = AtomicStep::Kind;

struct Form {
  Kind kind;
  std::string_view word;
  std::string_view operands;
  // The least and the most words on its line.
  size_t least;
  size_t most;
};

constexpr std::array kForms{
    Form{Kind::kInsert, "insert", "KEY VALUE [TTL]", 3, 4},
    Form{Kind::kInsertAny, "insert-any", "PREFIX FIRST LAST COUNT VALUE [TTL]", 6, 7},
    Form{Kind::kPut, "put", "KEY VALUE [TTL]", 3, 4},
    Form{Kind::kErase, "delete", "KEY", 2, 2},
    Form{Kind::kAdd, "add", "KEY DELTA [MIN MAX [TTL]]", 3, 6},
    Form{Kind::kTouch, "touch", "KEY TTL", 3, 3},
    Form{Kind::kExpect, "expect", "KEY VALUE", 3, 3},
    Form{Kind::kExpectPresent, "expect-present", "KEY", 2, 2},
    Form{Kind::kExpectAbsent, "expect-absent", "KEY", 2, 2},
    Form{Kind::kGet, "get", "KEY", 2, 2},
};

const Form& form_of(const WordReader& line) {
  const auto* form = std::ranges::find(kForms, line.trimmed(0), &Form::word);
  if (form == kForms.end() && line.word_count() == 1) line.refuse_separator("STEP KEY...");
  if (form == kForms.end()) {
    line.refuse(fmt::format(
        "begins with '{}', which is no step; use insert, insert-any, put, delete, add, touch, "
        "expect, expect-present, expect-absent or get, in lower case and with no quotes",
        line.shown(0)));
  }
  const bool lacks_max =
      form->kind == Kind::kAdd && line.word_count() == 4 && line.column_count() == 4;
  const bool is_short = line.column_count() < form->least || lacks_max;
  if (is_short || line.word_count() > form->most) {
    line.refuse(fmt::format("has too {} words; write it as {} {}, with one tab between them",
                            is_short ? "few" : "many", form->word, form->operands));
  }
  return *form;
}

int64_t read_integer(const WordReader& line, size_t index, std::string_view name) {
  if (const std::optional<int64_t> number = to_integer(line.trimmed(index))) return *number;
  line.refuse(fmt::format("has '{}' for its {}; give a whole number from {} to {}",
                          line.shown(index), name, INT64_MIN, INT64_MAX));
}

uint32_t read_count(const WordReader& line, size_t index) {
  const int64_t count = to_integer(line.trimmed(index)).value_or(0);
  if (count >= 1 && count <= kMaxAnyKeys) return count;
  line.refuse(fmt::format("has '{}' for its COUNT; give a whole number from 1 to {}",
                          line.shown(index), kMaxAnyKeys));
}

Bounds read_bounds(const WordReader& line, size_t index) {
  Bounds bounds;
  if (!line.trimmed(index).empty()) bounds.min = read_integer(line, index, "MIN");
  if (!line.trimmed(index + 1).empty()) bounds.max = read_integer(line, index + 1, "MAX");
  return bounds;
}

Ttl read_ttl(const WordReader& line, size_t index, bool is_optional) {
  const std::string_view word = line.trimmed(index);
  if (word == "permanent" || (word.empty() && is_optional)) return std::nullopt;
  if (const Ttl ttl = to_ttl(word)) return ttl;
  line.refuse(
      fmt::format("has '{}' for its TTL; give seconds from 0.001 to {}, or the word permanent",
                  line.shown(index), kMaxTtl / 1s));
}

AtomicStep read_step(WordReader& line) {
  AtomicStep step{.kind = form_of(line).kind};
  if (step.kind != Kind::kInsertAny) step.key = line.bytes(1);
  switch (step.kind) {
    case Kind::kInsertAny:
      step.span = read_span(line, 1);
      step.count = read_count(line, 4);
      step.value = line.bytes(5);
      step.ttl = read_ttl(line, 6, /*is_optional=*/true);
      break;
    case Kind::kInsert:
    case Kind::kPut:
      step.value = line.bytes(2);
      step.ttl = read_ttl(line, 3, /*is_optional=*/true);
      break;
    case Kind::kAdd:
      step.delta = read_integer(line, 2, "DELTA");
      step.bounds = read_bounds(line, 3);
      step.ttl = read_ttl(line, 5, /*is_optional=*/true);
      break;
    case Kind::kTouch:
      step.ttl = read_ttl(line, 2, /*is_optional=*/false);
      break;
    case Kind::kExpect:
      step.value = line.bytes(2);
      break;
    case Kind::kErase:
    case Kind::kExpectPresent:
    case Kind::kExpectAbsent:
    case Kind::kGet:
    case Kind::kPutKeepingTtl:
    case Kind::kExpectExpiry:
      break;
  }
  return step;
}

// The rest of a sentence on why a step was a definite no.
std::string_view cause_of_no(const AtomicStep& step, const Result& result) {
  if (step.kind == Kind::kAdd) return "would take its sum past a bound";
  if (step.kind == Kind::kInsertAny) return "found too few of its keys absent";
  if (!result.value) return "found its key absent";
  return step.kind == Kind::kExpect ? "found another value" : "found its key present";
}

}  // namespace

StepFile::StepFile(const std::string& path) : source_(path) {
  // One step past the limit is enough to be refused, so an endless input ends too.
  while (steps_.size() <= kMaxSteps && source_.next()) steps_.push_back(read_step(source_));
  // A program that was to write the steps may have failed, and that must not look like a sale.
  if (steps_.empty()) {
    throw bad_input("There is no step in {}; give 1 to {}.", source_.name(), kMaxSteps);
  }
  const std::string error = client::steps_error(steps_);
  if (!error.empty()) throw Failure(Outcome::kBadInput, source_.name_line("Step", error));
}

void StepFile::report_failed_step(const Result& result) const {
  if (result.outcome == Outcome::kBadInput) {
    throw Failure(result.outcome, source_.name_line("Step", result.message));
  }
  if (result.outcome != Outcome::kNo || result.failed_step == 0) return;
  const std::string output =
      fmt::format("{}{}\n", result.failed_step, result.value ? '\t' + escape(*result.value) : "");
  const std::string no = fmt::format("Step {} {}, so nothing was changed.", result.failed_step,
                                     cause_of_no(steps_.at(result.failed_step - 1), result));
  report_write(result, std::nullopt, output, source_.name_line("Step", no));
}

std::string_view word_for(AtomicStep::Kind kind) {
  return std::ranges::find(kForms, kind, &Form::kind)->word;
}

}  // namespace roamtree::cli
