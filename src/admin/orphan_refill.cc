#include "admin/orphan_refill.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "admin/committed_pins.h"
#include "base/serialize.h"
#include "base/uuid.h"
#include "group/date_set.h"
#include "routing/recency.h"
#include "routing/routes.h"

namespace roamtree::admin {
namespace {

KeyRange range_of(const pb::OrphanRows& piece) {
  return {piece.rows().range().low(), piece.rows().range().high()};
}

auto worth_of(const pb::SalvageAnswer& answer) {
  const pb::OrphanRows& rows = answer.orphan_rows();
  return std::tuple(rows.is_held(), routing::Recency{rows.epoch(), rows.stamp()},
                    answer.last_term(), answer.last_index());
}

// Only a checkpoint's record says how far ahead its request IDs were dated, so without it any date
// may have been used. The group adds those up to its own present (control/rescue.cc).
void add_dates_ahead(uint64_t now_ms, pb::OrphanRows& piece) {
  pb::DateSet saved;
  if (!saved.ParseFromString(piece.used_dates())) saved.Clear();
  group::DateSet dates(saved, SIZE_MAX);
  dates.add(now_ms - std::min(now_ms, kMostFutureMs), now_ms + kMostFutureMs, SIZE_MAX);
  saved.Clear();
  dates.save(saved);
  piece.set_used_dates(serialize(saved));
}

// See control/orphan_reader.cc.
bool has_lost_its_record(const pb::SalvageAnswer& answer) { return answer.last_term() == 0; }

}  // namespace

OrphanRefill::OrphanRefill(const AdminTask::Context& context, Era era, uint64_t began_ms,
                           KeyRanges unclaimed, const std::map<GroupId, pb::RescueAnswer>& frozen)
    : context_(context), era_(era), began_ms_(began_ms) {
  const auto first = frozen.find(kFirstGroup);
  if (first != frozen.end() && first->second.takes_refills()) rest_ = std::move(unclaimed);
  for (const pb::RescueAnswer& answer : std::views::values(frozen)) {
    committed_intents_.insert(answer.committed_intents().begin(), answer.committed_intents().end());
    for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
      least_epoch_ = std::max(least_epoch_, first_of(era_of(claim.epoch())));
    }
  }
}

void OrphanRefill::surveyed(const ClusterStatus& status) {
  for (const ClusterStatus::Server& server : status.servers) {
    if (server.up) sources_.try_emplace(server.address);
  }
  const auto first = std::ranges::find(status.groups, kFirstGroup, &ClusterStatus::Group::id);
  leader_ = first == status.groups.end() ? "" : first->leader;
  send_requests();
}

void OrphanRefill::send_requests() {
  if (piece_ && !leader_.empty()) {
    pb::Rescue& step = *message_to(leader_).mutable_rescue();
    step.set_group(raw(kFirstGroup));
    step.set_era(raw(era_));
    *step.mutable_refill() = *piece_;
  }
  if (piece_ || is_done()) return;
  for (const auto& [server, source] : sources_) {
    if (source.answer) continue;
    pb::SalvageRequest& request = *message_to(server).mutable_salvage_request();
    request.set_group(pb::SalvageRequest::ORPHANS);
    request.set_era(raw(era_));
    *request.mutable_read_orphans() =
        routing::make_route(rest_.front(), {kFirstGroup, least_epoch_});
  }
}

bool OrphanRefill::receive(PeerId from, const pb::SalvageAnswer& answer) {
  const auto found = std::ranges::find_if(
      sources_, [&](const auto& each) { return server_id(each.first) == from; });
  if (found == sources_.end() || found->second.answer || piece_ || is_done()) return false;
  Source& source = found->second;
  if (answer.busy()) return source.read_error.empty();
  source.read_error = answer.read_error();
  if (!answer.has_orphan_rows() || range_of(answer.orphan_rows()).low != rest_.front().low) {
    return false;
  }
  source.answer = answer;
  committed_intents_.insert(answer.committed_intents().begin(), answer.committed_intents().end());
  const auto has_answered = [](const auto& each) { return each.second.answer.has_value(); };
  if (std::ranges::all_of(sources_, has_answered)) choose_piece();
  return true;
}

// The piece ends where the first answer does, since that server may have later rows from there on.
void OrphanRefill::choose_piece() {
  KeyRange range = rest_.front();
  const pb::SalvageAnswer* best = &*sources_.begin()->second.answer;
  for (const Source& source : std::views::values(sources_)) {
    range.high =
        std::string(lower_high(range.high, source.answer->orphan_rows().rows().range().high()));
    if (worth_of(*source.answer) > worth_of(*best)) best = &*source.answer;
  }
  if (!best->orphan_rows().is_held()) return pass(range);
  piece_ = best->orphan_rows();
  piece_->mutable_rows()->mutable_range()->set_high(range.high);
  if (has_lost_its_record(*best)) add_dates_ahead(began_ms_, *piece_);
  append(refilled_, range);
  apply_pins(best->pins(), committed_intents_, *piece_->mutable_rows());
  for (const pb::Pin& pin : best->pins()) {
    if (!range.contains(pin.key()) || committed_intents_.contains(pin.intent())) continue;
    doubtful_ = union_of(doubtful_, {{pin.key(), successor_of(pin.key())}});
  }
  send_requests();
}

bool OrphanRefill::receive(const pb::RescueAnswer& answer) {
  if (!piece_ || GroupId{answer.group()} != kFirstGroup) return false;
  const KeyRange range = range_of(*piece_);
  const auto has_piece = [&](const pb::RescueAnswer::Claim& claim) {
    return Position{range.low}.within(claim.low(), claim.high());
  };
  const auto claim = std::ranges::find_if(answer.claims(), has_piece);
  if (claim == answer.claims().end()) return false;
  // Another rescue of this era may have logged a shorter piece.
  refilled_.back().high = std::string(lower_high(range.high, claim->high()));
  pass(refilled_.back());
  return true;
}

void OrphanRefill::pass(const KeyRange& range) {
  rest_ = difference_of(rest_, {range});
  piece_.reset();
  for (Source& source : std::views::values(sources_)) source = {};
  send_requests();
}

std::string OrphanRefill::obstacle() const {
  for (const auto& [server, source] : sources_) {
    if (source.answer || piece_ || is_done()) continue;
    return fmt::format(
        "The orphans of {} may be needed. {}", server,
        source.read_error.empty() ? "Start it if you can, and run this again." : source.read_error);
  }
  return "";
}

pb::ControlMessage& OrphanRefill::message_to(const std::string& server) const {
  return *context_.transport.to(context_.transport.introduce(server)).add_control();
}

}  // namespace roamtree::admin
