#include "group/write_outcomes.h"

#include "base/serialize.h"
#include "tree/encoding.h"

namespace roamtree::group {
namespace {

// All replicas must agree on these. A group keeps up to 1 MiB, and 64 KiB however old that is.
constexpr size_t kBlockBytes = 16 << 10;
constexpr int kMostBlocks = 64;
constexpr int kLeastBlocks = 5;
// Several times as long as a replica goes without a checkpoint.
constexpr uint64_t kKeptMs = 120'000;
constexpr uint64_t kKinds = 4;

void append_varint(std::string& packed, uint64_t value) {
  char bytes[tree::kMaxVarintBytes];
  packed.append(bytes, tree::put_varint(bytes, value));
}

}  // namespace

std::string choice_of_visit(const LoggedWrite& write, const VisitPlan& plan) {
  pb::WriteOutcomes::Choice choice;
  if (write.kind == pb::Write::CLAIM) serialize(plan.result, *choice.mutable_visit());
  for (const KeyRange& range : plan.erased) {
    pb::Route& erased = *choice.add_erased();
    if (range.low != write.key) erased.set_low(range.low);
    erased.set_high(range.high);
  }
  return serialize(choice);
}

std::string choice_of_load(std::string_view end) {
  pb::WriteOutcomes::Choice choice;
  choice.mutable_load_end()->assign(end);
  return serialize(choice);
}

void WriteOutcomes::save(pb::SavedGroup& saved) const {
  if (outcomes_.count() != 0) *saved.mutable_write_outcomes() = outcomes_;
}

void WriteOutcomes::add(const WriteOutcome& outcome, uint64_t now_ms) {
  const uint64_t number = outcomes_.count();
  outcomes_.set_count(number + 1);
  if (outcomes_.blocks_size() > kLeastBlocks) forget_oldest(now_ms);
  if (outcome.kind == WriteOutcome::kPassed && outcome.choice.empty()) return;

  auto& blocks = *outcomes_.mutable_blocks();
  if (blocks.empty() || blocks.rbegin()->packed().size() >= kBlockBytes) {
    blocks.Add()->set_first(number);
    blocks.rbegin()->set_last(number);
  }
  pb::WriteOutcomes::Block& block = *blocks.rbegin();
  std::string& packed = *block.mutable_packed();
  append_varint(packed, (number - block.last()) * kKinds + outcome.kind);
  if (outcome.kind == WriteOutcome::kPassed) append_varint(packed, outcome.choice.size());
  packed += outcome.choice;
  block.set_last(number);
  block.set_time_ms(now_ms);
}

void WriteOutcomes::forget_oldest(uint64_t now_ms) {
  const pb::WriteOutcomes::Block& oldest = outcomes_.blocks(0);
  if (outcomes_.blocks_size() <= kMostBlocks && now_ms < oldest.time_ms() + kKeptMs) return;
  outcomes_.set_forgotten(oldest.last() + 1);
  outcomes_.mutable_blocks()->DeleteSubrange(0, 1);
}

std::optional<WriteOutcome> OutcomeReader::find(uint64_t number) {
  if (number < outcomes_.forgotten() || number >= outcomes_.count()) return std::nullopt;
  while (next_number_ < number && !is_malformed_) advance();
  if (is_malformed_) return std::nullopt;
  return next_number_ == number ? next_ : WriteOutcome{WriteOutcome::kPassed};
}

void OutcomeReader::advance() {
  if (rest_.empty()) {
    if (next_block_ == outcomes_.blocks_size()) {
      next_number_ = UINT64_MAX;
      return;
    }
    next_number_ = outcomes_.blocks(next_block_).first();
    rest_ = outcomes_.blocks(next_block_++).packed();
  }
  uint64_t head = 0;
  std::string_view choice;
  is_malformed_ =
      !tree::take_varint(rest_, head) || head % kKinds > WriteOutcome::kPassed ||
      (head % kKinds == WriteOutcome::kPassed && !tree::take_sized(rest_, rest_.size(), choice));
  next_number_ += head / kKinds;
  next_ = {static_cast<WriteOutcome::Kind>(head % kKinds), std::string(choice)};
}

}  // namespace roamtree::group
