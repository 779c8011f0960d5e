#include "admin/group_salvage.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/serialize.h"
#include "routing/routes.h"

namespace roamtree::admin {
namespace {

using LogEnd = ClusterStatus::LogEnd;

LogEnd end_at(const pb::SalvagedPosition& position) { return {position.term(), position.index()}; }

// Whether the run holds the entry that follows `position`.
bool continues(const pb::SalvagedRun& run, LogEnd position) {
  if (position.index < run.before().index() || position.index >= run.last().index()) return false;
  return position.term ==
         (position.index == run.before().index() ? run.before() : run.last()).term();
}

// A copy first lists its checkpoint and the entries that it applies, and then what its log holds.
auto end_of_applied_runs(const pb::SalvageAnswer& answer) {
  const auto last = std::ranges::find_if(answer.runs(), [&](const pb::SalvagedRun& run) {
    return end_at(run.last()) == LogEnd{answer.last_term(), answer.last_index()};
  });
  return last == answer.runs().end() ? answer.runs().begin() : std::next(last);
}

auto logged_runs(const pb::SalvageAnswer& answer) {
  return std::ranges::subrange(end_of_applied_runs(answer), answer.runs().end());
}

// Whether the copy applies entries after `position`, and so could give them up.
bool has_applied(const pb::SalvageAnswer& answer, LogEnd position) {
  return std::any_of(answer.runs().begin(), end_of_applied_runs(answer),
                     [&](const pb::SalvagedRun& run) { return continues(run, position); });
}

// A later leader may also have replaced some of the entries that are held.
std::string entries_between(LogEnd held, LogEnd wanted) {
  if (held.index >= wanted.index) return fmt::format("some entries up to {}", wanted.index);
  return fmt::format("entries {} to {}{}", held.index + 1, wanted.index,
                     held.term < wanted.term ? ", and perhaps in some before those" : "");
}

}  // namespace

void GroupSalvage::surveyed(const ClusterStatus::Group& group) {
  is_done_ = is_done_ || group.era >= era_;
  if (is_done_ || group.is_opening || group.holders.empty()) return;
  if (!is_trial_ && !group.best_copy.empty()) {
    copies_.clear();
    // The sound replicas are withdrawn all at once, or those that are left would refill those that
    // have been emptied.
    for (const std::string& holder : group.holders) request_to(holder).mutable_withdraw();
    return;
  }
  listed_ = group;
  // The rescue gives group 0 its directory and all its routes anew, so it needs no copy.
  if (group_ == kTopGroup) listed_.quarantined.clear();
  if (!std::ranges::equal(copies_, listed_.quarantined, {}, &Copy::listed)) {
    copies_.clear();
    for (const ClusterStatus::QuarantinedCopy& each : listed_.quarantined) {
      copies_.push_back({each});
    }
  }
  for (const Copy& copy : copies_) {
    if (!copy.answer) request_to(copy.listed.server, copy.listed.slot).mutable_examine();
  }
  take_next_step();
}

bool GroupSalvage::receive(PeerId from, const pb::SalvageAnswer& answer) {
  const auto copy = std::ranges::find_if(copies_, [&](const Copy& each) {
    return server_id(each.listed.server) == from && each.listed.slot == answer.slot();
  });
  if (is_done_ || answer.busy() || copy == copies_.end()) return answer.busy();
  if (answer.has_rows() || !answer.entries().empty()) {
    const std::vector<const Copy*> ranked = ranking();
    if (ranked.empty()) return false;
    pb::SalvageRequest& request = request_to(ranked[0]->listed.server, ranked[0]->listed.slot);
    if (answer.has_rows()) {
      *request.mutable_fill() = answer.rows();
    } else {
      request.set_add_entries(answer.entries());
    }
    return false;
  }
  // Requests are repeated at every survey, and only the first answer to each may lead to more.
  if (copy->answer && serialize(*copy->answer) == serialize(answer)) return false;
  copy->answer = answer;
  take_next_step();
  return true;
}

std::vector<const GroupSalvage::Copy*> GroupSalvage::ranking() const {
  std::vector<const Copy*> ranked;
  for (const Copy& copy : copies_) {
    if (!copy.answer) return {};
    if (copy.answer->last_index() != 0) ranked.push_back(&copy);
  }
  if (ranked.empty()) return {};
  std::ranges::stable_sort(ranked, std::greater(), &Copy::usable_end);
  // An earlier rescue has given up what the copies from before it hold.
  const Era era = era_of(ranked[0]->answer->last_term());
  std::erase_if(ranked, [&](const Copy* copy) { return era_of(copy->answer->last_term()) < era; });
  return ranked;
}

void GroupSalvage::take_next_step() {
  if (std::ranges::any_of(copies_, [](const Copy& copy) { return !copy.answer; })) return;
  const std::vector<const Copy*> ranked = ranking();
  if (ranked.empty()) {
    begin_again();
  } else if (ask_for_later_entries(*ranked.front())) {
    return;
  } else {
    complete(ranked);
  }
  if (!is_trial_) return;
  is_done_ = true;
  if (listed_.best_copy.empty() || group_ == kTopGroup) return;
  source_ = "from damaged copies, and an older sound one on " + listed_.best_copy +
            foresee_missing_entries();
  lost_.clear();
}

// Where several copies continue the base, the one that had got furthest is the likeliest to hold
// what was committed. If none does, the base may end in entries that a later leader replaced. It
// then goes back to where the two logs part. Either way it ends further on, so this cannot cycle.
bool GroupSalvage::ask_for_later_entries(const Copy& base) {
  if (!base.answer->takes_entries()) return false;
  const LogEnd end = base.usable_end();
  for (const bool goes_back : {false, true}) {
    const Copy* donor = nullptr;
    LogEnd after;
    for (const Copy& copy : copies_) {
      if (donor != nullptr && copy.listed.end <= donor->listed.end) continue;
      for (const pb::SalvagedRun& run : logged_runs(*copy.answer)) {
        const LogEnd from = goes_back ? end_at(run.before()) : end;
        if (end_at(run.last()) <= end || !continues(run, from)) continue;
        if (goes_back && !has_applied(*base.answer, from)) continue;
        donor = &copy;
        after = from;
      }
    }
    if (donor == nullptr) continue;
    pb::SalvagedPosition& asked =
        *request_to(donor->listed.server, donor->listed.slot).mutable_read_entries();
    asked.set_term(after.term);
    asked.set_index(after.index);
    return true;
  }
  return false;
}

// A trial run cannot join entries to a sound copy, so it follows the runs that the others list.
std::string GroupSalvage::foresee_missing_entries() const {
  LogEnd end = listed_.best_end;
  for (const Copy* copy : ranking()) end = std::max(end, copy->usable_end());
  for (LogEnd before; std::exchange(before, end) != end;) {
    for (const Copy& copy : copies_) {
      for (const pb::SalvagedRun& run : copy.answer->runs()) {
        if (continues(run, end)) end = end_at(run.last());
      }
    }
  }
  const LogEnd wanted = listed_.quarantined_end();
  return end < wanted ? ", which MAY LACK THE WRITES in " + entries_between(end, wanted) : "";
}

void GroupSalvage::begin_again() {
  const std::string& server = listed_.holders.front();
  source_ = fmt::format("on {}, {}", server,
                        group_ == kTopGroup ? "from what the other groups hold"
                                            : "with NONE OF ITS KEYS, since no copy is left");
  lost_.clear();
  if (!is_trial_) install_on(server).set_blank(true);
}

void GroupSalvage::complete(const std::vector<const Copy*>& ranked) {
  const Copy& base = *ranked.front();
  source_ = fmt::format("on {}, from a damaged copy", base.listed.server);
  if (const ClusterStatus::LogEnd end = listed_.quarantined_end(); base.usable_end() < end) {
    source_ += " that LACKS THE WRITES in " + entries_between(base.usable_end(), end);
  }
  lost_ = routing::to_ranges(base.answer->lost());
  if (not_current_.empty()) {
    not_current_ = lost_;
    for (const Copy* donor : ranked) {
      if (donor->usable_end() < base.usable_end()) break;
      not_current_ = difference_of(not_current_, routing::to_ranges(donor->answer->sound()));
    }
  }
  for (const Copy* donor : ranked) {
    const KeyRanges offered = intersection_of(lost_, routing::to_ranges(donor->answer->sound()));
    if (!offered.empty() && !is_trial_) {
      *request_to(donor->listed.server, donor->listed.slot).mutable_read() =
          routing::to_routes({offered.front()})[0];
      return;
    }
    lost_ = difference_of(lost_, offered);
  }
  if (is_trial_) return;
  *install_on(base.listed.server, base.listed.slot).mutable_lost() = base.answer->lost();
}

pb::SalvageRequest& GroupSalvage::request_to(const std::string& server, uint32_t slot) const {
  net::Transport& transport = context_.transport;
  pb::SalvageRequest& request =
      *transport.to(transport.introduce(server)).add_control()->mutable_salvage_request();
  request.set_group(raw(group_));
  request.set_slot(slot);
  request.set_era(raw(era_));
  return request;
}

pb::SalvageRequest::Install& GroupSalvage::install_on(const std::string& server,
                                                      uint32_t slot) const {
  pb::SalvageRequest::Install& install = *request_to(server, slot).mutable_install();
  install.set_directory_version(context_.survey.directory().version());
  return install;
}

}  // namespace roamtree::admin
