// The workloads `checkout` and `payments`: whole purchases, in the index of box_office.h. Unlike
// the others, they make their own requests and check their own answers.
//
// A purchase is a claim of adjacent seats for kClaimLength, and then perhaps a payment, which
// atomically sells those seats and inserts their order. A refund erases both. Only the client that
// claimed pays or refunds, so it knows what must succeed and what its scans must find. In
// `payments` there is no claim, and a payment inserts four seats that are usually free.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "traffic/box_office.h"
#include "traffic/request.h"

namespace roamtree::traffic {

// Short, so that most claims find room on the hottest event, also at millions of calls a second.
inline constexpr std::chrono::milliseconds kClaimLength = 250ms;

class Purchases final : public Workload {
 public:
  // Orders are numbered from `first_nonce`, which must differ between clients and between runs.
  Purchases(const WorkloadSettings& settings, uint64_t first_nonce);

  Operation next(Moment moment, Random& random) override;
  // These two are for an operation that has not ended. Its answer is checked first.
  void describe(const Operation& operation, Request& request) const;
  Fault check(const Operation& operation, const Result& result, Instant sent, Instant answered);
  void ended(const Operation& operation, Outcome outcome) override;

  Duration last_opening(Duration elapsed) const override { return rows_->last_opening(elapsed); }
  // Since this was last asked.
  Takings take_takings() { return std::exchange(takings_, {}); }

 private:
  enum class Kind { kScan, kCount, kClaim, kPayment, kRefund, kAdd, kDirectPayment };
  static constexpr size_t kRowsInClaim = 4;

  struct Sale {
    Ticket ticket;
    // When its claim was sent; or, once it is paid, when that was confirmed.
    Instant at;
  };
  struct Deal {
    Kind kind = Kind::kScan;
    Sale sale;
    // All are a claim's. A scan or a count begins at the first.
    std::array<uint64_t, kRowsInClaim> rows{};
    uint64_t counter = 0;
    // The most that this client had seen in that counter.
    int64_t seen = 0;
  };

  Kind draw_kind(Instant now, Random& random);
  Deal draw_deal(Moment moment, Random& random);
  uint64_t draw_row(Moment moment, Random& random);
  std::vector<AtomicStep> steps_of(const Deal& deal) const;
  Fault check_scan(uint64_t row, const Result& result, Instant sent) const;
  Fault check_claim(const Deal& deal, const Result& result, Instant sent);
  Fault check_direct_payment(const Deal& deal, const Result& result);
  Fault check_sum(const Deal& deal, std::string_view value);

  const bool is_checkout_;
  const bool has_counter_;
  const bool counter_is_last_;
  const uint64_t row_count_;
  // `onsale` or `uniform`, of whose operations only the rows are used.
  const std::unique_ptr<Workload> rows_;
  uint64_t next_nonce_;
  absl::flat_hash_map<uint64_t, Deal> deals_;
  // The oldest first. Neither has one for which a call is under way.
  std::deque<Sale> claimed_;
  std::deque<Sale> paid_;
  std::array<int64_t, kCounters + 1> seen_{};
  Takings takings_;
};

}  // namespace roamtree::traffic
