#include "check/requests.h"

#include <algorithm>
#include <map>

#include "check/call_rules.h"

namespace roamtree::check {
namespace {

// Servers keep time in whole milliseconds.
constexpr Duration kClockTick = 1ms;

// The key that the call's request ID belongs to.
std::string key_of_request_id(const Call& call) {
  if (has_range(call)) return call.scan.from;
  if (!call.spans.empty()) return call.spans.front().prefix + call.spans.front().first;
  return call.steps.empty() ? call.key : call.steps.front().key;
}

bool same_request(const Call& a, const Call& b) {
  const auto arguments = [](const Call& call) {
    return std::tie(call.kind, call.value, call.if_value, call.if_present, call.return_previous,
                    call.ttl, call.scan.to, call.scan.limit, call.increment, call.steps, call.spans,
                    call.run_length, call.leave_no_single, call.apart);
  };
  return arguments(a) == arguments(b);
}

bool same_result(const Call& a, const Call& b) {
  const Rows& rows = a.result.rows;
  if (rows.size() != b.result.rows.size()) return false;
  for (size_t i = 0; i < rows.size(); ++i) {
    const RowView other = b.result.rows[i];
    if (rows[i].key != other.key || rows[i].value != other.value) return false;
  }
  return a.result.outcome == b.result.outcome && a.result.value == b.result.value &&
         a.findings == b.findings;
}

class Merger {
 public:
  Merger(const History& history, std::vector<Violation>& violations)
      : history_(history), violations_(violations) {}

  std::vector<Request> merge(std::span<const uint32_t> calls) && {
    std::map<std::pair<std::string, std::string_view>, std::vector<uint32_t>> by_key_and_id;
    for (const uint32_t index : calls) {
      const Call& call = at(index);
      if (is_read(call) || !may_have_run(call)) continue;
      if (call.result.ended_rows > 0) {
        // A load that skipped some of its rows does not say which.
        if (call.result.ended_rows < call.rows.size())
          requests_.push_back({call.start, kNever, index, index});
      } else if (call.request_id.empty() || call.kind == Kind::kLoad) {
        requests_.push_back(alone(index));
      } else {
        by_key_and_id[{key_of_request_id(call), call.request_id}].push_back(index);
      }
    }
    for (auto& [id, attempts] : by_key_and_id) add_attempts(attempts);
    return std::move(requests_);
  }

 private:
  const Call& at(uint32_t index) const { return history_.calls[index]; }

  Request alone(uint32_t index) const {
    const Call& call = at(index);
    return {call.start, is_answered(call) ? call.end : kNever, index, index};
  }

  void add_attempts(std::vector<uint32_t>& attempts) {
    std::ranges::stable_sort(attempts, {}, [&](uint32_t index) { return at(index).start; });
    const uint32_t told =
        std::ranges::min(attempts, {}, [&](uint32_t index) { return alone(index).end; });
    if (!is_answered(at(told))) return add_unanswered_attempts(attempts);

    Request request = alone(told);
    for (const uint32_t index : attempts) {
      const Call& call = at(index);
      if (is_answered(call)) require_agreement(told, index);
      if (index == told || !same_request(call, at(told))) continue;
      request.retried = true;
      if (call.start < request.start) {
        request.start = call.start;
        request.first_call = index;
      }
    }
    requests_.push_back(request);
  }

  // If the ID was used for different requests, nobody knows which of them came first.
  void add_unanswered_attempts(std::vector<uint32_t>& attempts) {
    const size_t before = requests_.size();
    while (!attempts.empty()) {
      const uint32_t first = attempts.front();
      requests_.push_back(alone(first));
      const auto repeats = [&](uint32_t index) { return same_request(at(index), at(first)); };
      std::copy_if(attempts.begin() + 1, attempts.end(),
                   std::back_inserter(requests_.back().repeats), repeats);
      requests_.back().retried = std::erase_if(attempts, repeats) > 1;
    }
    if (requests_.size() == before + 1) return;
    ++rivalries_;
    for (Request& request : std::span(requests_).subspan(before)) request.rivalry = rivalries_;
  }

  void require_agreement(uint32_t first, uint32_t second) {
    if (!same_request(at(first), at(second))) {
      violations_.push_back({Rule::kAtMostOnce,
                             "one request ID was accepted for two different requests",
                             {first, second}});
    } else if (!same_result(at(first), at(second))) {
      violations_.push_back(
          {Rule::kAtMostOnce, "a retry did not get the first attempt's result", {first, second}});
    }
  }

  const History& history_;
  std::vector<Violation>& violations_;
  std::vector<Request> requests_;
  uint32_t rivalries_ = 0;
};

}  // namespace

std::vector<Request> requests_in(const History& history, std::span<const uint32_t> calls,
                                 std::vector<Violation>& violations) {
  return Merger(history, violations).merge(calls);
}

Instant earliest_expiry(const History& history, Instant start,
                        std::optional<std::chrono::milliseconds> ttl) {
  if (!ttl) return kNever;
  return std::max(start, std::min(start + *ttl - kClockTick, history.clocks_wrong_from));
}

}  // namespace roamtree::check
