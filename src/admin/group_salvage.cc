#include "admin/group_salvage.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>
#include <utility>

#include "base/serialize.h"
#include "base/uuid.h"
#include "routing/routes.h"

namespace roamtree::admin {
namespace {

using LogEnd = ClusterStatus::LogEnd;

// No quarantined copy has this slot.
constexpr uint32_t kSlotOfSoundReplica = UINT32_MAX;
// An older program never says which keys its sound replica holds. A trial then counts on none.
constexpr Duration kWaitForSoundReplica = 2s;

LogEnd end_at(const pb::SalvagedPosition& position) { return {position.term(), position.index()}; }

void set_position(LogEnd position, pb::SalvagedPosition& into) {
  into.set_term(position.term);
  into.set_index(position.index);
}

std::vector<LogRun> to_runs(auto begin, auto end) {
  std::vector<LogRun> runs;
  for (; begin != end; ++begin) runs.push_back({end_at(begin->before()), end_at(begin->last())});
  return runs;
}

// A copy first lists its checkpoint and the entries that it applies, and then what its log holds.
auto end_of_applied_runs(const pb::SalvageAnswer& answer) {
  const auto last = std::ranges::find_if(answer.runs(), [&](const pb::SalvagedRun& run) {
    return end_at(run.last()) == LogEnd{answer.last_term(), answer.last_index()};
  });
  return last == answer.runs().end() ? answer.runs().begin() : std::next(last);
}

std::vector<LogRun> applied_runs(const pb::SalvageAnswer& answer) {
  return to_runs(answer.runs().begin(), end_of_applied_runs(answer));
}

std::vector<LogRun> logged_runs(const pb::SalvageAnswer& answer) {
  return to_runs(end_of_applied_runs(answer), answer.runs().end());
}

// Empty if the copy's server is an older program, or if nothing can be made of the copy.
std::optional<LogEnd> checkpoint_of(const pb::SalvageAnswer& answer) {
  if (answer.runs().empty()) return std::nullopt;
  const LogEnd first = end_at(answer.runs(0).before());
  return first == end_at(answer.runs(0).last()) ? std::optional(first) : std::nullopt;
}

// A later leader may also have replaced some of the entries that are held.
std::string entries_between(LogEnd held, LogEnd wanted) {
  if (held.index >= wanted.index) return fmt::format("some entries up to {}", wanted.index);
  return fmt::format("entries {} to {}{}", held.index + 1, wanted.index,
                     held.term < wanted.term ? ", and perhaps in some before those" : "");
}

}  // namespace

KeyRanges GroupSalvage::Copy::leftovers() const {
  return intersection_of(routing::to_ranges(answer->lost()), routing::to_ranges(answer->filled()));
}

uint64_t GroupSalvage::used_until_ms() const {
  return has_later_rows_ ? began_ms_ + kMostFutureMs : 0;
}

void GroupSalvage::surveyed(const ClusterStatus::Group& group, uint64_t began_ms) {
  began_ms_ = began_ms;
  if (!is_done_ && group.era >= era_) {
    is_done_ = true;
    if (!is_installing()) {
      source_ = "by another rescue, which names what it has lost";
      forget_losses();
    }
  }
  const auto silent = std::ranges::find_if(participants_, [&](const std::string& server) {
    return std::ranges::count(group.holders, server) == 0;
  });
  awaited_ = is_done_ || silent == participants_.end() ? "" : *silent;
  if (is_done_ || group.is_opening || !awaited_.empty()) return;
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
    if (!copy.answer) request_to(copy).mutable_examine();
  }
  take_next_step();
}

bool GroupSalvage::receive(PeerId from, const pb::SalvageAnswer& answer) {
  if (answer.slot() == kSlotOfSoundReplica && !answer.busy()) {
    keys_of_sound_replica_ = routing::to_ranges(answer.sound());
  }
  const auto copy = std::ranges::find_if(copies_, [&](const Copy& each) {
    return server_id(each.listed.server) == from && each.listed.slot == answer.slot();
  });
  if (!is_done_ && copy != copies_.end() && !answer.read_error().empty()) {
    copy->answer.reset();
    copy->read_error = answer.read_error();
    return false;
  }
  if (is_done_ || copy == copies_.end()) return answer.busy();
  // Another attempt at a copy that could not be read is no progress, however long it takes.
  if (answer.busy()) return copy->answer || copy->read_error.empty();
  // Every answer describes its copy. Its rows or entries are of use only if that is the copy which
  // was asked for them: a server that restarts forgets the entries that its copy had taken.
  pb::SalvageAnswer description = answer;
  description.clear_rows();
  description.clear_entries();
  description.clear_reply();
  if (copy->answer && serialize(*copy->answer) == serialize(description)) {
    if (answer.has_reply() && have_all_answered()) pass_on(answer.reply());
    // Requests are repeated at every survey, and only the first answer to each may lead to more.
    if ((!answer.has_rows() && answer.entries().empty()) || !have_all_answered()) return false;
    if (const auto next = next_entries()) {
      if (!answer.has_rows()) request_to(*next->first).set_add_entries(answer.entries());
    } else if (const auto ranked = ranking(); answer.has_rows() && !ranked.empty()) {
      const KeyRange range{answer.rows().range().low(), answer.rows().range().high()};
      const KeyRanges wanted = intersection_of(lost_, {range});
      not_current_ = union_of(not_current_, difference_of(wanted, current_in(*copy, *ranked[0])));
      note_rows_from(*copy, wanted);
      // Nothing tells the age of a copy that has lost its log as well as its record.
      has_later_rows_ |= copy->listed.end > ranked[0]->usable_end() || copy->listed.end.index == 0;
      *request_to(*ranked.front()).mutable_fill() = answer.rows();
    }
    return false;
  }
  copy->answer = std::move(description);
  take_next_step();
  return true;
}

std::string GroupSalvage::read_error() const {
  for (const Copy& copy : copies_) {
    if (copy.answer || copy.read_error.empty()) continue;
    return fmt::format("A copy of group {} on {} may be needed. {}", raw(group_),
                       copy.listed.server, copy.read_error);
  }
  return "";
}

bool GroupSalvage::have_all_answered() const {
  return std::ranges::all_of(copies_, [](const Copy& copy) { return copy.answer.has_value(); });
}

// The choice rests on checkpoints and logs alone, so it stays the same as the copies take entries.
std::optional<LogPath> GroupSalvage::choose_path() const {
  std::vector<LogRun> runs;
  std::vector<LogEnd> checkpoints;
  for (const Copy& copy : copies_) {
    std::ranges::copy(logged_runs(*copy.answer), std::back_inserter(runs));
    if (const auto checkpoint = checkpoint_of(*copy.answer)) checkpoints.push_back(*checkpoint);
  }
  if (checkpoints.empty()) return std::nullopt;
  return LogPath::choose(runs, checkpoints);
}

std::vector<const GroupSalvage::Copy*> GroupSalvage::ranking() const {
  const std::optional<LogPath> path = choose_path();
  std::vector<const Copy*> ranked;
  for (const Copy& copy : copies_) {
    if (copy.answer->last_index() != 0) ranked.push_back(&copy);
  }
  if (ranked.empty()) return {};
  std::ranges::stable_sort(ranked, std::greater(), [&](const Copy* copy) {
    // A copy that ends beyond the path is on a branch that was never committed.
    const bool is_astray = path && copy->usable_end() > path->end();
    // The later its checkpoint, the fewer writes it had to guess at, and the more copies have
    // checked its nodes' versions.
    const bool may_hide_old_nodes =
        copy->answer->may_hold_old_nodes() && !copy->answer->has_found_every_old_node();
    const bool is_flawed = copy->has_holes() || may_hide_old_nodes;
    const LogEnd checkpoint = checkpoint_of(*copy->answer).value_or(LogEnd{});
    // A hole can be filled, but nothing tells where an old node is.
    return std::tuple(!is_astray, copy->usable_end(), !may_hide_old_nodes, !copy->has_holes(),
                      is_flawed ? checkpoint : LogEnd{}, copy->answer->nodes_add_up(),
                      copy->answer->doubtful().empty(), checkpoint,
                      !copy->answer->may_hold_old_nodes());
  });
  return ranked;
}

void GroupSalvage::take_next_step() {
  if (!have_all_answered()) return;
  if (const auto next = next_entries()) return ask_for_entries(*next->first, next->second);
  if (const auto next = next_question()) {
    *request_to(*next->first).mutable_ask() = next->second;
    return;
  }
  const bool leaves_out_replica = is_trial_ && !listed_.best_copy.empty() && group_ != kTopGroup;
  if (leaves_out_replica && awaits_sound_replica()) return;
  if (const std::vector<const Copy*> ranked = ranking(); ranked.empty()) {
    begin_again();
  } else {
    complete(ranked);
  }
  if (is_trial_) is_done_ = true;
  if (leaves_out_replica) foresee_use_of_sound_replica();
}

bool GroupSalvage::awaits_sound_replica() {
  if (keys_of_sound_replica_) return false;
  request_to(listed_.best_copy, kSlotOfSoundReplica).mutable_examine_replica();
  if (!sound_replica_asked_) sound_replica_asked_ = context_.clock.now();
  return context_.clock.now() < *sound_replica_asked_ + kWaitForSoundReplica;
}

void GroupSalvage::foresee_use_of_sound_replica() {
  const std::string missing = foresee_missing_entries();
  source_ = "from damaged copies, and an older sound one on " + listed_.best_copy + missing;
  const KeyRanges held = keys_of_sound_replica_.value_or(KeyRanges{});
  lost_ = difference_of(lost_, held);
  behind_ = missing.empty() ? KeyRanges{} : union_of(behind_, held);
}

// A donor may know more once it has taken entries, or once there are more copies to mend it. So it
// then has another name, and is asked again.
uint64_t GroupSalvage::name_of(const Copy& copy) const {
  return raw(
      server_id(fmt::format("{} {} {} {} {}", copy.listed.server, copy.listed.slot,
                            copy.usable_end().term, copy.usable_end().index, copies_.size())));
}

std::optional<std::pair<const GroupSalvage::Copy*, pb::MendingQuestion>>
GroupSalvage::next_question() const {
  std::vector<const Copy*> askers = ranking();
  const std::optional<LogPath> path = choose_path();
  if (!path || askers.empty() || askers.front()->answer->nodes_add_up()) return std::nullopt;
  // Only copies of one history can mend each other.
  std::erase_if(askers, [&](const Copy* copy) {
    const std::optional<LogEnd> checkpoint = checkpoint_of(*copy->answer);
    return copy->answer->questions().empty() || !checkpoint || !path->passes(*checkpoint);
  });
  // This order must not change as the copies are mended.
  std::ranges::sort(
      askers, {}, [](const Copy* copy) { return std::pair(*checkpoint_of(*copy->answer), copy); });
  std::vector<const Copy*> donors(askers.rbegin(), askers.rend());
  // Nothing can show that a leaf is old in an early checkpoint, if it has changed since.
  std::ranges::stable_sort(donors, std::greater(), [](const Copy* copy) {
    return std::tuple(copy->answer->nodes_add_up(), checkpoint_of(*copy->answer),
                      !copy->answer->may_hold_old_nodes());
  });
  // A copy that has lost its record has gone back to before the path, but may still have the leaves
  // of a later checkpoint (control/unrecorded_leaves.h). Its log shows whose history those are.
  std::vector<const Copy*> lenders = donors;
  for (const Copy& copy : copies_) {
    const std::optional<LogEnd> checkpoint = checkpoint_of(*copy.answer);
    if (copy.answer->questions().empty() || !checkpoint) continue;
    if (checkpoint->index < path->start().index && path->passes(copy.listed.end)) {
      lenders.push_back(&copy);
    }
  }

  // All copies compare their stored versions before any lends rows, or an old leaf would be lent as
  // one that has not changed. Each is then mended before it replays its log to check a later
  // checkpoint.
  using Topic = pb::MendingQuestion::Topic;
  enum Round { kFirst, kSecond };
  std::set<std::tuple<Round, LogEnd, Topic, const Copy*>> turns;
  for (const Copy* asker : askers) {
    if (asker->answer->nodes_add_up()) continue;
    const LogEnd checkpoint = checkpoint_of(*asker->answer).value_or(LogEnd{});
    turns.emplace(kFirst, checkpoint, pb::MendingQuestion::VERSIONS, asker);
    if (checkpoint != checkpoint_of(*askers.front()->answer)) {
      turns.emplace(kSecond, checkpoint, pb::MendingQuestion::VERSIONS, asker);
    }
    turns.emplace(kSecond, checkpoint, pb::MendingQuestion::ROWS, asker);
  }
  for (const auto& turn : turns) {
    const Topic topic = std::get<Topic>(turn);
    const Copy* asker = std::get<const Copy*>(turn);
    const auto& questions = asker->answer->questions();
    for (const Copy* donor : topic == pb::MendingQuestion::ROWS ? lenders : donors) {
      // An asker asks each name only once.
      const uint64_t name = name_of(*donor) + std::get<Round>(turn);
      const auto found = std::ranges::find_if(questions, [&](const pb::MendingQuestion& each) {
        return each.topic() == topic && (each.donor() == name || each.donor() == 0);
      });
      if (donor == asker || found == questions.end() || found->is_settled()) continue;
      pb::MendingQuestion question = *found;
      question.set_asker(name_of(*asker));
      question.set_donor(name);
      return std::pair(donor, question);
    }
  }
  return std::nullopt;
}

void GroupSalvage::pass_on(const pb::MendingReply& reply) {
  const auto next = next_entries() ? std::nullopt : next_question();
  if (!next || serialize(next->second) != serialize(reply.question())) return;
  for (const Copy& copy : copies_) {
    if (name_of(copy) == reply.question().asker()) *request_to(copy).mutable_mend() = reply;
  }
}

// One copy at the end is enough if it is whole. Otherwise the others may have better rows.
std::optional<std::pair<const GroupSalvage::Copy*, LogRun>> GroupSalvage::next_entries() const {
  const std::optional<LogPath> path = choose_path();
  if (!path) return std::nullopt;
  std::optional<std::pair<const Copy*, LogRun>> best;
  for (const Copy& copy : copies_) {
    const std::optional<LogEnd> checkpoint = checkpoint_of(*copy.answer);
    if (!checkpoint || !path->passes(*checkpoint)) continue;
    const std::optional<LogRun> next = path->next_for(applied_runs(*copy.answer));
    if (!next && copy.answer->lost().empty() && copy.answer->nodes_add_up()) return {};
    if (next && (!best || next->before > best->second.before)) best = {&copy, *next};
  }
  return best;
}

void GroupSalvage::ask_for_entries(const Copy& receiver, const LogRun& wanted) {
  if (wanted.before == wanted.last) {
    return set_position(wanted.last, *request_to(receiver).mutable_drop_entries_after());
  }
  const auto has_them = [&](const LogRun& run) {
    return run.passes(wanted.before) && run.holds(wanted.last);
  };
  for (const Copy& donor : copies_) {
    if (std::ranges::none_of(logged_runs(*donor.answer), has_them)) continue;
    pb::SalvagedRun& asked = *request_to(donor).mutable_read_entries();
    set_position(wanted.before, *asked.mutable_before());
    return set_position(wanted.last, *asked.mutable_last());
  }
}

// A trial run cannot join entries to a sound copy, so it follows the runs that the others list.
std::string GroupSalvage::foresee_missing_entries() const {
  LogEnd end = listed_.best_end;
  for (const Copy* copy : ranking()) end = std::max(end, copy->usable_end());
  for (LogEnd before; std::exchange(before, end) != end;) {
    for (const Copy& copy : copies_) {
      for (const LogRun& run : logged_runs(*copy.answer)) {
        if (run.passes(end)) end = run.last;
      }
    }
  }
  const LogEnd wanted = listed_.quarantined_end();
  return end < wanted ? ", which MAY LACK THE WRITES in " + entries_between(end, wanted) : "";
}

void GroupSalvage::begin_again() {
  const std::string& server = listed_.holders.front();
  if (!may_install_on(server)) return;
  source_ = fmt::format("on {}, {}", server,
                        group_ == kTopGroup ? "from what the other groups hold"
                                            : "with NONE OF ITS KEYS, since no copy is left");
  forget_losses();
  if (!is_trial_) install_on(server).set_blank(true);
}

KeyRanges GroupSalvage::current_in(const Copy& donor, const Copy& base) {
  if (donor.usable_end() != base.usable_end() || donor.answer->may_hold_old_nodes()) return {};
  return difference_of(routing::to_ranges(donor.answer->sound()),
                       routing::to_ranges(donor.answer->filled()));
}

bool GroupSalvage::may_be_old(const Copy& base, const std::vector<const Copy*>& ranked) {
  if (base.answer->may_hold_old_nodes()) return true;
  if (base.answer->nodes_add_up()) return false;
  // The group's disks have dropped writes, and a later checkpoint cannot show every old leaf.
  const auto is_later_and_has_old_nodes = [&](const Copy* copy) {
    return copy->answer->may_hold_old_nodes() &&
           checkpoint_of(*copy->answer) > checkpoint_of(*base.answer);
  };
  if (std::ranges::any_of(ranked, is_later_and_has_old_nodes)) return true;
  // A log with no store is also what a server keeps of a group that it has left.
  return std::ranges::all_of(ranked, [](const Copy* copy) {
    return checkpoint_of(*copy->answer).value_or(LogEnd{}).index == 0;
  });
}

void GroupSalvage::note_rows_from(const Copy& copy, const KeyRanges& keys) {
  if (!copy.answer->nodes_add_up()) unchecked_ = union_of(unchecked_, keys);
  const KeyRanges doubtful = routing::to_ranges(copy.answer->doubtful());
  doubtful_ = union_of(doubtful_, intersection_of(doubtful, keys));
}

void GroupSalvage::forget_losses() {
  lost_ = not_current_ = behind_ = unchecked_ = doubtful_ = {};
  judged_base_.reset();
}

void GroupSalvage::complete(const std::vector<const Copy*>& ranked) {
  const Copy& base = *ranked.front();
  if (!may_install_on(base.listed.server)) return;
  is_installing_ = false;
  source_ = fmt::format("on {}, from a damaged copy", base.listed.server);
  lost_ = routing::to_ranges(base.answer->lost());
  behind_.clear();
  if (const ClusterStatus::LogEnd end = listed_.quarantined_end(); base.usable_end() < end) {
    source_ += " that LACKS THE WRITES in " + entries_between(base.usable_end(), end);
    behind_ = union_of(lost_, routing::to_ranges(base.answer->sound()));
  }
  if (std::exchange(judged_base_, base.listed) != base.listed) {
    not_current_ = lost_;
    unchecked_ = doubtful_ = {};
    for (const Copy* donor : ranked) {
      not_current_ = difference_of(not_current_, current_in(*donor, base));
    }
    // Nothing says where an earlier run took the rows that it filled in.
    not_current_ = union_of(not_current_, routing::to_ranges(base.answer->filled()));
    if (may_be_old(base, ranked)) {
      not_current_ = union_of(lost_, routing::to_ranges(base.answer->sound()));
    }
  }
  note_rows_from(base, difference_of(routing::to_ranges(base.answer->sound()),
                                     routing::to_ranges(base.answer->filled())));
  // A row that the log has written is kept even if its leaf is lost.
  doubtful_ = union_of(doubtful_, routing::to_ranges(base.answer->doubtful()));
  std::vector<std::pair<const Copy*, KeyRanges>> offers;
  offers.reserve(2 * ranked.size());
  for (const Copy* donor : ranked) {
    offers.emplace_back(donor, routing::to_ranges(donor->answer->sound()));
  }
  for (const Copy* donor : ranked) offers.emplace_back(donor, donor->leftovers());
  // A copy with no checkpoint may still have leaves, of an age that nothing tells.
  for (const Copy& donor : copies_) {
    if (donor.answer->last_index() != 0) continue;
    offers.emplace_back(&donor, routing::to_ranges(donor.answer->sound()));
  }
  for (const auto& [donor, keys] : offers) {
    const KeyRanges offered = intersection_of(lost_, keys);
    note_rows_from(*donor, offered);
    if (!offered.empty() && !is_trial_ && donor != &base) {
      *request_to(*donor).mutable_read() = routing::to_routes({offered.front()})[0];
      return;
    }
    lost_ = difference_of(lost_, offered);
  }
  if (is_trial_) return;
  // It may fill its holes from a checkpoint of its own that has lost its record.
  has_later_rows_ |= base.listed.end > base.usable_end() && !base.leftovers().empty();
  pb::SalvageRequest::Install& install = install_on(base.listed.server, base.listed.slot);
  *install.mutable_lost() = base.answer->lost();
  set_position(base.usable_end(), *install.mutable_last());
}

pb::SalvageRequest& GroupSalvage::request_to(const Copy& copy) const {
  return request_to(copy.listed.server, copy.listed.slot);
}

pb::SalvageRequest& GroupSalvage::request_to(const std::string& server, uint32_t slot) const {
  net::Transport& transport = context_.transport;
  pb::SalvageRequest& request =
      *transport.to(transport.introduce(server)).add_control()->mutable_salvage_request();
  request.set_group(raw(group_));
  request.set_slot(slot);
  request.set_era(raw(era_));
  request.set_used_until_ms(used_until_ms());
  return request;
}

pb::SalvageRequest::Install& GroupSalvage::install_on(const std::string& server, uint32_t slot) {
  installer_ = server;
  is_installing_ = true;
  pb::SalvageRequest::Install& install = *request_to(server, slot).mutable_install();
  install.set_directory_version(context_.survey.directory().version());
  add_to_request(hidden_, install);
  return install;
}

}  // namespace roamtree::admin
