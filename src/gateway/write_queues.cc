#include "gateway/write_queues.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include "walk/steps.h"

namespace roamtree::gateway {
namespace {

// Whether a scan comes to `a` before `b`.
bool is_reached_sooner(const KeyRange& a, const KeyRange& b, bool reverse) {
  return reverse ? lower_high(a.high, b.high) != a.high : a.low < b.low;
}

// Names the write's condition if its success makes that false, and is empty otherwise.
std::string spent_condition(const Call& call) {
  if (call.kind == Call::Kind::kInsert) return "absent";
  const bool erases = call.kind == Call::Kind::kErase;
  if (!call.write.if_value) return erases ? "present" : "";
  return erases || call.value != *call.write.if_value ? "=" + *call.write.if_value : "";
}

// Tells which run a write joins in the queue of each of its keys.
class RunChooser {
 public:
  explicit RunChooser(const Call& call) {
    if (call.operation == nullptr) {
      usual_ = {spent_condition(call)};
    } else if (call.kind == Call::Kind::kTransaction) {
      usual_ = {"lane " + std::to_string(absl::HashOf(call.operation->keys_in_order)), true};
    } else if (call.kind != Call::Kind::kBatch) {
      note_kinds(call.operation->steps);
    }
  }

  WriteQueue::Run run_at(const std::string& key) const {
    const auto found = kinds_.find(key);
    if (found == kinds_.end()) return usual_;
    return found->second == AtomicStep::Kind::kAdd ? WriteQueue::Run{"add", true}
                                                   : WriteQueue::Run{};
  }

 private:
  void note_kinds(std::span<const AtomicStep> steps) {
    for (const AtomicStep& step : steps) {
      if (is_insert_any(step)) {
        usual_ = {"insert-any", true};
      } else if (walk::StepView{.kind = step.kind}.writes()) {
        AtomicStep::Kind& kind = kinds_.try_emplace(step.key, step.kind).first->second;
        if (step.kind != AtomicStep::Kind::kAdd) kind = step.kind;
      }
    }
  }

  // For a key that no step names. One that a step does name has a run only if all such steps add.
  WriteQueue::Run usual_;
  absl::flat_hash_map<std::string_view, AtomicStep::Kind> kinds_;
};

}  // namespace

template <typename Action>
void WriteQueues::Entry::for_each_queue(Action action) {
  for (const auto& key : keys_) action(key->second);
  if (range_) action((*range_)->second);
}

void WriteQueues::Entry::note_blocking() {
  for_each_queue([&](Queue& queue) { queue.writes.note_blocking(member_.number); });
}

void WriteQueues::Entry::offer_cover() {
  for_each_queue([&](Queue& queue) { queue.writes.offer_cover(member_.number); });
}

void WriteQueues::Entry::note_start() {
  for_each_queue([&](Queue& queue) { queue.writes.note_start(member_.number); });
}

void WriteQueues::Entry::note_later_wave() {
  for_each_queue([&](Queue& queue) { queue.writes.note_later_wave(member_.number); });
}

void WriteQueues::Entry::note_answer(Instant started_at, Instant now) {
  for_each_queue([&](Queue& queue) { queue.writes.note_answer(started_at, now); });
}

std::vector<uint64_t> WriteQueues::Entry::running_peers() {
  std::vector<uint64_t> peers;
  if (!has_peers_) return peers;
  for_each_queue([&](Queue& queue) { queue.writes.list_running_peers(member_.number, peers); });
  return peers;
}

void WriteQueues::Entry::set_unawaited(bool is_unawaited) {
  for_each_queue([&](Queue& queue) {
    if (is_unawaited) {
      queue.unawaited.insert(member_.number);
    } else {
      queue.unawaited.erase(member_.number);
    }
  });
}

WriteQueues::Entry WriteQueues::add(const WriteQueue::Member& write, const Call& call) {
  Entry entry;
  entry.member_ = write;
  entry.has_peers_ = call.operation != nullptr;
  const RunChooser runs(call);
  for (const std::string& key : call.written_keys()) {
    const auto queue = keys_.try_emplace(key).first;
    if (queue->second.writes.add(write, runs.run_at(key))) entry.keys_.push_back(queue);
  }
  if (const auto range = call.writes_range() ? call.range() : std::nullopt) {
    entry.range_ = ranges_.try_emplace({range->low, range->high}).first;
    (*entry.range_)->second.writes.add(write, {call.operation->peers_in_range, true});
  }
  return entry;
}

void WriteQueues::erase(const Entry& entry) {
  const auto erase_from = [&](auto& queues, auto queue) {
    queue->second.writes.erase(entry.member_);
    if (queue->second.writes.is_empty()) queues.erase(queue);
  };
  for (const auto& key : entry.keys_) erase_from(keys_, key);
  if (entry.range_) erase_from(ranges_, *entry.range_);
}

WriteQueues::Verdict WriteQueues::judge(const WriteQueue::Member& member, const Call& call,
                                        Instant now) {
  Verdict verdict;
  if (keys_.empty() && ranges_.empty()) return verdict;
  for (const auto keys : {call.written_keys(), call.read_keys()}) {
    for (const std::string& key : keys) {
      verdict = judge_at(key, member, now);
      if (verdict.conflict) return verdict;
    }
  }
  if (const std::optional<KeyRange> range = call.range()) {
    verdict.conflict = find_in(*range, call.scan.reverse, member, now);
  }
  return verdict;
}

WriteQueues::Verdict WriteQueues::judge_at(const std::string& key, const WriteQueue::Member& member,
                                           Instant now) {
  for (auto& [bounds, queue] : ranges_) {
    if (bounds.first > key) break;
    if (!is_below(key, bounds.second)) continue;
    if (const auto write = queue.writes.judge(member, now).write_to_wait_for) {
      return {Conflict{*write, {bounds.first, bounds.second}, &queue}};
    }
  }
  const auto queue = keys_.find(key);
  if (queue == keys_.end()) return {};
  const auto [write, needs_cover] = queue->second.writes.judge(member, now);
  if (write) return {Conflict{*write, {key, successor_of(key)}, &queue->second}};
  return {.needs_cover = needs_cover};
}

bool WriteQueues::is_crowded(const std::string& key) const {
  const auto queue = keys_.find(key);
  return queue != keys_.end() && queue->second.writes.is_crowded();
}

std::optional<uint64_t> WriteQueues::cover_for(const std::string& key, uint64_t number) {
  const auto queue = keys_.find(key);
  return queue == keys_.end() ? std::nullopt : queue->second.writes.cover_for(number);
}

std::optional<WriteQueues::Conflict> WriteQueues::find_in(const KeyRange& range, bool reverse,
                                                          const WriteQueue::Member& member,
                                                          Instant now) {
  std::optional<Conflict> nearest;
  auto low = keys_.lower_bound(range.low);
  auto high = range.high.empty() ? keys_.end() : keys_.lower_bound(range.high);
  while (low != high && !nearest) {
    auto& [key, queue] = *(reverse ? --high : low++);
    if (const auto write = queue.writes.judge(member, now).write_to_wait_for) {
      nearest = {*write, {key, successor_of(key)}, &queue};
    }
  }
  for (auto& [bounds, queue] : ranges_) {
    if (!is_below(bounds.first, range.high)) break;
    if (!is_below(range.low, bounds.second)) continue;
    const auto write = queue.writes.judge(member, now).write_to_wait_for;
    if (!write) continue;
    KeyRange keys{bounds.first, bounds.second};
    if (!nearest || is_reached_sooner(keys, nearest->keys, reverse)) {
      nearest = {*write, std::move(keys), &queue};
    }
  }
  return nearest;
}

std::vector<uint64_t> WriteQueues::take_unawaited(const Conflict& conflict, uint64_t number) {
  absl::btree_set<uint64_t>& unawaited = conflict.queue->unawaited;
  std::vector<uint64_t> numbers(unawaited.begin(), unawaited.lower_bound(number));
  unawaited.erase(unawaited.begin(), unawaited.lower_bound(number));
  return numbers;
}

}  // namespace roamtree::gateway
