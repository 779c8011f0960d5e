#include "traffic/recorder.h"

#include "base/keys.h"

namespace roamtree::traffic {
namespace {

check::Kind kind_of(Verb verb) {
  using enum check::Kind;
  constexpr check::Kind kKinds[] = {kGet, kScan, kInsert, kDelete, kPut};
  return kKinds[static_cast<size_t>(verb)];
}

}  // namespace

Recorder::Recorder(const WorkloadSettings& settings, double sample, uint32_t client)
    : records_(records_of(settings)),
      seating_(settings.keys),
      seed_(settings.seed),
      sample_(sample),
      client_(client) {}

void Recorder::record(const Operation& operation, uint32_t writer, uint64_t nonce, Instant sent,
                      Instant answered, const Result& result) {
  const bool is_scan = operation.verb == Verb::kScan;
  if (!is_watched(operation.key) && !(is_scan && meets_sample(operation, result))) return;
  check::Call call{.client = client_,
                   .kind = kind_of(operation.verb),
                   .start = sent,
                   .end = answered,
                   .key = records_.encode(operation.key),
                   .value = records_.make_value(operation.key, writer, nonce, operation.recorded),
                   .result = result};
  if (operation.is_hold) call.ttl = kHoldLength;
  if (is_scan) narrow_scan(operation, call);
  calls_.push_back(std::move(call));
}

// Looks at the seats passed over too: a sampled key that is missing matters most.
bool Recorder::meets_sample(const Operation& scan, const Result& result) const {
  if (sample_ == 0 || result.rows.empty()) return false;
  const Key last = records_.decode(result.rows.back().key).value_or(scan.key);
  const auto [low, high] = std::minmax(scan.key, last);
  for (uint64_t seat = seating_.seat_of(low); seat <= seating_.seat_of(high); ++seat) {
    if (is_sampled(Seating::key_of(seat))) return true;
  }
  return false;
}

// Leaves only the watched rows. The limit would then mislead, so a bound says how far the scan got.
void Recorder::narrow_scan(const Operation& scan, check::Call& call) const {
  const Rows& rows = call.result.rows;
  const bool is_full = rows.size() >= scan.limit;
  const std::string bound = scan.bound ? records_.encode(*scan.bound) : "";
  if (scan.reverse) {
    call.scan = {.from = is_full ? std::string(rows.back().key) : bound,
                 .to = successor_of(call.key),
                 .reverse = true};
  } else {
    call.scan = {.from = call.key, .to = is_full ? successor_of(rows.back().key) : bound};
  }
  Rows watched;
  for (const RowView row : rows) {
    const std::optional<Key> key = records_.decode(row.key);
    if (key && is_watched(*key)) watched.push_back(row);
  }
  call.result.rows = std::move(watched);
}

}  // namespace roamtree::traffic
