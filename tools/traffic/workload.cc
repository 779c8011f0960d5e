#include "traffic/workload.h"

#include <array>
#include <deque>
#include <numeric>

#include "base/check.h"
#include "traffic/purchases.h"
#include "traffic/random_workload.h"
#include "traffic/zipf.h"

namespace roamtree::traffic {
namespace {

constexpr double kZipfExponent = 0.99;
constexpr uint32_t kMaxScanRows = 39;
constexpr uint64_t kPaperKeys = 10'000;

// The proportions of lookups, scans, inserts, deletes and puts.
using Mix = std::array<uint32_t, 5>;
constexpr Mix kOnsaleMix = {400, 400, 100, 100, 0};
constexpr Mix kAppendMix = {250, 250, 500, 0, 0};
constexpr Mix kHotkeyMix = {990, 0, 0, 0, 10};
constexpr Mix kPaper80Mix = {800, 0, 100, 100, 0};
constexpr Mix kPaper50Mix = {500, 0, 250, 250, 0};
constexpr Mix kBrowseMix = {999, 999, 1, 1, 0};

template <size_t N>
size_t draw_weighted(const std::array<uint32_t, N>& weights, Random& random) {
  uint64_t point = random.below(std::accumulate(weights.begin(), weights.end(), 0u));
  size_t index = 0;
  while (point >= weights[index]) point -= weights[index++];
  return index;
}

Operation draw_request(const Mix& mix, Random& random) {
  Operation operation{.verb = Verb(draw_weighted(mix, random))};
  if (operation.verb == Verb::kScan) operation.limit = 1 + random.below(kMaxScanRows);
  return operation;
}

// A workload over the loaded events.
class Seated : public Workload {
 public:
  explicit Seated(const WorkloadSettings& settings)
      : seating_(settings.keys), seed_(settings.seed) {}

  // Draws again until the seat is one that this operation may touch.
  Operation next(Moment moment, Random& random) final {
    Operation operation = draw_request(mix_at(moment.elapsed), random);
    while (true) {
      const Draw draw = draw_seat(moment.elapsed, random);
      operation.key = Seating::key_of(draw.seat);
      const Role role = seating_.role_of(operation.key);
      const bool toggles = operation.verb == Verb::kInsert || operation.verb == Verb::kDelete;
      if (toggles ? role != Role::kOpen : role == Role::kAudit) continue;
      if (draw.audit_row) {
        operation.audit_key = Seating::key_of(Seating::audit_seat(*draw.audit_row));
      }
      return operation;
    }
  }

 protected:
  struct Draw {
    uint64_t seat;
    std::optional<uint64_t> audit_row;
  };

  virtual const Mix& mix_at(Duration elapsed) const = 0;
  virtual Draw draw_seat(Duration elapsed, Random& random) = 0;

  uint64_t events() const { return std::max<uint64_t>(seating_.whole_events(), 1); }
  uint64_t some_event() const { return mix(seed_) % events(); }

  const Seating seating_;
  const uint64_t seed_;
};

class Onsale : public Seated {
 public:
  explicit Onsale(const WorkloadSettings& settings)
      : Seated(settings),
        period_(settings.opening_period),
        rows_(kRowsPerEvent, kZipfExponent, seed_) {
    // Walking by a stride coprime to their number, no event comes up twice before all have.
    stride_ = 1 + mix(seed_, 1) % events();
    while (std::gcd(stride_, events()) != 1) ++stride_;
  }

  Duration last_opening(Duration elapsed) const override { return elapsed / period_ * period_; }

 protected:
  // Of the hot events, newest first, and then of all the rest.
  using Shares = std::array<uint32_t, 5>;
  static constexpr Shares kShares = {45, 20, 15, 10, 10};

  virtual const Shares& shares_at(Duration /*elapsed*/) const { return kShares; }

  const Duration period_;

 private:
  static constexpr size_t kHotEvents = 4;
  // Few, so that auditors often meet.
  static constexpr size_t kAuditedRanks = 2;

  const Mix& mix_at(Duration) const override { return kOnsaleMix; }

  Draw draw_seat(Duration elapsed, Random& random) override {
    const size_t place = draw_weighted(shares_at(elapsed), random);
    if (place == kHotEvents) return {random.below(seating_.seats())};
    const uint64_t turn = elapsed / period_ + kHotEvents - place;
    const uint64_t event = (some_event() + turn * stride_) % events();
    const size_t rank = rows_.draw_rank(random);
    const uint64_t in_event = (rows_.place_of(rank) ^ mix(seed_, event)) % kRowsPerEvent;
    const uint64_t row = (event * kRowsPerEvent + in_event) % seating_.whole_rows();
    return {row * kSeatsPerRow + random.below(kSeatsPerRow),
            rank < kAuditedRanks ? std::optional(row) : std::nullopt};
  }

  const Zipf rows_;
  uint64_t stride_;
};

// `onsale`, where each opening brings a peak in the rate as well.
class Drop final : public Onsale {
 public:
  using Onsale::Onsale;

  double rate_share(Duration elapsed) const override { return is_peak(elapsed) ? 1 : kCalmShare; }

 private:
  static constexpr double kCalmShare = 0.2;
  // The new event has 80%, and the others share the rest as they always do.
  static constexpr Shares kPeakShares = {220, 20, 15, 10, 10};

  // A peak lasts for a third of the period, which is 10 s unless that is shortened.
  bool is_peak(Duration elapsed) const {
    return elapsed >= period_ && elapsed % period_ < period_ / 3;
  }
  const Shares& shares_at(Duration elapsed) const override {
    return is_peak(elapsed) ? kPeakShares : kShares;
  }
};

// `browse`, and `shift`, whose every other phase has another mix.
class Browse final : public Seated {
 public:
  Browse(const WorkloadSettings& settings, const Mix& other_mix)
      : Seated(settings),
        other_mix_(other_mix),
        seats_(open_seats()),
        ranks_(seats_.size(), kZipfExponent, seed_) {}

 private:
  static constexpr uint64_t kKeys = 2'000;
  static constexpr Duration kPhase = 10s;
  static constexpr size_t kAuditedRanks = 4;

  const Mix& mix_at(Duration elapsed) const override {
    return elapsed / kPhase % 2 == 0 ? kBrowseMix : other_mix_;
  }

  // The event's first loaded keys that anybody may write.
  std::vector<uint64_t> open_seats() const {
    std::vector<uint64_t> seats;
    const uint64_t end = seating_.whole_rows() * kSeatsPerRow / 2;
    for (uint64_t n = some_event() * kSeatsPerEvent / 2; n < end && seats.size() < kKeys; ++n) {
      const uint64_t seat = Seating::held_seat(n);
      if (seating_.role_of(Seating::key_of(seat)) == Role::kOpen) seats.push_back(seat);
    }
    return seats;
  }

  Draw draw_seat(Duration, Random& random) override {
    const size_t rank = ranks_.draw_rank(random);
    const uint64_t seat = seats_[ranks_.place_of(rank)];
    return {seat, rank < kAuditedRanks ? std::optional(seat / kSeatsPerRow) : std::nullopt};
  }

  const Mix other_mix_;
  const std::vector<uint64_t> seats_;
  const Zipf ranks_;
};

class Hotkey final : public Seated {
 public:
  using Seated::Seated;

 private:
  const Mix& mix_at(Duration) const override { return kHotkeyMix; }

  Draw draw_seat(Duration, Random&) override {
    const uint64_t seat = Seating::put_only_seat(some_event());
    return {seat, seat / kSeatsPerRow};
  }
};

// Over the first `keys` pairs of seats.
class Uniform final : public Seated {
 public:
  Uniform(const WorkloadSettings& settings, const Mix& mix, uint64_t keys)
      : Seated(settings), mix_(mix), seats_(std::min(2 * keys, seating_.seats())) {}

 private:
  // No row is hot, so one seat in kAuditOneIn stands for one of a few rows chosen by the seed.
  static constexpr uint64_t kAuditedRows = 8;
  static constexpr uint64_t kAuditOneIn = 8;

  const Mix& mix_at(Duration) const override { return mix_; }

  Draw draw_seat(Duration, Random& random) override {
    const uint64_t seat = random.below(seats_);
    const uint64_t choice = random.below(kAuditedRows * kAuditOneIn);
    if (choice >= kAuditedRows) return {seat};
    return {seat, mix(seed_, choice) % (seats_ / kSeatsPerRow)};
  }

  const Mix mix_;
  const uint64_t seats_;
};

// Each client reads its own share of the newest keys, because those it can be sure to find.
class Append final : public Workload {
 public:
  Append(const WorkloadSettings& settings, uint32_t client)
      : client_(client),
        share_(std::max<size_t>(kNewestKeys / settings.clients, 1)),
        last_loaded_(Seating::key_of(Seating::held_seat(settings.keys - 1))) {}

  Operation next(Moment moment, Random& random) override {
    Operation operation = draw_request(kAppendMix, random);
    operation.audit_key = Seating::appended_audit_key(moment.unix_us / kAuditUs * kAuditUs);
    operation.own_key = operation.verb == Verb::kInsert || !newest_.empty();
    if (operation.verb == Verb::kInsert) {
      operation.key = {moment.unix_us, uint64_t{client_} << 32 | sequence_++};
    } else {
      operation.key = newest_.empty() ? last_loaded_ : random.pick(newest_);
    }
    return operation;
  }

  void ended(const Operation& operation, Outcome outcome) override {
    if (!operation.own_key || operation.verb != Verb::kInsert || outcome != Outcome::kDone) return;
    newest_.push_back(operation.key);
    if (newest_.size() > share_) newest_.pop_front();
  }

 private:
  static constexpr size_t kNewestKeys = 1'000;
  // The auditors race for a new key this often: long enough for them to meet on it.
  static constexpr uint64_t kAuditUs = 20'000;

  const uint32_t client_;
  const size_t share_;
  const Key last_loaded_;
  uint32_t sequence_ = 0;
  std::deque<Key> newest_;
};

}  // namespace

const std::vector<std::string>& workload_names() {
  static const std::vector<std::string> names = {"onsale",  "append",  "browse", "hotkey",
                                                 "shift",   "uniform", "drop",   "random",
                                                 "paper80", "paper50"};
  return names;
}

// The usual number, unless they would take more room than that many `wide` records do.
uint64_t default_keys(const WorkloadSettings& settings) {
  if (settings.name.starts_with("paper")) return kPaperKeys;
  const auto bytes = [](const Records& records) {
    return records.key_bytes() + records.value_bytes();
  };
  const uint64_t usual = WorkloadSettings().keys;
  return std::min(usual, usual * bytes(Records(Format::kWide)) / bytes(records_of(settings)));
}

OpeningRule rule_of(std::string_view workload) {
  return workload == "drop" || workload == "random" ? kQuarterSecondRule : kFirstSecondRule;
}

Records records_of(const WorkloadSettings& settings) {
  if (settings.name == "random") return {draw_shape(settings.shape), 2 * settings.keys};
  return Records(settings.wide ? Format::kWide : Format::kSmall);
}

Row loaded_row(const Records& records, uint64_t n) {
  const Key key = Seating::key_of(Seating::held_seat(n));
  const bool is_audited = Seating(n + 1).role_of(key) == Role::kAudit;
  return {records.encode(key), records.make_value(key, kLoader, n, is_audited)};
}

std::unique_ptr<Workload> make_workload(const WorkloadSettings& settings, uint32_t client,
                                        uint64_t first_nonce) {
  RT_CHECK(settings.keys >= kMinKeys);
  const std::string& name = settings.name;
  if (settings.is_of_purchases()) return std::make_unique<Purchases>(settings, first_nonce);
  if (name == "onsale") return std::make_unique<Onsale>(settings);
  if (name == "drop") return std::make_unique<Drop>(settings);
  if (name == "random") return make_random_workload(draw_shape(settings.shape), settings, client);
  if (name == "append") return std::make_unique<Append>(settings, client);
  if (name == "browse") return std::make_unique<Browse>(settings, kBrowseMix);
  if (name == "hotkey") return std::make_unique<Hotkey>(settings);
  if (name == "shift") return std::make_unique<Browse>(settings, kOnsaleMix);
  if (name == "uniform") return std::make_unique<Uniform>(settings, kOnsaleMix, settings.keys);
  if (name == "paper80") return std::make_unique<Uniform>(settings, kPaper80Mix, kPaperKeys);
  RT_CHECK(name == "paper50");
  return std::make_unique<Uniform>(settings, kPaper50Mix, kPaperKeys);
}

}  // namespace roamtree::traffic
