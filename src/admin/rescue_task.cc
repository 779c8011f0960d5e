// `roamtree rescue`: brings back the groups that have lost their majority for good.
//
//   1. Revive. In each such group, the best copy left becomes the only voter, in a new era. If
//      that copy is damaged, it is first salvaged (admin/group_salvage.h).
//   2. Freeze. Every group stops its moves, and says what it holds. The other copies of a revived
//      group are given up, or a lost server that returned could make a quorum with one.
//   3. Settle. Each key is given one owner, and moves begin again.
//
// If no group needs reviving, but the groups disagree about who holds some keys, as they may after
// disks were restored from old copies, steps 2 and 3 mend that.
//
// Each step is logged by its group, and none is undone. If this is cut short, running it again
// finishes the work in a later era. See journal/lost-majority.md.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "admin/group_salvage.h"
#include "admin/ownership_check.h"
#include "admin/task.h"
#include "balance/layout.h"
#include "balance/settlement.h"
#include "net/lineage.h"
#include "routing/routes.h"

namespace roamtree::admin {
namespace {

constexpr const char* kNothingToRescue =
    "No group has lost its majority with those servers, so there is nothing to rescue.";

constexpr const char* kWarning =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. These groups would carry on from one copy:
{}Whatever that copy lacks is gone for good, and nothing can tell which writes those were: a key may
go back to an older value, a deleted one may return, and a retry may take effect twice. Rows that
had just moved into one of these groups may be lost however old they are.
STOP the lost servers first, and keep them from starting with their disks. That they do not answer
does not show that they are stopped: if they are only cut off, they go on answering the clients on
their side, and can sell a seat that is sold here too.
If any of them can be started with its disk, do that instead: it loses nothing.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

constexpr const char* kWarningOnDisputes =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. The groups disagree about who holds which keys:
{}Keys with several owners would stay with the one that got them last, and what the others hold there
is gone for good. Keys with no owner would begin again, empty.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

constexpr const char* kWarningOnGoingBack =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. Some groups have stopped, since their disks are older than
those of others. They would carry on from those disks, and what those lack is gone for good.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

constexpr const char* kWarningOnRoutes =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. Some routes lead to a group that does not hold their keys, as
they do if both ends of a move were restored from before it. They would lead to the group that
holds the keys now, and what was written since that move is gone for good.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

constexpr const char* kWarningOnFinishing =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. An earlier rescue is not finished. Keys that it has left with
no owner would begin again, empty.
Nothing has changed. To finish it, run this again with --accept-data-loss.)";

constexpr const char* kClocksDisagree =
    "The clocks of this machine and of the servers disagree by over 10 s, and a rescue is "
    "dated by them; correct those that are wrong, and run this again.";

constexpr const char* kOutranked =
    "Another rescue outranks this one. Unless that one is still running, run this again.";

constexpr const char* kHowToRestore =
    "\nTo put the lost keys back from a backup, give its file for BACKUP. This keeps every key "
    "that "
    "is there by then, but also brings back those that were deleted since the backup:";

// Two rescues with no server in common are further apart than this.
constexpr std::chrono::milliseconds kMostDisagreement = 10s;

// The median of the operator's and the servers' clocks, if most of them are close to it.
std::optional<WallTime> time_of_most_clocks(const ClusterStatus& status, WallTime own) {
  std::vector<WallTime> times{own};
  for (const ClusterStatus::Server& server : status.servers) {
    if (server.up && server.system_clock != WallTime{}) times.push_back(server.system_clock);
  }
  std::ranges::sort(times);
  const WallTime median = times[times.size() / 2];
  const size_t close = std::ranges::count_if(
      times, [&](WallTime time) { return std::chrono::abs(time - median) <= kMostDisagreement; });
  return 2 * close > times.size() ? std::optional(median) : std::nullopt;
}

// For a shell, whatever bytes the keys hold.
std::string restore_command(const KeyRange& range) {
  std::string command = "roamtree restore BACKUP --only-absent --escaped";
  for (const auto& [flag, key] : {std::pair("from", range.low), std::pair("to", range.high)}) {
    if (key.empty()) continue;
    command += fmt::format(" --{}='{}'", flag, absl::StrReplaceAll(escape(key), {{"'", "\\x27"}}));
  }
  return command;
}

std::vector<std::string> doubts_of(const GroupSalvage& salvage) {
  std::vector<std::string> lines;
  for (const KeyRange& range : salvage.unchecked()) {
    lines.push_back(fmt::format(
        "UNCHECKED: the keys {} come from a copy that is too damaged to show whether its disk "
        "has dropped a write.",
        in_words(range)));
  }
  for (const KeyRange& range : salvage.doubtful()) {
    lines.push_back(fmt::format(
        "DOUBTFUL: the keys {} may show a recent write that had failed, or lack one that had not.",
        in_words(range)));
  }
  return lines;
}

// The sound copy that a group is revived from.
struct Survivor {
  std::string server;
  uint64_t last_term = 0;
};

class RescueTask final : public AdminTask {
 public:
  RescueTask(const Context& context, RescueRequest request)
      : AdminTask(context), request_(std::move(request)) {}

  void surveyed(const ClusterStatus& status) override {
    if (!era_ && !begin(status)) return;
    if (ownership_ && !has_found_disputes(status)) return;
    spare_recovered_groups(status);
    if (result()) return;
    if (request_.accept_data_loss && !give_notice(status)) return;
    if (!salvage(status)) return;
    if (revives_any() && !request_.accept_data_loss) {
      return warn(fmt::format(kWarning, describe_revivals()));
    }
    if (!request_.accept_data_loss) return warn(kWarningOnFinishing);
    if (!settlements_) freeze(status);
    if (settlements_) settle(status);
  }

  void receive(PeerId from, const pb::ControlMessage& message) override {
    if (message.has_salvage_answer()) {
      const auto found = salvages_.find(GroupId{message.salvage_answer().group()});
      if (found != salvages_.end() && found->second.receive(from, message.salvage_answer())) {
        progressed();
      }
      return announce_losses();
    }
    const pb::RescueAnswer& answer = message.rescue_answer();
    if (ownership_ && answer.nonce() != 0) return ownership_->receive(answer);
    if (!era_ || Era{answer.state().era()} != *era_) return;
    const GroupId group{answer.group()};
    if (answer.state().frozen() ? frozen_.emplace(group, answer).second
                                : settlements_ && settlements_->erase(group) != 0) {
      progressed();
    }
  }

  AdminResult give_up() const override {
    if (!running_.empty()) return {Outcome::kRefused, running_};
    if (ownership_ && !ownership_->is_done()) return {Outcome::kRefused, kOwnershipUnknown};
    for (const GroupSalvage& salvage : std::views::values(salvages_)) {
      if (const std::string error = salvage.read_error(); !error.empty()) {
        return {request_.accept_data_loss ? Outcome::kUnknown : Outcome::kRefused, error};
      }
      if (salvage.awaited().empty()) continue;
      return {
          request_.accept_data_loss ? Outcome::kUnknown : Outcome::kRefused,
          salvage.awaited() +
              " stopped answering, and its copies may be needed; start it, and run this again."};
    }
    if (!era_ && has_awaited_election()) return {Outcome::kRefused, kOwnershipUnknown};
    if (!era_ || (revives_any() && !request_.accept_data_loss)) return AdminTask::give_up();
    return {Outcome::kUnknown,
            "The rescue is not finished, and no keys can move until it is. See `roamtree status` "
            "for the group that has no leader, or the server that is down, and run this again."};
  }

 private:
  bool begin(const ClusterStatus& status) {
    // The new era is also no less than the time in seconds, since the lost servers may have seen a
    // rescue that no other server has. Only that time orders the two, so no one clock decides it.
    const std::optional<WallTime> now = time_of_most_clocks(status, context_.clock.wall());
    const uint64_t seconds = to_unix_ms(now.value_or(WallTime{})) / 1000;
    Era latest = std::max(status.era, context_.transport.era());
    // A rescue of this very second may share its era, unless a server that is down has entered it.
    const bool all_up = std::ranges::all_of(status.servers, &ClusterStatus::Server::up);
    for (const ClusterStatus::Server& server : status.servers) {
      const Era noticed = net::latest_era(server.lineage);
      if (!all_up || raw(noticed) != seconds) latest = std::max(latest, noticed);
    }
    const auto era = static_cast<Era>(std::max<uint64_t>(seconds, raw(latest) + 1));
    std::string problem = check_servers(status);
    if (problem.empty()) {
      problem = find_running_lost_server(status);
      // What was heard may have been its last packet.
      if (!problem.empty() && context_.clock.now() < began_ + 2 * kLatelyHeard) return false;
    }
    if (problem.empty()) problem = status.describe_sides();
    if (problem.empty()) problem = choose_survivors(status, era);
    // Keys with two owners are looked for only once every group has a leader.
    if (problem == kNothingToRescue && awaits_election(status)) return false;
    if (problem.empty() && !now && request_.accept_data_loss) problem = kClocksDisagree;
    if (!problem.empty()) {
      finish(Outcome::kBadInput, problem);
      return false;
    }
    era_ = era;
    id_ = net::rescue_id(era, static_cast<uint32_t>(context_.random.next()));
    clocks_agree_ = now.has_value();
    return true;
  }

  // Ends a trial.
  void warn(std::string warning) {
    if (!clocks_agree_) warning += fmt::format("\nThat would be refused. {}", kClocksDisagree);
    finish(Outcome::kBadInput, std::move(warning));
  }

  // Tells the servers of this rescue (net/lineage.h). Returns whether it is on the disks of all
  // whose copies it will use. Fails if servers from the other side of a fork have come up
  // meanwhile.
  bool give_notice(const ClusterStatus& status) {
    if (const std::string sides = status.describe_sides(); !sides.empty()) {
      finish(Outcome::kUnknown, sides);
      return false;
    }
    pb::Lineage known;
    for (const ClusterStatus::Server& server : status.servers) net::merge(server.lineage, known);
    if (!settlements_ && net::latest_era(known) > *era_) {
      finish(Outcome::kUnknown, kOutranked);
      return false;
    }
    net::add_rescue(id_, known);
    bool is_saved = true;
    for (const ClusterStatus::Server& server : status.servers) {
      if (!server.up) continue;
      const bool knows = net::knows_rescue(id_, server.lineage);
      if (!knows)
        *message_to(server.address).mutable_rescue_notice()->mutable_rescues() = known.rescues();
      if (knows && server.lineage_is_saved) notified_.insert(server.address);
    }
    for (const ClusterStatus::Group& group : status.groups) {
      const auto survivor = survivors_.find(group.id);
      if (survivor != survivors_.end()) is_saved &= notified_.contains(survivor->second.server);
      if (!salvages_.contains(group.id)) continue;
      for (const std::string& holder : group.holders) is_saved &= notified_.contains(holder);
    }
    return is_saved;
  }

  std::string check_servers(const ClusterStatus& status) const {
    for (const std::string& address : request_.lost) {
      if (std::ranges::count(status.servers, address, &ClusterStatus::Server::address) == 0) {
        return address + " is not in this cluster; give an address that `roamtree status` lists.";
      }
    }
    for (const ClusterStatus::Server& server : status.servers) {
      const bool is_named = std::ranges::count(request_.lost, server.address) != 0;
      if (is_named && server.up) return server.address + " answers; stop it, or leave it out.";
      const auto is_missed = [&](const ClusterStatus::Group& group) {
        return (group.founded || group.may_lack_commits) && !group.has_majority &&
               group.names(server.address);
      };
      if (!is_named && !server.up && std::ranges::any_of(status.groups, is_missed)) {
        return server.address + " is down too; start it, or name it among the lost.";
      }
    }
    return "";
  }

  // The operator's machine may be the only one that cannot reach it.
  std::string find_running_lost_server(const ClusterStatus& status) {
    running_.clear();
    for (const ClusterStatus::Server& server : status.servers) {
      if (server.heard_by.empty() || std::ranges::count(request_.lost, server.address) == 0)
        continue;
      running_ =
          fmt::format("{} is still running, since {} hears from it; stop it, or leave it out.",
                      server.address, server.heard_by);
    }
    return running_;
  }

  std::string choose_survivors(const ClusterStatus& status, Era era) {
    for (const ClusterStatus::Group& group : status.groups) {
      if ((!group.founded && !group.may_lack_commits) || group.has_majority) continue;
      const auto is_member = [&](const std::string& lost) {
        return group.names(lost) || std::ranges::count(group.former_voters, lost) != 0;
      };
      const bool has_stopped = group.needs_salvage() || group.may_lack_commits || group.is_stalled;
      if (!has_stopped && std::ranges::none_of(request_.lost, is_member)) continue;
      if (group.is_opening) {
        return fmt::format("A replica of group {} is still being opened; run this again shortly.",
                           raw(group.id));
      }
      if (group.holders.empty()) {
        return fmt::format(
            "Group {} has no server left. To carry on without its keys, start a server with an "
            "empty directory at {}, and leave that out of --lost.",
            raw(group.id), group.members.front());
      }
      if (group.best_copy.empty() || group.servers_ahead_in_quarantine() > 0) {
        salvages_.try_emplace(group.id, context_, group, era, !request_.accept_data_loss);
      } else {
        survivors_[group.id] = {group.best_copy, group.best_end.term};
      }
    }
    if (!revives_any() && std::ranges::none_of(status.groups, &ClusterStatus::Group::frozen)) {
      if (!status.all_owners_led()) return kNothingToRescue;
      ownership_.emplace(context_);
      has_group_gone_back_ = std::ranges::any_of(status.groups, &ClusterStatus::Group::went_back);
      has_dead_end_ =
          std::ranges::count(status.outages, pb::Outage::NO_OWNER, &pb::Outage::cause) != 0;
    }
    return "";
  }

  // Advances the check. Returns whether the rescue is to go on, and ends it if it never will.
  bool has_found_disputes(const ClusterStatus& status) {
    ownership_->surveyed(status);
    if (!ownership_->is_done()) return false;
    if (ownership_->disputes().empty() && !has_group_gone_back_ && !has_dead_end_) {
      finish(Outcome::kBadInput, kNothingToRescue);
    } else if (!request_.accept_data_loss) {
      const std::string disputes = ownership_->disputes();
      const char* undisputed = has_group_gone_back_ ? kWarningOnGoingBack : kWarningOnRoutes;
      warn(disputes.empty() ? undisputed : fmt::format(kWarningOnDisputes, disputes));
    }
    return !result();
  }

  // A group may regain its majority meanwhile, by itself or by another rescue. To revive it then
  // would give up what it has acknowledged since.
  void spare_recovered_groups(const ClusterStatus& status) {
    for (const ClusterStatus::Group& group : status.groups) {
      if (!group.has_majority || group.era == *era_) continue;
      if (survivors_.erase(group.id) + salvages_.erase(group.id) == 0) continue;
      if (!request_.accept_data_loss && !revives_any())
        finish(Outcome::kBadInput, kNothingToRescue);
    }
  }

  bool revives_any() const { return !survivors_.empty() || !salvages_.empty(); }

  // Advances every group's salvage. Returns whether all are done.
  bool salvage(const ClusterStatus& status) {
    for (const ClusterStatus::Group& group : status.groups) {
      const auto found = salvages_.find(group.id);
      if (found != salvages_.end()) found->second.surveyed(group);
    }
    announce_losses();
    return std::ranges::all_of(std::views::values(salvages_), &GroupSalvage::is_done);
  }

  std::string describe_revivals() const {
    std::string lines;
    for (const auto& [group, survivor] : survivors_) {
      lines += fmt::format("  group {} on {}\n", raw(group), survivor.server);
    }
    for (const auto& [group, salvage] : salvages_) {
      lines += fmt::format("  group {} {}\n", raw(group), salvage.source());
      for (const KeyRange& range : salvage.lost()) {
        lines += fmt::format("    It would lose the keys {}.\n", in_words(range));
      }
      for (const KeyRange& range : salvage.stale()) {
        lines += fmt::format("    The keys {} would come from a copy that may be out of date.\n",
                             in_words(range));
      }
      for (const std::string& line : doubts_of(salvage)) lines += "    " + line + '\n';
    }
    return lines;
  }

  std::vector<std::string> losses() const {
    std::vector<std::string> lines;
    for (const auto& [group, salvage] : salvages_) {
      if (!salvage.is_installing() && !salvage.is_done()) continue;
      lines.push_back(fmt::format("Group {} is revived {}.", raw(group), salvage.source()));
      for (const KeyRange& range : salvage.lost()) {
        lines.push_back(fmt::format("LOST: the keys {}, except any put since the last checkpoint.",
                                    in_words(range)));
        lines.push_back(how_to_refill(range));
      }
      for (const KeyRange& range : salvage.stale()) {
        lines.push_back(fmt::format("STALE: the keys {} came from a copy that may be out of date.",
                                    in_words(range)));
      }
      std::ranges::move(doubts_of(salvage), std::back_inserter(lines));
    }
    for (const KeyRange& range : unclaimed_) {
      lines.push_back(fmt::format("LOST: all keys {}.", in_words(range)));
      lines.push_back(how_to_refill(range));
    }
    for (const auto& [group, range] : overruled_) {
      lines.push_back(
          fmt::format("LOST: what only group {} had of the keys {}; another group keeps them.",
                      raw(group), in_words(range)));
    }
    return lines;
  }

  // A group that was neither revived nor giving these keys away may have served them until now.
  void note_overruled_claims() {
    for (const auto& [group, answer] : frozen_) {
      if (answer.state().revived()) continue;
      KeyRanges served;
      for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
        if (!claim.has_move()) append(served, {claim.low(), claim.high()});
      }
      const KeyRanges given_up = routing::to_ranges(settlements_->at(group).given_up());
      for (const KeyRange& range : intersection_of(served, given_up))
        overruled_.emplace_back(group, range);
    }
  }

  std::string describe_losses() const {
    std::string text;
    for (const std::string& line : losses()) text += '\n' + line;
    KeyRanges lost = unclaimed_;
    for (const GroupSalvage& salvage : std::views::values(salvages_)) {
      lost = union_of(lost, salvage.lost());
    }
    if (!lost.empty()) text += kHowToRestore;
    for (const KeyRange& range : lost) text += "\n  " + restore_command(range);
    return text;
  }

  std::string remind_of_lost_servers() const {
    if (request_.lost.empty()) return "";
    return fmt::format("\nKeep {} stopped until their disks have been emptied.",
                       fmt::join(request_.lost, " and "));
  }

  // Requests leave at the end of the turn, so this comes before those that were just made.
  void announce_losses() {
    if (!request_.accept_data_loss || !request_.announce) return;
    for (const std::string& line : losses()) {
      if (announced_.insert(line).second) request_.announce(line);
    }
  }

  void freeze(const ClusterStatus& status) {
    bool all_frozen = true;
    for (const ClusterStatus::Group& group : status.groups) {
      const bool is_chosen = survivors_.contains(group.id) || salvages_.contains(group.id);
      const bool has_begun = group.founded || !group.leader.empty() || is_chosen;
      if (!give_up_outdated_copies(group)) all_frozen = false;
      if (is_chosen && has_silent_member(status, group)) all_frozen = false;
      if (frozen_.contains(group.id) || !has_begun) continue;
      all_frozen = false;
      // A revived group may have grown, and have another leader by now.
      const bool is_revived = group.era == *era_ && !group.leader.empty();
      if (const auto survivor = survivors_.find(group.id);
          survivor != survivors_.end() && !is_revived) {
        pb::Rescue::Revive& revive = *step_for(group.id, survivor->second.server).mutable_revive();
        revive.set_last_term(survivor->second.last_term);
        if (group.id == kTopGroup) {
          *revive.mutable_directory() = balance::directory_for_rescue(context_.survey.directory());
        }
      } else if (!group.leader.empty()) {
        step_for(group.id, group.leader).mutable_freeze();
      }
    }
    // A new group may have taken a branch meanwhile. A survey that begins now will show it.
    if (std::exchange(were_all_frozen_, all_frozen) && all_frozen) {
      settlements_ = balance::settle(frozen_);
      unclaimed_ = routing::to_ranges(settlements_->at(kFirstGroup).emptied());
      note_overruled_claims();
      announce_losses();
    }
  }

  // Such a member may have an outdated copy, which the survey cannot list.
  bool has_silent_member(const ClusterStatus& status, const ClusterStatus::Group& group) const {
    return std::ranges::any_of(status.servers, [&](const ClusterStatus::Server& server) {
      return !server.up && group.names(server.address) &&
             std::ranges::count(request_.lost, server.address) == 0;
    });
  }

  // Returns whether none is left.
  bool give_up_outdated_copies(const ClusterStatus::Group& group) {
    for (const std::string& server : group.outdated) {
      pb::Rescue& step = step_for(group.id, server);
      step.set_era(raw(group.leaders_era));
      step.mutable_give_up();
    }
    return group.outdated.empty();
  }

  void settle(const ClusterStatus& status) {
    for (const ClusterStatus::Group& group : status.groups) {
      const auto settlement = settlements_->find(group.id);
      if (settlement == settlements_->end() || group.leader.empty()) continue;
      *step_for(group.id, group.leader).mutable_settle() = settlement->second;
    }
    if (!settlements_->empty()) return;
    if (!revives_any()) {
      return finish(Outcome::kDone, "Every key has one owner again." + describe_losses());
    }
    finish(Outcome::kDone,
           fmt::format("Revived {} groups, which may lack their latest writes. Each has ONE copy "
                       "until it has {} more machines: add them now.{}{}",
                       survivors_.size() + salvages_.size(),
                       status.replicas == balance::kUsualReplicas ? "two" : "four",
                       describe_losses(), remind_of_lost_servers()));
  }

  pb::Rescue& step_for(GroupId group, const std::string& server) const {
    pb::Rescue& step = *message_to(server).mutable_rescue();
    step.set_group(raw(group));
    step.set_era(raw(*era_));
    return step;
  }

  const RescueRequest request_;
  const Instant began_ = context_.clock.now();
  // Says which lost server was still heard in the last survey, if any was.
  std::string running_;
  // Empty until the request has been found sound.
  std::optional<Era> era_;
  uint64_t id_ = 0;
  bool clocks_agree_ = true;
  // The servers that have stored the ID.
  std::set<std::string> notified_;
  // Only if there is nothing else to rescue.
  std::optional<OwnershipCheck> ownership_;
  bool has_group_gone_back_ = false;
  // A route leads to a group that does not hold its keys.
  bool has_dead_end_ = false;
  std::map<GroupId, Survivor> survivors_;
  std::map<GroupId, GroupSalvage> salvages_;
  std::map<GroupId, pb::RescueAnswer> frozen_;
  bool were_all_frozen_ = false;
  // The settlements that their groups have yet to apply. Empty until every group is frozen.
  std::optional<std::map<GroupId, pb::Settlement>> settlements_;
  // The keys that no group held.
  KeyRanges unclaimed_;
  std::vector<std::pair<GroupId, KeyRange>> overruled_;
  std::set<std::string> announced_;
};

}  // namespace

std::unique_ptr<AdminTask> rescue_task(const AdminTask::Context& context, RescueRequest request) {
  return std::make_unique<RescueTask>(context, std::move(request));
}

}  // namespace roamtree::admin
