#include "simbench/traffic_client.h"

#include <algorithm>
#include <iterator>

namespace roamtree::sim {
namespace {

constexpr Duration kBatch = 1ms;
// A client that has fallen behind must still read its answers.
constexpr size_t kMaxSendsPerTurn = 1'000;

}  // namespace

void TrafficClient::begin(const traffic::CallerSettings& settings, const traffic::Stage& stage) {
  caller_.emplace(settings, index_, live_);
  caller_->begin(stage);
  host_.set_program([this] { return send_due(); });
}

traffic::Tally TrafficClient::finish() {
  std::ranges::move(caller_->take_recorded(), std::back_inserter(history_.calls));
  return caller_->finish();
}

std::map<std::string, double> TrafficClient::counters() const {
  const ClientCounters counters = engine_.counters();
  return {{"ships", counters.ships},
          {"fetches", counters.fetches},
          {"version_checks", counters.version_checks},
          {"mirrored_reads", counters.mirrored_reads},
          {"retries", counters.retries}};
}

std::pair<size_t, Instant> TrafficClient::send_due() {
  const Instant turn = now();
  size_t sent = 0;
  for (; sent < kMaxSendsPerTurn && caller_->next_due() <= turn; sent++) {
    if (std::optional<traffic::Caller::Call> call = caller_->take(turn)) send(std::move(*call));
  }
  return {sent, caller_->next_due() <= turn ? turn : std::max(caller_->next_due(), turn + kBatch)};
}

void TrafficClient::send(traffic::Caller::Call call) {
  const auto done = [this, slot = call.slot](const Result& result) {
    caller_->answered(slot, result, now());
  };
  traffic::Request& request = call.request;
  std::string& key = request.key;
  const WriteOptions write = request.write_options();
  switch (request.verb) {
    case traffic::Verb::kLookup:
      return engine_.get(std::move(key), {.timeout = request.timeout}, done);
    case traffic::Verb::kScan:
      return engine_.scan({.from = std::move(key),
                           .to = std::move(request.to),
                           .limit = request.limit,
                           .reverse = request.reverse,
                           .timeout = request.timeout},
                          done);
    case traffic::Verb::kInsert:
      return engine_.insert(std::move(key), std::move(request.value), write, done);
    case traffic::Verb::kDelete:
      return engine_.erase(std::move(key), write, done);
    case traffic::Verb::kPut:
      return engine_.put(std::move(key), std::move(request.value), write, done);
    case traffic::Verb::kCount:
    case traffic::Verb::kClaim:
    case traffic::Verb::kAtomic:
    case traffic::Verb::kAdd:
      RT_CHECK(false);
  }
}

}  // namespace roamtree::sim
