#include "client/change_reader.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/probes.h"
#include "base/serialize.h"

namespace roamtree::client {
namespace {

using Kind = walk::Change::Kind;

// Long enough for a request to try every way to its group, and to learn the right one.
constexpr Duration kLeastTimeoutAfterRefusal = 5s;

// Each answer may bring a window of rows, and lengthens a turn of its server. So most servers are
// left alone at any time (journal/backups-of-one-instant.md). A request that is on its way costs
// them nothing, so a reader that is further away has more of those.
size_t most_beginnings_at_once(const Engine& engine, bool with_rows) {
  constexpr size_t kLeast = 4;
  constexpr size_t kMostAtServers = 16;
  constexpr size_t kMost = 64;
  // About how long a request stays at its server.
  constexpr Duration kTimeAtServer = 1ms;
  if (!with_rows) return kMostAtServers;
  const auto& servers = engine.directory().servers();
  Duration round_trip{};
  for (const auto& server : servers | std::views::take(kMostAtServers)) {
    round_trip = std::max(round_trip, engine.round_trip_to(server));
  }
  const size_t at_servers = std::clamp(servers.size() / 3, kLeast, kMostAtServers);
  return std::min<size_t>(at_servers * (1 + round_trip / kTimeAtServer), kMost);
}

// A beginning has the top group, and is routed by its key. If a home does not have a cursor, each
// member of its group is asked in turn. While one of them may yet get it, that is repeated.
class ChangeCall final : public Call {
 public:
  using Done = std::function<void(const Result&, const pb::ChangeBatch&)>;

  ChangeCall(GroupId group, std::string key, pb::ChangeRequest request,
             const routing::Directory& directory, std::weak_ptr<bool> alive, Done done,
             size_t earlier_failures = 0)
      : group_(group),
        key_(std::move(key)),
        request_(std::move(request)),
        directory_(directory),
        alive_(std::move(alive)),
        done_(std::move(done)),
        earlier_failures_(earlier_failures) {}

  std::string input_error() const override { return ""; }
  bool should_give_up() const override { return alive_.expired() || has_lost_its_group(); }
  bool is_bulk() const override { return true; }
  bool renews_deadline() const override { return rests_ == 0; }
  bool has_long_answers() const override { return true; }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_group(raw(group_));
    // No route is newer than this, so no relay sends a cursor after a key that has moved.
    if (group_ != kTopGroup) continuation.set_epoch(UINT64_MAX);
    continuation.set_key(key_);
    continuation.set_read_changes(serialize(request_));
  }

  Next take(pb::Reply& reply) override {
    if (!batch_.ParseFromString(reply.value())) return Next::kNothing;
    return reply.status() == pb::Reply::NO ? take_denial(batch_.cursor().offset()) : Next::kFinish;
  }

  void finish(Outcome outcome, std::string message) override {
    if (alive_.expired()) return;
    const bool is_lost = has_lost_its_group() || (request_.member() != 0 && final_from_ == 0);
    if (outcome == Outcome::kRefused && is_lost) outcome = Outcome::kNo;
    done_({.outcome = outcome, .message = std::move(message)}, batch_);
  }

 private:
  Next take_denial(uint64_t offset) {
    if (request_.member() == 0) {
      final_from_ = offset;
      is_final_ = true;
      unasked_ = directory_.members_of(group_);
      // A member that never answers uses up the call, so it must not always come first.
      const size_t first = earlier_failures_ % std::max<size_t>(unasked_.size(), 1);
      std::ranges::rotate(unasked_, unasked_.begin() + static_cast<ptrdiff_t>(first));
    }
    is_final_ &= offset >= final_from_;
    if (!unasked_.empty()) {
      request_.set_member(raw(unasked_.back()));
      unasked_.pop_back();
      return Next::kRequest;
    }
    if (is_final_) return Next::kFinish;
    // The last attempt of a round is left to time out once, as a rest before the next.
    if (rests_++ % 2 == 0) return Next::kNothing;
    request_.clear_member();
    return Next::kRequest;
  }

  bool has_lost_its_group() const { return group_ != kTopGroup && directory_.is_retired(group_); }

  const GroupId group_;
  const std::string key_;
  pb::ChangeRequest request_;
  std::vector<PeerId> unasked_;
  const routing::Directory& directory_;
  const std::weak_ptr<bool> alive_;
  const Done done_;
  const size_t earlier_failures_;
  // The offset from which a member's denial is final, and whether all of this round's were.
  uint64_t final_from_ = 0;
  bool is_final_ = true;
  size_t rests_ = 0;
  pb::ChangeBatch batch_;
};

}  // namespace

ChangeReader::ChangeReader(Engine& engine, StreamPlace from, const Options& options,
                           Listener& listener)
    : engine_(engine), options_(options), listener_(listener), place_(std::move(from)) {
  for (const auto& [group, legs] : place_.legs()) {
    unchecked_legs_ += std::ranges::count_if(legs, &Leg::is_unchecked);
  }
  tick();
}

bool ChangeReader::is_at_one_instant() const {
  if (!is_in_force() || place_.legs().size() != 1) return false;
  const std::list<Leg>& legs = place_.legs().begin()->second;
  return legs.size() == 1 && legs.front().is_settled;
}

void ChangeReader::pause(bool is_paused) {
  if (!std::exchange(is_paused_, is_paused) || is_paused) return;
  for (auto& [group, refusal] : standing_refusals_) refusal.given_at = engine_.timers().now();
  begin_more();
  for (const GroupId group : std::exchange(put_off_, {})) read(group);
  tick();
}

void ChangeReader::hold_changes(bool holds) {
  if (std::exchange(holds_changes_, holds) && !holds && !has_read_to_end_since(0)) read_all();
}

void ChangeReader::await_mark(uint64_t mark) {
  awaited_mark_ = mark;
  awaited_since_ = requests_;
  read_all();
}

void ChangeReader::tick() {
  if (is_paused_ || is_tick_set_) return;
  begin_more();
  read_all();
  is_tick_set_ = true;
  Timers& timers = engine_.timers();
  timers.at(timers.now() + options_.interval, [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    is_tick_set_ = false;
    if (!is_paused_) repeat_refusals();
    tick();
  });
}

Duration ChangeReader::timeout() const {
  return options_.timeout.value_or(engine_.settings().options.timeout);
}

void ChangeReader::repeat_refusals() {
  const Instant now = engine_.timers().now();
  for (auto& [group, refusal] : standing_refusals_) {
    if (now - refusal.given_at < timeout()) continue;
    refusal.given_at = now;
    listener_.failed(refusal.result);
  }
}

// The routes are only hints, by which several groups are asked at once.
void ChangeReader::begin_more() {
  if (is_paused_) return;
  const routing::Routes::Map& routes = engine_.routes().all();
  for (const KeyRange& keys : place_.unbegun()) {
    if (!begin_at(keys.low, keys.high)) return;
    for (auto route = routes.upper_bound(keys.low);
         route != routes.end() && is_below(route->first, keys.high); ++route) {
      if (!begin_at(route->first, keys.high)) return;
    }
  }
}

bool ChangeReader::begin_at(const std::string& key, const std::string& high) {
  if (beginning_.size() >= most_beginnings_at_once(engine_, options_.with_rows)) {
    return false;
  }
  const std::optional<routing::Owner> owner = engine_.routes().find(Position{key});
  const GroupId likely = owner ? owner->group : kTopGroup;
  if (!beginning_.insert(likely).second) return true;
  pb::ChangeRequest request;
  // Without rows, one answer covers all that the group has of the range.
  request.set_bound(options_.with_rows ? high : place_.range().high);
  request.set_with_rows(options_.with_rows);
  const auto done = [this, likely, number = ++requests_](const Result& result,
                                                         const pb::ChangeBatch& batch) {
    beginning_.erase(likely);
    if (result.outcome != Outcome::kDone) return listener_.failed(result);
    take_beginning(number, batch);
    listener_.progressed();
    begin_more();
  };
  engine_.start(
      std::make_unique<ChangeCall>(kTopGroup, key, request, engine_.directory(), alive_, done),
      options_.timeout);
  return true;
}

// Some of its keys may have begun meanwhile, by another answer.
void ChangeReader::take_beginning(uint64_t request, const pb::ChangeBatch& batch) {
  const KeyRanges offered = routing::to_ranges(batch.ranges());
  const KeyRanges keys = intersection_of(offered, place_.unbegun());
  if (keys.empty()) return;
  place_.begin(GroupId{batch.group()}, {.keys = keys,
                                        .cursor = batch.cursor(),
                                        .ended_by = request,
                                        .is_settled = batch.is_settled()});
  if (keys == offered) return listener_.began(keys, batch.last_mark(), batch.rows());
  std::string packed;
  tree::RowWriter writer(packed);
  for (tree::RowReader rows(batch.rows()); const std::optional<tree::Row> row = rows.next();) {
    if (contains_key(keys, row->key)) writer.add(*row);
  }
  listener_.began(keys, batch.last_mark(), packed);
}

void ChangeReader::read_all() {
  std::vector<GroupId> groups = std::exchange(refused_, {});
  for (const auto& [group, legs] : place_.legs()) groups.push_back(group);
  for (const GroupId group : groups) read(group);
}

void ChangeReader::read(GroupId group) {
  if (reading_.contains(group)) return;
  if (is_paused_) {
    put_off_.insert(group);
    return;
  }
  place_.tidy(group);
  const StreamPlace::Next next = place_.next_to_read(group);
  if (next.leg == nullptr) return;
  // The request also renews the subscriptions of the legs that wait for this one.
  const KeyRange keys = place_.span_in(group);
  pb::ChangeRequest request;
  request.set_bound(keys.high);
  *request.mutable_cursor() = next.leg->cursor;
  request.set_group(raw(group));
  if (next.until) request.set_until(*next.until);
  if (holds_changes_) request.set_until(0);
  request.set_with_previous(options_.with_previous);
  request.set_with_retimes(options_.with_retimes);
  reading_.insert(group);
  engine_.start(
      std::make_unique<ChangeCall>(group, keys.low, request, engine_.directory(), alive_,
                                   std::bind_front(&ChangeReader::take_answer, this, ++requests_,
                                                   group, std::ref(*next.leg)),
                                   failures_[group]),
      standing_refusals_.contains(group) ? kLeastTimeoutAfterRefusal : timeout());
}

void ChangeReader::take_answer(uint64_t request, GroupId group, Leg& leg, const Result& result,
                               const pb::ChangeBatch& batch) {
  with_more_.erase(group);
  if (result.outcome != Outcome::kDone && result.outcome != Outcome::kNo) {
    reading_.erase(group);
    refused_.push_back(group);
    failures_[group]++;
    if (timeout() < kLeastTimeoutAfterRefusal)
      standing_refusals_[group] = {result, engine_.timers().now()};
    return listener_.failed(result);
  }
  standing_refusals_.erase(group);
  const bool was_unchecked = std::exchange(leg.is_unchecked, false);
  if (was_unchecked) unchecked_legs_--;
  std::set<GroupId> to_ask;
  if (result.outcome == Outcome::kNo) {
    fall_behind(leg, KeyRanges(leg.keys));
  } else {
    take_changes(group, leg, batch, to_ask);
    if (batch.is_at_end()) leg.ended_by = request;
    if (batch.complete_mark() >= awaited_mark_) leg.completed_by = request;
  }
  if (was_unchecked || (!batch.is_at_end() && !holds_changes_)) to_ask.insert(group);
  reading_.erase(group);
  place_.tidy(group);
  for (const GroupId each : to_ask) {
    if (place_.legs().contains(each)) with_more_.insert(each);
  }
  listener_.progressed();
  for (const GroupId each : to_ask) read(each);
}

void ChangeReader::take_changes(GroupId group, Leg& leg, const pb::ChangeBatch& batch,
                                std::set<GroupId>& targets) {
  for (std::string_view list = batch.changes(); auto change = walk::take_change(list);) {
    if (!change->is_of_range()) {
      if (contains_key(leg.keys, change->row.key)) changes_.push_back(*change);
      continue;
    }
    const KeyRanges keys = intersection_of(leg.keys, {change->range()});
    if (keys.empty()) continue;
    if (change->kind == Kind::kEraseRange) {
      for (const KeyRange& part : keys) {
        change->row.key = part.low;
        change->high = part.high;
        changes_.push_back(*change);
      }
    }
    give_changes();
    if (change->kind == Kind::kGap) fall_behind(leg, keys);
    if (change->kind != Kind::kMovedAway) continue;
    RT_REACHED("stream: a reader followed keys that had moved");
    pb::StreamCursor adoption;
    adoption.set_source(raw(group));
    adoption.set_move(change->move);
    place_.hand_over(leg, keys, change->target, adoption);
    targets.insert(change->target);
  }
  give_changes();
  leg.cursor = batch.cursor();
  leg.is_settled = batch.is_settled();
}

void ChangeReader::give_changes() {
  if (!changes_.empty()) listener_.changed(changes_);
  changes_.clear();
}

void ChangeReader::fall_behind(Leg& leg, const KeyRanges& keys) {
  RT_REACHED("stream: a reader fell behind");
  place_.forget(leg, keys);
  listener_.fell_behind(keys);
}

}  // namespace roamtree::client
