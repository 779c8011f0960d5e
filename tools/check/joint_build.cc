#include "check/joint_build.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/keys.h"
#include "check/call_rules.h"

namespace roamtree::check {
namespace {

using Clause = std::vector<Part>;

constexpr Action kNeedAbsent{Action::kNeed};
constexpr Action kNeedPresent{Action::kNeedPresent};
constexpr Action kErase{Action::kSet};

Part& part_for(KeyId key, JointAccess& access) {
  auto* const found = std::ranges::find(access.parts, key, &Part::key);
  return found != access.parts.end() ? *found : access.parts.emplace_back(Part{key});
}

JointAccess access_of(const Request& request) {
  return {.start = request.start,
          .end = request.end,
          .first_call = request.first_call,
          .call = request.call,
          .retried = request.retried};
}

// A place in a claim's span at which a run could begin.
struct Run {
  const std::vector<KeyId>* span;
  size_t first;
  size_t length;

  std::span<const KeyId> keys() const { return std::span(*span).subspan(first, length); }
  // The nearest two keys on one side, as far as the span goes.
  std::vector<KeyId> beside(bool right) const {
    std::vector<KeyId> keys;
    for (size_t away = 1; away <= 2; ++away) {
      const size_t at = right ? first + length - 1 + away : first - away;
      if (at < span->size()) keys.push_back((*span)[at]);
    }
    return keys;
  }
};

// Every way to choose so many of the keys. Empty if there are too many to search through.
std::optional<std::vector<std::vector<KeyId>>> choices_among(std::span<const KeyId> keys,
                                                             size_t count) {
  constexpr size_t kMostChoices = 1000;
  std::vector<std::vector<KeyId>> choices;
  if (count > keys.size()) return choices;
  std::string is_chosen = std::string(count, 1) + std::string(keys.size() - count, 0);
  do {
    if (choices.size() == kMostChoices) return std::nullopt;
    std::vector<KeyId>& choice = choices.emplace_back();
    for (size_t i = 0; i < keys.size(); ++i) {
      if (is_chosen[i] != 0) choice.push_back(keys[i]);
    }
  } while (std::ranges::prev_permutation(is_chosen).found);
  return choices;
}

class Joiner {
 public:
  Joiner(const History& history, KeyHistories& keys, std::vector<Violation>& violations)
      : history_(history), keys_(keys), violations_(violations) {}

  JointHistory join(std::span<const uint32_t> calls, std::span<const Request> requests) &&;

 private:
  KeyId id_of(std::string_view name);
  std::vector<KeyId> ids_in(std::string_view low, std::string_view high);
  Content content_of(KeyId key, std::optional<std::string_view> value);
  Action set(KeyId key, std::string_view value, Instant start,
             std::optional<std::chrono::milliseconds> ttl);
  Part new_budget(uint64_t most);

  void add(JointAccess access, uint32_t rivalry);
  void add_sighting(const Request& request, const Clause& parts, size_t sightings = 1);
  void add_step(const CallStep& step, JointAccess& access);
  void add_steps(const Request& request, JointAccess access);
  void add_failed_step(const Request& request);
  std::vector<Run> runs_of(const Call& claim, size_t length);
  JointAccess claim_of(const Request& request, std::span<const KeyId> keys);
  void add_claim(const Request& request);
  void add_claim_apart(const Request& request);
  void add_unknown_claim_apart(const Request& request, std::span<const KeyId> keys);
  void add_passed_run(const Request& request, const Run& run, std::span<const KeyId> claimed);
  void add_take(const Request& request);
  void add_delete_range(const Request& request);
  void add_count(uint32_t index);
  void add_single(KeyId id, const SplitKey& key, const Access& single);
  void note_offers(const Call& call);
  void widen_needs_of_shared_values();

  const History& history_;
  KeyHistories& keys_;
  std::vector<Violation>& violations_;
  JointHistory joint_;
  absl::flat_hash_set<std::string_view> counters_;
  absl::flat_hash_map<std::pair<KeyId, std::string_view>, uint32_t> texts_;
  std::map<CallSpan, std::vector<KeyId>> spans_;
  absl::flat_hash_map<uint32_t, Part> rivalries_;
};

KeyId Joiner::id_of(std::string_view name) {
  auto& [stored_name, key] = *keys_.find(name);
  if (!key.joint_id) {
    key.joint_id = joint_.keys.size();
    joint_.keys.push_back(stored_name);
  }
  return *key.joint_id;
}

std::vector<KeyId> Joiner::ids_in(std::string_view low, std::string_view high) {
  std::vector<KeyId> ids;
  for (auto it = keys_.lower_bound(low); it != keys_.end() && is_below(it->first, high); ++it) {
    ids.push_back(id_of(it->first));
  }
  return ids;
}

// `value` must point into the history.
Content Joiner::content_of(KeyId key, std::optional<std::string_view> value) {
  if (!value) return {};
  const std::optional<int64_t> number =
      counters_.contains(joint_.keys[key]) ? number_in(*value) : std::nullopt;
  if (number && std::to_string(*number) == *value) return Content::of_number(*number);
  const auto [it, added] = texts_.try_emplace({key, *value}, joint_.may_be_initial.size());
  if (added) joint_.may_be_initial.push_back(history_.preloaded);
  return {Content::kText, number.has_value(), it->second, number.value_or(0)};
}

Action Joiner::set(KeyId key, std::string_view value, Instant start,
                   std::optional<std::chrono::milliseconds> ttl) {
  return {Action::kSet, content_of(key, value), earliest_expiry(history_, start, ttl)};
}

// At most so many of the accesses that have this part take effect.
Part Joiner::new_budget(uint64_t most) {
  joint_.keys.push_back(kBudgetKey);
  const Increment one{.delta = 1, .max = static_cast<int64_t>(std::min<uint64_t>(most, INT64_MAX))};
  return {static_cast<KeyId>(joint_.keys.size() - 1), {{.kind = Action::kAdd, .increment = one}}};
}

void Joiner::add(JointAccess access, uint32_t rivalry) {
  if (access.parts.empty() || (access.is_optional() && access.is_read())) return;
  access.is_batch = access.parts.size() > 1;
  if (rivalry != 0) {
    if (!rivalries_.contains(rivalry)) rivalries_[rivalry] = new_budget(1);
    access.parts.push_back(rivalries_[rivalry]);
  }
  joint_.accesses.push_back(std::move(access));
}

void Joiner::add_sighting(const Request& request, const Clause& parts, size_t sightings) {
  if (sightings == 0) return;
  JointAccess access = access_of(request);
  access.parts.assign(parts.begin(), parts.end());
  access.sightings = sightings;
  add(std::move(access), 0);
}

// `step` must be part of the history, or have its value there.
void Joiner::add_step(const CallStep& step, JointAccess& access) {
  const KeyId key = id_of(step.key);
  const Call& call = history_.calls[access.call];
  const Instant expiry = earliest_expiry(history_, access.start, step.ttl);
  const auto then = [&](const Action& action) { part_for(key, access).actions.push_back(action); };
  switch (step.kind) {
    case CallStep::kInsert:
      then(kNeedAbsent);
      return then(set(key, step.value, access.start, step.ttl));
    case CallStep::kPut:
      return then(set(key, step.value, access.start, step.ttl));
    case CallStep::kDelete:
      return then(kErase);
    case CallStep::kAdd:
      return then({.kind = Action::kAdd, .expiry = expiry, .increment = step.increment});
    case CallStep::kTouch:
      return then({.kind = Action::kTouch, .expiry = expiry});
    case CallStep::kExpect:
      return then({Action::kNeed, content_of(key, call.if_value ? *call.if_value : step.value)});
    case CallStep::kExpectPresent:
      return then(kNeedPresent);
    case CallStep::kExpectAbsent:
      return then(kNeedAbsent);
    case CallStep::kGet:
      return;
  }
}

// For a request that succeeded, or may have.
void Joiner::add_steps(const Request& request, JointAccess access) {
  const Call& call = history_.calls[request.call];
  const std::vector<CallStep> implied = has_key(call) ? steps_of(call) : std::vector<CallStep>();
  const std::vector<CallStep>& steps = has_key(call) ? implied : call.steps;
  for (size_t i = 0; i < steps.size(); ++i) {
    add_step(steps[i], access);
    const bool gives_a_value = steps[i].kind == CallStep::kGet || steps[i].kind == CallStep::kAdd;
    if (!call.result.ok() || !gives_a_value) continue;
    const KeyId key = id_of(steps[i].key);
    const auto& found = has_key(call) ? call.result.value : call.findings.by_step[i];
    part_for(key, access).actions.push_back({Action::kNeed, content_of(key, found)});
  }
  add(std::move(access), request.rivalry);
}

// Any step may be the one that is reported, so this tells nothing about the other keys.
void Joiner::add_failed_step(const Request& request) {
  const Call& call = history_.calls[request.call];
  const size_t failed = findings_of(call).failed_step - 1;
  const std::string& name = has_key(call) ? call.key : call.steps[failed].key;
  JointAccess access = access_of(request);
  for (size_t i = 0; i < failed; ++i) {
    if (call.steps[i].key == name) add_step(call.steps[i], access);
  }
  Part& part = part_for(id_of(name), access);
  part.actions.push_back({Action::kNeed, content_of(part.key, call.result.value)});
  if (part.writes()) part.actions.push_back({Action::kUndo});
  add(std::move(access), 0);
}

// In order of preference.
std::vector<Run> Joiner::runs_of(const Call& claim, size_t length) {
  std::vector<Run> runs;
  for (const CallSpan& span : claim.spans) {
    const auto [it, added] = spans_.try_emplace(span);
    std::vector<KeyId>& ids = it->second;
    if (added) {
      for (const std::string& key : span.keys()) ids.push_back(id_of(key));
    }
    for (size_t first = 0; length > 0 && first + length <= ids.size(); ++first) {
      runs.push_back({&ids, first, length});
    }
  }
  return runs;
}

JointAccess Joiner::claim_of(const Request& request, std::span<const KeyId> keys) {
  const Call& call = history_.calls[request.call];
  JointAccess access = access_of(request);
  for (const KeyId key : keys) {
    access.parts.push_back({key, {kNeedAbsent, set(key, call.value, request.start, call.ttl)}});
  }
  return access;
}

void Joiner::add_claim(const Request& request) {
  const Call& call = history_.calls[request.call];
  if (call.findings.failed_step != 0) return add_failed_step(request);
  if (call.apart) return add_claim_apart(request);
  const std::vector<Run> runs = runs_of(call, call.run_length);
  if (!is_answered(call)) {
    const Part once = new_budget(1);
    for (const Run& run : runs) {
      JointAccess access = claim_of(request, run.keys());
      access.parts.push_back(once);
      add_steps(request, std::move(access));
    }
    return;
  }
  std::vector<KeyId> claimed;
  for (const RowView row : call.result.rows) claimed.push_back(id_of(row.key));
  const auto is_claimed = [&](const Run& run) { return std::ranges::equal(run.keys(), claimed); };
  const auto chosen = std::ranges::find_if(runs, is_claimed);
  if (call.result.ok() && chosen == runs.end()) {
    violations_.push_back(
        {Rule::kPassedOver, "the keys claimed are no run of its spans", {request.call}});
    return;
  }
  for (const Run& run : std::span(runs.begin(), chosen)) add_passed_run(request, run, claimed);
  if (chosen == runs.end()) return;
  add_steps(request, claim_of(request, chosen->keys()));
  // Spans that overlap give a run different neighbours.
  if (!call.leave_no_single || std::ranges::count_if(runs, is_claimed) > 1) return;
  for (const bool right : {false, true}) {
    const std::vector<KeyId> beside = chosen->beside(right);
    Clause no_single;
    if (!beside.empty()) no_single.push_back({beside[0], {kNeedPresent}});
    if (beside.size() == 2) no_single.push_back({beside[1], {kNeedAbsent}});
    add_sighting(request, no_single);
  }
}

void Joiner::add_claim_apart(const Request& request) {
  const Call& call = history_.calls[request.call];
  const std::vector<Run> singles = runs_of(call, 1);
  if (!call.result.ok()) {
    // Spans may overlap.
    std::vector<KeyId> keys;
    absl::flat_hash_set<KeyId> seen;
    for (const Run& single : singles) {
      if (seen.insert(single.keys()[0]).second) keys.push_back(single.keys()[0]);
    }
    if (!is_answered(call)) return add_unknown_claim_apart(request, keys);
    Clause present;
    for (const KeyId key : keys) present.push_back({key, {kNeedPresent}});
    return add_sighting(request, present,
                        std::max(keys.size() + 1, call.run_length) - call.run_length);
  }
  std::vector<KeyId> claimed;
  for (const RowView row : call.result.rows) claimed.push_back(id_of(row.key));
  size_t found = 0;
  for (auto single = singles.begin(); single != singles.end() && found < claimed.size(); ++single) {
    const auto place =
        static_cast<size_t>(std::ranges::find(claimed, single->keys()[0]) - claimed.begin());
    if (place == found) found++;
    if (place >= found) add_passed_run(request, *single, claimed);
  }
  if (found == claimed.size()) return add_steps(request, claim_of(request, claimed));
  violations_.push_back(
      {Rule::kPassedOver, "the keys claimed are not of its spans, in their order", {request.call}});
}

void Joiner::add_unknown_claim_apart(const Request& request, std::span<const KeyId> keys) {
  const size_t count = history_.calls[request.call].run_length;
  const auto choices = choices_among(keys, count);
  const Part budget = new_budget(choices ? 1 : count);
  const auto insert = [&](std::span<const KeyId> chosen) {
    JointAccess access = claim_of(request, chosen);
    access.parts.push_back(budget);
    return access;
  };
  if (choices) {
    for (const std::vector<KeyId>& choice : *choices) add_steps(request, insert(choice));
    return;
  }
  // This does not check that it took all or none.
  for (const KeyId& key : keys) add(insert({&key, 1}), 0);
  add_steps(request, access_of(request));
}

// One of its keys was present, or on one side the first key was absent and the second present.
void Joiner::add_passed_run(const Request& request, const Run& run,
                            std::span<const KeyId> claimed) {
  const Call& call = history_.calls[request.call];
  const auto present = [&](KeyId key) {
    // The claim's own rows are no reason.
    const bool own = std::ranges::find(claimed, key) != claimed.end();
    return Part{key,
                {own ? Action{Action::kNeedOther, content_of(key, call.value)} : kNeedPresent}};
  };
  std::vector<Clause> clauses(1);
  for (const KeyId key : run.keys()) clauses[0].push_back(present(key));
  for (const bool right : {false, true}) {
    const std::vector<KeyId> beside =
        call.leave_no_single ? run.beside(right) : std::vector<KeyId>();
    const size_t count = beside.empty() ? 0 : clauses.size();
    for (size_t i = 0; i < count; ++i) {
      if (beside.size() == 2) {
        clauses.push_back(Clause(clauses[i]));
        clauses.back().push_back(present(beside[1]));
      }
      clauses[i].push_back({beside[0], {kNeedAbsent}});
    }
  }
  for (const Clause& clause : clauses) add_sighting(request, clause);
}

void Joiner::add_take(const Request& request) {
  const Call& call = history_.calls[request.call];
  const Rows& rows = call.result.rows;
  JointAccess access = access_of(request);
  if (!is_answered(call)) {
    const Part within_limit = new_budget(call.scan.limit);
    for (const KeyId key : ids_in(call.scan.from, call.scan.to)) {
      access.parts = {{key, {kNeedPresent, kErase}}, within_limit};
      add(access, 0);
    }
    return;
  }
  size_t next = 0;
  for (const KeyId key :
       ids_in(call.scan.from, rows.empty() ? call.scan.to : successor_of(rows.back().key))) {
    if (next < rows.size() && rows[next].key == joint_.keys[key]) {
      access.parts = {{key, {{Action::kNeed, content_of(key, rows[next++].value)}, kErase}}};
      add(access, 0);
    } else {
      add_sighting(request, {{key, {kNeedAbsent}}});
    }
  }
}

void Joiner::add_delete_range(const Request& request) {
  const ScanOptions& range = history_.calls[request.call].scan;
  JointAccess access = access_of(request);
  for (const KeyId key : ids_in(range.from, range.to)) {
    access.parts = {{key, {kErase}}};
    add(access, 0);
  }
}

void Joiner::add_count(uint32_t index) {
  const Call& call = history_.calls[index];
  const Request reading{call.start, call.end, index, index};
  Clause present;
  Clause absent;
  for (const KeyId key : ids_in(call.scan.from, call.scan.to)) {
    present.push_back({key, {kNeedPresent}});
    absent.push_back({key, {kNeedAbsent}});
  }
  const uint64_t count = call.findings.count;
  if (count < absent.size()) add_sighting(reading, absent, absent.size() - count);
  // There may be keys that no call names.
  if (history_.preloaded) return;
  if (count <= present.size()) return add_sighting(reading, present, count);
  violations_.push_back({Rule::kScan, "the count is of more keys than were ever written", {index}});
}

void Joiner::add_single(KeyId id, const SplitKey& key, const Access& single) {
  // A cell has its own expiry.
  if (single.is_expiry) return;
  Part part{id};
  if (single.needs == kPresent) part.actions.push_back(kNeedPresent);
  if (single.needs == kAbsent) part.actions.push_back(kNeedAbsent);
  if (is_exact(single.needs) && single.needs != kAbsent) {
    part.actions.push_back({Action::kNeed, content_of(id, key.texts[single.needs])});
  }
  if (!single.is_read()) {
    part.actions.push_back(
        single.leaves == kAbsent
            ? kErase
            : set(id, key.texts[single.leaves], single.start, history_.calls[single.call].ttl));
  }
  JointAccess access =
      access_of({single.start, single.end, single.first_call, single.call, single.retried});
  access.parts.push_back(std::move(part));
  add(std::move(access), single.rivalry);
}

// A key did not start with a value that some call tried to write to it.
void Joiner::note_offers(const Call& call) {
  const auto offer = [&](std::string_view name, std::string_view value) {
    const auto key = keys_.find(name);
    const std::optional<KeyId> id = key == keys_.end() ? std::nullopt : key->second.joint_id;
    const auto text = id ? texts_.find(std::pair(*id, value)) : texts_.end();
    if (text != texts_.end()) joint_.may_be_initial[text->second] = false;
  };
  if (call.kind == Kind::kInsert || call.kind == Kind::kPut) offer(call.key, call.value);
  for (const Row& row : call.rows) offer(row.key, row.value);
  for (const CallStep& step : call.steps) {
    if (step.kind == CallStep::kInsert || step.kind == CallStep::kPut) offer(step.key, step.value);
  }
  if (call.kind != Kind::kClaim) return;
  for (const RowView row : call.result.rows) offer(row.key, call.value);
}

// A claim's own row can be told from others only if nobody else writes its value there.
void Joiner::widen_needs_of_shared_values() {
  std::vector<uint32_t> writers(joint_.may_be_initial.size());
  for (const JointAccess& access : joint_.accesses) {
    for (const Part& part : access.parts) ++writers[part.text_left()];
  }
  for (JointAccess& access : joint_.accesses) {
    for (Part& part : access.parts) {
      Action& action = part.actions.front();
      if (action.kind != Action::kNeedOther) continue;
      if (action.content.text == 0 || writers[action.content.text] > 1) action = kNeedPresent;
    }
  }
}

JointHistory Joiner::join(std::span<const uint32_t> calls, std::span<const Request> requests) && {
  for (const uint32_t index : calls) {
    const Call& call = history_.calls[index];
    if (call.kind == Kind::kAdd) counters_.insert(call.key);
    for (const CallStep& step : call.steps) {
      if (step.kind == CallStep::kAdd) counters_.insert(step.key);
    }
  }
  for (const Request& request : requests) {
    const Call& call = history_.calls[request.call];
    if (!is_joint(call)) continue;
    if (call.kind == Kind::kClaim) {
      add_claim(request);
    } else if (call.kind == Kind::kTake) {
      add_take(request);
    } else if (call.kind == Kind::kDeleteRange) {
      add_delete_range(request);
    } else if (call.result.outcome == Outcome::kNo) {
      add_failed_step(request);
    } else {
      add_steps(request, access_of(request));
    }
  }
  for (const uint32_t index : calls) {
    const Call& call = history_.calls[index];
    if (call.kind == Kind::kCount && call.result.ok()) add_count(index);
  }
  for (const auto& [name, key] : keys_) {
    if (!key.joint_id) continue;
    for (const Access& single : key.history.accesses) add_single(*key.joint_id, key, single);
  }
  widen_needs_of_shared_values();
  if (history_.preloaded && !joint_.keys.empty()) {
    joint_.initial.content.form = Content::kAny;
    for (const uint32_t index : calls) note_offers(history_.calls[index]);
  }
  return std::move(joint_);
}

}  // namespace

KeyNames keys_named_by_joint_calls(const History& history, std::span<const uint32_t> calls) {
  KeyNames names;
  std::set<CallSpan> spans;
  for (const uint32_t index : calls) {
    const Call& call = history.calls[index];
    if (!is_joint(call) || !may_have_run(call)) continue;
    if (has_key(call)) names.insert(call.key);
    for (const CallStep& step : call.steps) names.insert(step.key);
    for (const RowView row : call.result.rows) names.emplace(row.key);
    spans.insert(call.spans.begin(), call.spans.end());
  }
  for (const CallSpan& span : spans) {
    for (std::string& key : span.keys()) names.insert(std::move(key));
  }
  return names;
}

JointHistory join_keys(const History& history, std::span<const uint32_t> calls,
                       std::span<const Request> requests, KeyHistories& keys,
                       std::vector<Violation>& violations) {
  return Joiner(history, keys, violations).join(calls, requests);
}

}  // namespace roamtree::check
