#include "gateway/write_queue.h"

#include <algorithm>
#include <iterator>

namespace roamtree::gateway {
namespace {

// So few run one at a time however long a round is. More would keep a far key's clients waiting
// until they counted as stalled (presence.h).
constexpr int kFewWrites = 3;

}  // namespace

bool WriteQueue::add(const Member& write, Run run) {
  if (runs_.contains(write.number)) return false;
  by_earliest_.emplace(std::pair(write.date.earliest, write.number), write.connection);
  if (run.name.empty() || run != last_kind_of_run_) last_run_ = write.number;
  if (run.is_of_peers) unstarted_peers_.insert(write.number);
  last_kind_of_run_ = std::move(run);
  runs_.emplace(write.number, last_run_);
  return true;
}

void WriteQueue::erase(const Member& write) {
  by_earliest_.erase({write.date.earliest, write.number});
  runs_.erase(write.number);
  blocking_.erase(write.number);
  puts_.erase(write.number);
  covers_.erase(write.number);
  later_waves_.erase(write.number);
  unstarted_peers_.erase(write.number);
}

bool WriteQueue::is_crowded() const {
  return runs_.size() > blocking_.size() || std::ssize(runs_) >= kFewWrites;
}

void WriteQueue::note_answer(Instant started_at, Instant now) {
  if (started_at < last_round_ended_at_) return;
  last_round_ended_at_ = now;
  round_ = std::min<Duration>(last_round_, now - started_at);
  last_round_ = now - started_at;
}

WriteQueue::Verdict WriteQueue::judge(const Member& call, Instant now) {
  const auto own = runs_.find(call.number);
  const auto writes = std::ssize(runs_);
  const bool may_join = own != runs_.end() && writes > kFewWrites && round_ * writes > kLateAfter;
  const bool may_be_covered = may_join && call.may_be_covered && !covers_.contains(call.number);
  // The last of several is the likeliest to end last.
  if (const auto later = blocking_.lower_bound(call.number); later != blocking_.begin()) {
    // To choose a cover now would spend a round on few writes.
    const bool has_cover = covers_.upper_bound(call.number) != covers_.end();
    if (may_be_covered && has_cover) return {.needs_cover = true};
    return {*std::prev(later)};
  }
  const Instant until = writes <= kFewWrites ? kNever : now - kLateAfter;
  const bool joins_run = may_join && unstarted_peers_.lower_bound(own->second) ==
                                         unstarted_peers_.lower_bound(call.number);
  const auto old = old_write(call.connection, joins_run ? own->second : call.number, until);
  if (old && may_be_covered && cover_for(call.number)) return {.needs_cover = true};
  return {old};
}

std::optional<uint64_t> WriteQueue::cover_for(uint64_t number) {
  // Each cover waits for the one before it, so no more are chosen than are needed.
  if (const auto cover = covers_.upper_bound(number); cover != covers_.end()) return *cover;
  if (puts_.empty() || *puts_.rbegin() <= number || !later_waves_.empty()) return std::nullopt;
  return *covers_.insert(*puts_.rbegin()).first;
}

void WriteQueue::list_running_peers(uint64_t number, std::vector<uint64_t>& peers) const {
  peers.insert(peers.end(), blocking_.lower_bound(runs_.at(number)), blocking_.lower_bound(number));
}

std::optional<uint64_t> WriteQueue::old_write(uint64_t connection, uint64_t end,
                                              Instant until) const {
  if (runs_.begin()->first >= end) return std::nullopt;
  // One write of each date is enough, since a command's writes have consecutive numbers.
  for (auto write = by_earliest_.begin();
       write != by_earliest_.end() && write->first.first <= until;
       write = by_earliest_.upper_bound({write->first.first, UINT64_MAX})) {
    const uint64_t number = write->first.second;
    if (number < end && write->second != connection) return number;
  }
  return std::nullopt;
}

}  // namespace roamtree::gateway
