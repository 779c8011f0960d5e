#include "group/step_run.h"

#include <algorithm>

#include "base/check.h"
#include "base/probes.h"
#include "group/foresight.h"
#include "group/retry_records.h"

namespace roamtree::group {
namespace {

using ChangeKind = tree::RowChange::Kind;

constexpr int kLocal = -1;
constexpr int kUnlisted = -1;
// Holds that are made together begin together, at the latest time that any of their groups gives.
// A group does not follow a time that is further ahead of its own than this, since a wrong time
// must not spread.
constexpr uint64_t kMostStartsApartMs = 1000;

uint64_t common_start(uint64_t own_ms, uint64_t proposed_ms) {
  return proposed_ms > own_ms && proposed_ms - own_ms <= kMostStartsApartMs ? proposed_ms : own_ms;
}

// A part has told of its new holds as if they began when it ran, but they begin with the decision.
// The outputs must be in order.
void date_new_holds(std::string_view steps, uint64_t holds_from_ms, pb::StepResults& results) {
  absl::flat_hash_map<std::string_view, uint64_t> ttls_ms;
  auto output = results.mutable_outputs()->begin();
  for (walk::StepReader reader(steps); output != results.mutable_outputs()->end();) {
    const std::optional<walk::StepView> step = reader.next();
    if (!step) break;
    const bool has_row = output->step() == reader.index();
    const bool sets_expiry = step->is_candidate() ? has_row
                                                  : step->kind <= walk::StepKind::kTouch &&
                                                        step->kind != walk::StepKind::kAdd;
    if (sets_expiry) ttls_ms[step->key] = step->ttl_ms;
    if (!has_row) continue;
    if (const uint64_t ttl_ms = ttls_ms[step->key]) output->set_expiry_ms(holds_from_ms + ttl_ms);
    ++output;
  }
}

// A write's coordination was parsed when it arrived, or was made by its home.
template <typename Message>
void parse_coordination(const LoggedWrite& write, Message& message) {
  RT_CHECK(message.ParseFromArray(write.coordination.data(),
                                  static_cast<int>(write.coordination.size())));
}

}  // namespace

void StepRun::begin(const LoggedWrite& write) {
  clear();
  evaluation_.clear(write.leaf_hint,
                    write.foresight != nullptr ? write.foresight->row.index : SIZE_MAX);
}

void StepRun::clear() {
  edits_.clear();
  new_pins_.clear();
  new_commit_.Clear();
  joint_commit_ = nullptr;
  fetched_changes_.clear();
  member_date_ms_.reset();
  resolved_pins_.clear();
  changes_in_turn_.clear();
  if (!first_values_.empty()) first_values_.clear();
  moved_ends_.clear();
}

Verdict StepRun::decide(const LoggedWrite& write, std::string_view steps, uint64_t now_ms) {
  begin(write);
  results_.Clear();
  decision_.Clear();
  if (!write.coordination.empty()) {
    parse_coordination(write, decision_);
    if (decision_.has_results()) results_.Swap(decision_.mutable_results());
    if (results_.has_failure()) return Verdict::kFailed;
    // The key may have been in another group meanwhile, which has called the attempt aborted.
    const bool has_moved = branches_.find(Position{write.key})->epoch != decision_.epoch();
    if ((has_moved && !decision_.is_only_to_fail()) || !find_joint_commit())
      return Verdict::kHeldUp;
  }
  if (!add_local_steps(steps)) return Verdict::kHeldUp;

  holds_from_ms_ = common_start(std::max(now_ms, write.ttl_from_ms), decision_.holds_from_ms());
  Verdict verdict = evaluation_.run(now_ms, holds_from_ms_, level_, results_);
  if (verdict == Verdict::kPassed && !has_small_result(steps)) verdict = Verdict::kFailed;
  if (verdict == Verdict::kFailed) erase_expired_rows();
  if (verdict != Verdict::kPassed) return verdict;
  if (decision_.is_only_to_fail() || !list_fetched_changes(write)) return Verdict::kHeldUp;
  write_rows();
  if (decision_.parts().empty()) return verdict;
  if (level_ >= kJointAttempts && write.ttl_ms != 0)
    date_new_holds(steps, holds_from_ms_, results_);
  record_commit(write.key, steps, holds_from_ms_);
  return verdict;
}

bool StepRun::divides_a_series(std::string_view steps) const {
  return walk::divides_a_series(
      steps, [&](std::string_view key) { return branches_.find_served(key) != nullptr ? 1 : 0; });
}

bool StepRun::would_fail(std::string_view steps, uint64_t now_ms) const {
  trial_.clear(kNoNode);
  bool has_condition = false;
  for (walk::StepReader reader(steps); const std::optional<walk::StepView> step = reader.next();) {
    if (OwnedBranch* owned = branches_.find_served(step->key)) {
      trial_.add(reader.index(), *step, *owned);
      has_condition |= step->has_condition();
    }
  }
  if (!has_condition || divides_a_series(steps)) return false;
  pb::StepResults results;
  return trial_.run(now_ms, now_ms, level_, results) == Verdict::kFailed;
}

// False if the write is a member of a joint attempt whose record can no longer take its changes.
bool StepRun::find_joint_commit() {
  if (decision_.joint_attempt() == 0) return true;
  joint_commit_ = intents_.find_joint_commit(decision_.joint_key(), decision_.joint_attempt());
  return joint_commit_ != nullptr && branches_.find_served(decision_.joint_key()) != nullptr &&
         std::max<uint64_t>(joint_commit_->label(), 1) == marks_.label();
}

// False if a step would make a hold on a fetched key, which only that key's group can date.
bool StepRun::list_fetched_changes(const LoggedWrite& write) {
  if (joint_commit_ == nullptr) return true;
  for (const Evaluation::Key& key : evaluation_.keys()) {
    if (key.fetched == nullptr || key.change == pb::Pin::NONE) continue;
    if (key.value && key.is_new_hold) return false;
    pb::FetchedRow::Change& change =
        fetched_changes_.emplace_back(FetchedChange{key.fetched}).change;
    change.set_kind(key.change);
    if (key.change == pb::Pin::PUT) change.mutable_value()->assign(key.value.value_or(""));
    change.set_keeps_expiry(key.expiry_ms != tree::kNoExpiry);
  }
  member_date_ms_ = write.has_caller_id() ? request_date_ms(write) : 0;
  return true;
}

// False if the key of one of them is neither served here nor fetched.
bool StepRun::add_local_steps(std::string_view steps) {
  part_of_step_.clear();
  for (int part = 0; part < decision_.parts_size(); part++) {
    for (const uint32_t index : decision_.parts(part).steps()) {
      part_of_step_.resize(std::max<size_t>(part_of_step_.size(), index + 1), kLocal);
      part_of_step_[index] = part;
    }
  }
  for (walk::StepReader reader(steps); const std::optional<walk::StepView> step = reader.next();) {
    if (reader.index() < part_of_step_.size() && part_of_step_[reader.index()] != kLocal) continue;
    const pb::FetchedRow* fetched =
        joint_commit_ != nullptr ? find_fetched(*joint_commit_, step->key) : nullptr;
    if (fetched != nullptr) {
      evaluation_.add(reader.index(), *step, *fetched);
    } else if (OwnedBranch* owned = branches_.find_served(step->key)) {
      evaluation_.add(reader.index(), *step, *owned);
    } else if (!decision_.is_only_to_fail()) {
      return false;
    }
  }
  return !decision_.is_only_to_fail() || !divides_a_series(steps);
}

// Puts the outputs in order. If they are too large, it replaces them by a failure.
bool StepRun::has_small_result(std::string_view steps) {
  auto& outputs = *results_.mutable_outputs();
  std::sort(outputs.pointer_begin(), outputs.pointer_end(),
            [](const auto* a, const auto* b) { return a->step() < b->step(); });
  size_t bytes = 0;
  // A claim at a border reads back the row that its first step inserts, for the library's own use.
  std::string_view uncounted_key;
  walk::StepReader reader(steps);
  for (auto output = outputs.begin(); output != outputs.end();) {
    const std::optional<walk::StepView> step = reader.next();
    if (!step) break;
    if (reader.index() == 0 && step->kind == walk::StepKind::kInsert && level_ >= kRoomForClaims) {
      uncounted_key = step->key;
    }
    if (reader.index() != output->step()) continue;
    const size_t row_bytes = step->key.size() + (output++)->value().size();
    if (step->key == uncounted_key) {
      uncounted_key = {};
      continue;
    }
    bytes += row_bytes;
    if (bytes <= kMaxResultBytes) continue;
    outputs.Clear();
    results_.mutable_failure()->set_step(reader.index());
    results_.mutable_failure()->set_cause(pb::StepResults::Failure::RESULT_TOO_LARGE);
    return false;
  }
  return true;
}

void StepRun::erase_expired_rows() {
  for (const Evaluation::Key& key : evaluation_.keys()) {
    if (key.has_expired_row)
      edits_.add(*key.owned, *key.leaf, {ChangeKind::kExpire, {.key = key.key}});
  }
}

void StepRun::write_rows() {
  for (const Evaluation::Key& key : evaluation_.keys()) {
    if (key.fetched != nullptr) continue;
    if (key.value && key.change != pb::Pin::NONE) {
      if (key.has_expired_row) given_ends_.note_expiry(*key.leaf, key.index);
      const tree::Origin origin = key.is_new_hold ? origin_of_new_hold(level_) : key.origin;
      edits_.add(*key.owned, *key.leaf,
                 {ChangeKind::kPut, {key.key, *key.value, key.expiry_ms, origin}}, key.index);
    } else if (key.has_row && !key.value) {
      const ChangeKind kind = key.has_expired_row ? ChangeKind::kExpire : ChangeKind::kDelete;
      edits_.add(*key.owned, *key.leaf, {kind, {.key = key.key}}, key.index);
    }
  }
}

// An intent that only reads is not listed, since for it to abort is the same as to commit.
void StepRun::record_commit(std::string_view deciding_key, std::string_view steps,
                            uint64_t holds_from_ms) {
  const auto for_each_far_step = [&](auto use) {
    for (walk::StepReader reader(steps); const auto step = reader.next();) {
      if (reader.index() >= part_of_step_.size()) return;
      if (const int part = part_of_step_[reader.index()]; part != kLocal) use(*step, part);
    }
  };
  place_of_part_.assign(decision_.parts_size(), kUnlisted);
  for_each_far_step([&](const walk::StepView& step, int part) {
    if (step.writes()) place_of_part_[part] = 0;
  });
  pb::CommitRecord& commit = new_commit_;
  for (int part = 0; part < decision_.parts_size(); part++) {
    int& place = place_of_part_[part];
    if (planted(Bug::kCommitOneIntent) && !commit.intents().empty()) place = kUnlisted;
    if (place == kUnlisted) continue;
    place = commit.intents_size();
    pb::CommitRecord::Intent& intent = *commit.add_intents();
    intent.set_name(decision_.parts(part).intent());
    intent.set_behind_ms(decision_.parts(part).behind_ms());
  }
  for_each_far_step([&](const walk::StepView& step, int part) {
    if (place_of_part_[part] == kUnlisted) return;
    walk::append_key(step.key, *commit.mutable_intents(place_of_part_[part])->mutable_keys());
  });
  commit.mutable_deciding_key()->assign(deciding_key);
  commit.set_attempt(decision_.attempt());
  commit.set_holds_from_ms(holds_from_ms);
  if (marks_.last() != 0) commit.set_label(marks_.label());
}

Verdict StepRun::prepare(const LoggedWrite& write, const pb::Prepare& request, uint64_t now_ms) {
  begin(write);
  part_result_.Clear();
  sharer_of_key_.clear();
  int sharer = 0;
  replaced_intent_ = request.replaced_intent();
  evaluation_.ignore_pins_of(replaced_intent_);
  for (walk::StepReader steps(write.value);
       const std::optional<walk::StepView> step = steps.next();) {
    OwnedBranch* owned = branches_.find_served(step->key);
    if (replaced_intent_ != 0 &&
        (owned == nullptr || intents_.find_pin(step->key, replaced_intent_) == nullptr)) {
      part_result_.set_must_give_way(true);
      return Verdict::kFailed;
    }
    if (owned == nullptr) {
      part_result_.add_left_steps(steps.index());
    } else if (request.fetches()) {
      evaluation_.add_fetch(steps.index(), *step, *owned);
    } else {
      evaluation_.add(steps.index(), *step, *owned);
    }
    if (sharer < request.further_size() && request.further(sharer).first_step() == steps.index()) {
      sharer++;
    }
    sharer_of_key_.resize(evaluation_.keys().size(), sharer);
  }
  const uint64_t holds_from_ms = std::max(now_ms, write.ttl_from_ms);
  as_of_ms_ = request.as_of_ms() != 0 ? std::min(request.as_of_ms(), now_ms) : now_ms;
  const Verdict verdict =
      evaluation_.run(as_of_ms_, holds_from_ms, level_, *part_result_.mutable_results());
  erase_expired_rows();
  if (verdict != Verdict::kPassed) return verdict;

  part_result_.set_intent(request.intent());
  for (const Evaluation::Key& key : evaluation_.keys()) {
    sharer = sharer_of_key_[new_pins_.size()];
    pb::Pin& pin = *new_pins_.emplace_back(intents_.make_pin());
    pin.mutable_key()->assign(key.key);
    pin.set_intent(request.intent() + sharer);
    *pin.mutable_attempt() =
        sharer == 0 ? request.attempt() : request.further(sharer - 1).attempt();
    pin.set_is_exclusive(key.is_written);
    pin.set_change(key.change);
    pin.set_last_mark(marks_.last());
    if (key.change == pb::Pin::PUT) pin.mutable_value()->assign(key.value.value_or(""));
    pin.set_expiry_ms(key.expiry_ms);
    pin.set_origin(raw(key.origin));
    if (!key.is_new_hold) continue;
    pin.set_holds_from_ms(holds_from_ms);
    part_result_.set_holds_from_ms(holds_from_ms);
  }
  return verdict;
}

Verdict StepRun::resolve(const LoggedWrite& write) {
  begin(write);
  part_result_.Clear();
  parse_coordination(write, resolution_);
  const pb::Resolution& resolution = resolution_;
  resolved_label_ = planted(Bug::kSplitBatchAtMark) ? marks_.label() : resolution.label();
  uint64_t intent = resolution.intent();
  uint64_t holds_from_ms = resolution.holds_from_ms();
  int64_t behind_ms = resolution.behind_ms();
  auto further = resolution.further().begin();
  for (walk::StepReader steps(write.value);
       const std::optional<walk::StepView> step = steps.next();) {
    if (further != resolution.further().end() && further->first_step() == steps.index()) {
      intent = further->intent();
      behind_ms = further->behind_ms();
      holds_from_ms = (further++)->holds_from_ms();
    }
    if (branches_.find_served(step->key) != nullptr) {
      resolved_pins_.push_back({{step->key, intent}, holds_from_ms, behind_ms});
    } else {
      part_result_.add_left_steps(steps.index());
    }
  }
  std::ranges::sort(resolved_pins_);
  resolved_pins_.erase(std::ranges::unique(resolved_pins_, {}, &ResolvedPin::name).begin(),
                       resolved_pins_.end());
  if (!resolution.commits()) return Verdict::kPassed;

  last_leaf_ = nodes_.peek(write.leaf_hint);
  bool is_complete = true;
  for (const ResolvedPin& resolved : resolved_pins_) {
    const pb::Pin* pin = intents_.find_pin(resolved.name.first, resolved.name.second);
    if (pin == nullptr) continue;
    const auto fetched = std::ranges::find(resolution.rows(), pin->key(), &pb::FetchedRow::key);
    if (fetched != resolution.rows().end() && pin->is_exclusive()) {
      is_complete &= commit_fetched(*fetched, *branches_.find_served(pin->key()));
    } else if (pin->change() != pb::Pin::NONE) {
      is_complete &= commit_pin(*pin, resolved, *branches_.find_served(pin->key()));
    }
  }
  return is_complete ? Verdict::kPassed : Verdict::kNodeMissing;
}

// Null if a node is missing.
const tree::Node* StepRun::leaf_of(std::string_view key, const OwnedBranch& owned) {
  if (last_leaf_ == nullptr || !last_leaf_->is_leaf() || !last_leaf_->covers(Position{key})) {
    last_leaf_ = tree::descend(nodes_, owned.branch, Position{key});
  }
  return last_leaf_;
}

// False if a node is missing. Only a salvage can have taken the pinned row away.
bool StepRun::commit_pin(const pb::Pin& pin, const ResolvedPin& resolved, OwnedBranch& owned) {
  const tree::Node* leaf = leaf_of(pin.key(), owned);
  if (leaf == nullptr) return false;
  tree::Row row{pin.key(), pin.value(), pin.expiry_ms(), origin_of(pin)};
  if (pin.holds_from_ms() != 0) {
    const uint64_t start_ms = common_start(pin.holds_from_ms(), resolved.holds_from_ms);
    row.expiry += start_ms - pin.holds_from_ms();
    const auto moved_ms =
        static_cast<int64_t>(start_ms - resolved.holds_from_ms - resolved.behind_ms);
    row.origin = shifted(origin_of_new_hold(level_), moved_ms);
    if (moved_ms != 0) moved_ends_.push_back({row.expiry, row.expiry, moved_ms, moved_ms});
  }
  if (pin.change() != pb::Pin::PUT) {
    const std::optional<tree::Row> before = leaf->find(pin.key());
    if (!before) return true;
    row.value = before->value;
  }
  if (pin.change() == pb::Pin::ERASE) {
    edits_.add(owned, *leaf, {ChangeKind::kDelete, {.key = row.key}});
  } else {
    edits_.add(owned, *leaf, {ChangeKind::kPut, row});
  }
  return true;
}

// False if a node is missing.
bool StepRun::commit_fetched(const pb::FetchedRow& fetched, OwnedBranch& owned) {
  const tree::Node* leaf = leaf_of(fetched.key(), owned);
  if (leaf == nullptr) return false;
  std::optional<tree::Row> row = leaf->find(fetched.key());
  const bool had_row = row.has_value();
  if (row) {
    row->key = fetched.key();
    row->value = first_values_.emplace_back(row->value);
  }
  const size_t listed_before = changes_in_turn_.size();
  for (const pb::FetchedRow::Change& change : fetched.changes()) {
    if (!row && change.kind() != pb::Pin::PUT) continue;
    walk::Change& made = changes_in_turn_.emplace_back();
    made.previous = row;
    made.row = {.key = fetched.key()};
    if (change.kind() == pb::Pin::ERASE) {
      made.kind = walk::Change::Kind::kDelete;
      row.reset();
      continue;
    }
    if (row && change.keeps_expiry()) made.row = *row;
    made.row.value = change.kind() == pb::Pin::PUT ? change.value() : row->value;
    row = made.row;
  }
  if (changes_in_turn_.size() == listed_before) return true;
  if (row) {
    edits_.add(owned, *leaf, {ChangeKind::kPut, *row});
  } else if (had_row) {
    edits_.add(owned, *leaf, {ChangeKind::kDelete, {.key = fetched.key()}});
  }
  return true;
}

bool StepRun::commit() {
  if (member_date_ms_) intents_.add_to_commit(*joint_commit_, fetched_changes_, *member_date_ms_);
  for (std::unique_ptr<pb::Pin>& pin : new_pins_) {
    if (replaced_intent_ != 0) {
      intents_.replace_pin(replaced_intent_, std::move(pin));
    } else {
      intents_.add(std::move(pin));
    }
  }
  for (const ResolvedPin& pin : resolved_pins_)
    intents_.remove_pin(pin.name.first, pin.name.second);
  if (!new_commit_.intents().empty()) intents_.add(new_commit_);
  given_ends_.note_moved(moved_ends_);
  return edits_.commit();
}

}  // namespace roamtree::group
