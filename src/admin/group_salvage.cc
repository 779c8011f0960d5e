#include "admin/group_salvage.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/serialize.h"
#include "routing/routes.h"

namespace roamtree::admin {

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
  source_ = "from damaged copies, and an older sound one on " + listed_.best_copy;
  lost_.clear();
}

// Where several copies continue the base, the one that had got furthest is the likeliest to hold
// what was committed.
bool GroupSalvage::ask_for_later_entries(const Copy& base) {
  if (!base.answer->takes_entries()) return false;
  const uint64_t term = base.answer->last_term();
  const uint64_t index = base.answer->last_index();
  const auto continues = [&](const pb::SalvagedRun& run) {
    if (index < run.before().index() || index >= run.last().index()) return false;
    return term == (index == run.before().index() ? run.before() : run.last()).term();
  };
  const Copy* donor = nullptr;
  for (const Copy& copy : copies_) {
    if (std::ranges::none_of(copy.answer->runs(), continues)) continue;
    if (donor == nullptr || copy.listed.end > donor->listed.end) donor = &copy;
  }
  if (donor == nullptr) return false;
  pb::SalvagedPosition& after =
      *request_to(donor->listed.server, donor->listed.slot).mutable_read_entries();
  after.set_term(term);
  after.set_index(index);
  return true;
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
    source_ += fmt::format(" that LACKS THE WRITES in entries {} to {}",
                           base.answer->last_index() + 1, end.index);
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
