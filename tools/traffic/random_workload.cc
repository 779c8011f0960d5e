#include "traffic/random_workload.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <numbers>

#include "traffic/hot_set.h"
#include "traffic/stage.h"

namespace roamtree::traffic {
namespace {

using enum Shape::Pattern;
using enum Shape::Profile;

// How many keys stand for the ends of a lane that is held still: as many as `append` reads.
constexpr uint64_t kStillLaneKeys = 1'000;
// The most keys that kHold has inserted and not yet deleted, over all clients.
constexpr uint32_t kMaxHolds = 1'000;

// Few, so that auditors often meet.
constexpr uint64_t kAuditedPlaces = 2;
// Of the operations that an auditor would give up, the share that it does.
constexpr uint32_t kAuditPercent = 25;
// Longer scans would only swell the history.
constexpr uint32_t kMaxAuditedRows = 64;

bool percent(uint32_t chance, Random& random) { return random.below(100) < chance; }

Shape hold_still(Shape shape) {
  shape.heat.motion = Shape::Motion::kStays;
  shape.rate.profile = kFlat;
  if (shape.writes.pattern >= kScatteredFill) {
    shape.writes.pattern = shape.writes.pattern == kRewrite ? kOverwrite : kHold;
  }
  return shape;
}

class RandomWorkload final : public Workload {
 public:
  RandomWorkload(const Shape& shape, const WorkloadSettings& settings, uint32_t client)
      : shape_(settings.held_still ? hold_still(shape) : shape),
        writes_(shape_.writes),
        has_still_lanes_(settings.held_still && shape.writes.has_lanes()),
        settings_(settings),
        client_(client),
        seating_(settings.keys),
        read_heat_(shape_.heat, settings.keys, settings.seed),
        write_heat_(shape_.heat, settings.keys, settings.seed + writes_.apart) {}

  Operation next(Moment moment, Random& random) override {
    if (first_us_ == 0) first_us_ = moment.unix_us;
    latest_us_ = std::max(latest_us_ + 1, moment.unix_us);
    const bool writes = percent(writes_.percent, random);
    if (moment.may_audit && percent(kAuditPercent, random)) return audit(writes, moment, random);
    if (!writes) return read(moment, random);
    if (writes_.pattern == kToggle) return toggle(moment, random);
    return percent(writes_.losing_percent, random) ? lose(moment, random) : win(moment, random);
  }

  void ended(const Operation& operation, Outcome outcome) override {
    if (operation.key.item == 0 || seating_.role_of(operation.key) != Role::kOpen) return;
    const bool failed = outcome != Outcome::kDone && outcome != Outcome::kNo;
    if (operation.verb == Verb::kInsert && operation.own_key) {
      if (outcome == Outcome::kDone) items_.push_back(operation.key);
      if (outcome == Outcome::kUnknown && deletes_items()) doubtful_.push_back(operation.key);
    }
    if (operation.verb == Verb::kDelete && failed) doubtful_.push_back(operation.key);
    // A fill needs only its newest.
    if (!deletes_items() && items_.size() > 1) items_.pop_front();
  }

  Duration last_opening(Duration elapsed) const override {
    const auto last = [&](Duration period) { return elapsed / period * period; };
    return std::max(
        shape_.heat.motion == Shape::Motion::kJumps ? last(shape_.heat.jump_period) : 0s,
        shape_.rate.profile == kSteps ? last(shape_.rate.period) : 0s);
  }

  double rate_share(Duration elapsed) const override {
    const Shape::Rate& rate = shape_.rate;
    if (rate.profile == kFlat) return 1;
    const double low = rate.low_percent / 100.0;
    const uint64_t periods = elapsed / rate.period;
    const Duration within = elapsed % rate.period;
    if (rate.profile == kSteps) return periods % 2 == 1 ? 1 : low;
    if (rate.profile == kSwings) {
      const double angle = 2 * std::numbers::pi * to_seconds(within) / to_seconds(rate.period);
      return std::lerp(low, 1, (1 - std::cos(angle)) / 2);
    }
    // A burst comes at any time in its period but the very start, where the warm-up stands.
    const Duration start =
        (1 + mix(settings_.seed, periods) % ((rate.period - rate.burst) / 1ms)) * 1ms;
    return within >= start && within < start + rate.burst ? 1 : low;
  }

  double client_weight() const override {
    if (!shape_.rate.uneven_clients || settings_.clients == 1) return 1;
    return std::lerp(1.8, 0.2, client_ / (settings_.clients - 1.0));
  }

 private:
  bool sweeps() const { return writes_.has_lanes() && writes_.pattern >= kDrain; }
  bool has_item_lanes() const { return writes_.has_lanes() && !sweeps(); }
  bool deletes_items() const {
    return writes_.pattern != kFill && writes_.pattern != kScatteredFill;
  }

  // ---- Keys

  // The loaded key that lies so many keys from the nth, going the lanes' way and wrapping round.
  uint64_t advance(uint64_t n, uint64_t distance) const {
    distance %= settings_.keys;
    return (n + (writes_.descending ? settings_.keys - distance : distance)) % settings_.keys;
  }
  uint64_t lane_length() const { return std::max<uint64_t>(settings_.keys / writes_.lanes, 1); }
  // The loaded key at which a lane begins. Lanes are evenly spread.
  uint64_t lane_start(uint64_t lane) const {
    const uint64_t edge = writes_.descending ? 0 : settings_.keys - 1;
    const uint64_t first = writes_.at_edge ? edge : mix(settings_.seed) % settings_.keys;
    return advance(first, lane * lane_length());
  }
  // A lane of items lies after the second seat of its loaded key's pair.
  Key in_lane(uint64_t lane, uint64_t item) const {
    Key key = Seating::key_of(2 * lane_start(lane) + 1);
    key.item = item;
    return key;
  }
  Key in_lane(uint64_t lane, uint64_t unix_us, uint32_t writer) const {
    return in_lane(lane, Seating::item(writes_.descending ? ~unix_us : unix_us, writer));
  }
  uint64_t beside_still_lane(Random& random) const {
    const uint64_t back = 1 + random.below(std::min(kStillLaneKeys, settings_.keys - 1));
    return advance(lane_start(random.below(writes_.lanes)), settings_.keys - back);
  }
  // The loaded key that a write in place goes to.
  uint64_t write_target(Moment moment, Random& random) const {
    return has_still_lanes_ ? beside_still_lane(random) : write_heat_.draw(moment.elapsed, random);
  }
  // The first loaded key from the nth on that anybody may write.
  Key open_key(uint64_t n) const {
    for (;; n = (n + 1) % settings_.keys) {
      const Key key = Seating::key_of(Seating::held_seat(n));
      if (seating_.role_of(key) == Role::kOpen) return key;
    }
  }
  // Only the auditors may read an audit key by itself, or begin a scan at one.
  Key readable_key(uint64_t n, bool miss) const {
    const uint64_t seat = Seating::held_seat(n) ^ miss;
    const bool is_audit = seating_.role_of(Seating::key_of(seat)) == Role::kAudit;
    return Seating::key_of(seat ^ is_audit);
  }
  // A drain or a rewrite takes the lanes in turn, and of each lane's keys every so many, so that
  // the clients between them write each key once in each pass.
  uint64_t sweep_distance() const { return swept_ / writes_.lanes * settings_.clients + client_; }
  uint64_t sweep_front(uint64_t lane) const {
    return advance(lane_start(lane), sweep_distance() % lane_length());
  }

  // ---- Reads

  Operation draw_read(Random& random) const {
    const Shape::Reads& reads = shape_.reads;
    if (!percent(reads.scan_percent, random)) return {Verb::kLookup};
    const uint32_t rows = reads.rows.pick(random.next());
    return {.verb = Verb::kScan, .limit = rows, .reverse = percent(reads.reverse_percent, random)};
  }

  Operation read(Moment moment, Random& random) const {
    Operation operation = draw_read(random);
    const bool follows = percent(shape_.reads.lane_percent, random);
    if (follows && writes_.has_lanes()) return read_lane(operation, random);
    const uint64_t n = follows && has_still_lanes_ ? beside_still_lane(random)
                                                   : read_heat_.draw(moment.elapsed, random);
    const bool miss = percent(shape_.reads.miss_percent, random);
    // A single hot key is the very one that is written.
    const bool is_single = shape_.heat.size_exponent_percent == 0 && !miss;
    operation.key = is_single ? open_key(n) : readable_key(n, miss);
    if (operation.verb == Verb::kScan && percent(shape_.reads.bounded_percent, random)) {
      const uint64_t seat = seating_.seat_of(operation.key);
      const uint64_t end =
          operation.reverse ? seat - 2 * operation.limit : seat + 2 * operation.limit;
      if (end < seating_.seats()) operation.bound = Seating::key_of(end);
    }
    return operation;
  }

  // A reader of the head scans from where the lane began, over all that has been deleted since. A
  // reader of the tail scans back from the newest keys.
  Operation read_lane(Operation operation, Random& random) const {
    const uint64_t lane = random.below(writes_.lanes);
    const bool at_head = percent(50, random);
    operation.reverse = operation.verb == Verb::kScan && at_head == writes_.descending;
    if (sweeps()) {
      operation.key = readable_key(at_head ? lane_start(lane) : sweep_front(lane), false);
    } else if (operation.verb == Verb::kLookup && !items_.empty()) {
      operation.key = at_head ? items_.front() : items_.back();
    } else {
      operation.key = in_lane(lane, at_head ? first_us_ : latest_us_, Seating::kNobody);
    }
    return operation;
  }

  // The audit key of a lane of items lies just beyond its tail, so that it shares the tail's leaf
  // and leaves nothing behind the head.
  Operation audit(bool writes, Moment moment, Random& random) const {
    constexpr Verb kWrites[] = {Verb::kInsert, Verb::kDelete, Verb::kPut};
    Operation operation = writes ? Operation{kWrites[random.below(3)]} : draw_read(random);
    operation.limit = std::min(operation.limit, kMaxAuditedRows);
    const uint64_t place = random.below(kAuditedPlaces);
    if (has_item_lanes() && percent(50, random)) {
      operation.key = in_lane(place % writes_.lanes, writes_.descending ? Seating::kLowAuditItem
                                                                        : Seating::kHighAuditItem);
    } else {
      const HotSet& heat = place == 0 ? read_heat_ : write_heat_;
      const uint64_t row = 2 * heat.key_at(place, moment.elapsed) / kSeatsPerRow;
      operation.key = Seating::key_of(Seating::audit_seat(row % seating_.whole_rows()));
    }
    operation.audit_key = operation.key;
    return operation;
  }

  // ---- Writes

  // If a share q are inserts, a key that is often written is present for that share of the time,
  // and q^2 + (1 - q)^2 of the writes lose.
  Operation toggle(Moment moment, Random& random) const {
    const double inserts = (1 + std::sqrt(writes_.losing_percent / 50.0 - 1)) / 2;
    const Verb verb = random.chance(inserts) ? Verb::kInsert : Verb::kDelete;
    return {verb, open_key(write_target(moment, random))};
  }

  // A write that is sure to lose, beside those that win.
  Operation lose(Moment moment, Random& random) const {
    if (has_item_lanes()) {
      if (writes_.pattern == kFill && !items_.empty()) return {Verb::kInsert, items_.back()};
      // As a consumer does who finds that another took the key first.
      Key key = items_.empty() ? in_lane(0, latest_us_, Seating::kNobody) : next_to_delete();
      key.item = Seating::with_writer(key.item, Seating::kNobody);
      return {Verb::kDelete, key};
    }
    const uint64_t n =
        sweeps() ? sweep_front(random.below(writes_.lanes)) : write_target(moment, random);
    const uint64_t held = Seating::always_held_beside(2 * n);
    if (writes_.pattern == kDrain) return {Verb::kDelete, Seating::key_of(held ^ 1)};
    return {Verb::kInsert, Seating::key_of(held)};
  }

  Operation win(Moment moment, Random& random) {
    if (writes_.pattern == kOverwrite) return {Verb::kPut, open_key(write_target(moment, random))};
    if (sweeps()) return sweep();
    if (!doubtful_.empty()) {
      const Key key = doubtful_.front();
      doubtful_.pop_front();
      return {Verb::kDelete, key};
    }
    return is_time_to_delete(moment) ? delete_item() : insert_item(moment, random);
  }

  bool is_time_to_delete(Moment moment) const {
    if (items_.empty() || !deletes_items()) return false;
    if (writes_.pattern == kFillAndEmpty) return moment.elapsed / writes_.period % 2 == 1;
    const uint32_t most =
        writes_.pattern == kHold ? std::min(writes_.backlog, kMaxHolds) : writes_.backlog;
    // A share that follows the client's rate keeps the clients' heads together.
    return items_.size() >= client_weight() * most / settings_.clients;
  }

  bool deletes_newest() const { return writes_.pattern == kFillAndEmpty && writes_.newest_first; }
  Key next_to_delete() const { return deletes_newest() ? items_.back() : items_.front(); }

  Operation delete_item() {
    const Key key = next_to_delete();
    deletes_newest() ? items_.pop_back() : items_.pop_front();
    return {.verb = Verb::kDelete, .key = key, .own_key = true};
  }

  Operation insert_item(Moment moment, Random& random) const {
    Operation insert{.verb = Verb::kInsert, .own_key = true};
    if (has_item_lanes()) {
      insert.key = in_lane(random.below(writes_.lanes), latest_us_, client_ + 1);
      return insert;
    }
    // Multiplying by an odd number scatters the times, and keeps them distinct.
    insert.key = open_key(write_target(moment, random));
    insert.key.item = Seating::item(latest_us_ * 0x9e3779b97f4a7c15, client_ + 1);
    return insert;
  }

  // It passes over the keys that may not be written, unless it meets nothing else.
  Operation sweep() {
    constexpr int kMaxSkips = 8;
    for (int skips = 0;; ++skips) {
      const bool refills = sweep_distance() / lane_length() % 2 == 1;
      const uint64_t n = sweep_front(swept_ % writes_.lanes);
      ++swept_;
      const Key key = open_key(n);
      if (key != Seating::key_of(Seating::held_seat(n)) && skips < kMaxSkips) continue;
      return {writes_.pattern == kRewrite ? Verb::kPut
              : refills                   ? Verb::kInsert
                                          : Verb::kDelete,
              key};
    }
  }

  const Shape shape_;
  const Shape::Writes& writes_;
  const bool has_still_lanes_;
  const WorkloadSettings settings_;
  const uint32_t client_;
  const Seating seating_;
  const HotSet read_heat_;
  const HotSet write_heat_;

  // The times of this client's first and latest operations. No two have the same.
  uint64_t first_us_ = 0;
  uint64_t latest_us_ = 0;
  // The items that it has inserted and not deleted, oldest first.
  std::deque<Key> items_;
  // Those that may be present after a write failed. They are deleted first.
  std::deque<Key> doubtful_;
  // How many writes of a drain or a rewrite it has made.
  uint64_t swept_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_random_workload(const Shape& shape, const WorkloadSettings& settings,
                                               uint32_t client) {
  return std::make_unique<RandomWorkload>(shape, settings, client);
}

}  // namespace roamtree::traffic
