// The index that `checkout` and `payments` sell from, and the audit of its books.
//
// Most of its seats start free: only every 16th, an *aisle*, is loaded, and nobody writes those.
// A seat that is held or sold holds a Ticket. Far beyond the events lie the counters, and the
// orders, each of which holds the same ticket as its seats. So the books balance if
//
//   - every order has all of its seats, and every sold seat its order;
//   - the counter of orders equals the number of orders that were to be counted; and
//   - orders and sums have changed by what the clients were told (Takings).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "roamtree/client.h"
#include "traffic/answers.h"
#include "traffic/tally.h"

namespace roamtree::traffic {

inline constexpr uint64_t kSeatsPerAisle = 16;
// Those that `checkout` adds to. The counter of orders follows them.
inline constexpr uint64_t kCounters = 8;

struct Ticket {
  enum class Kind : uint8_t { kHeld, kSold, kSoldAndCounted };

  Kind kind = Kind::kHeld;
  uint8_t seats = 0;
  uint64_t order = 0;
  // Zero in a hold, which is written before its seats are known.
  uint64_t first_seat = 0;

  bool covers(uint64_t seat) const { return seat >= first_seat && seat < first_seat + seats; }
  // As long as a small record's value, with a checksum.
  std::string encode() const;
  static std::optional<Ticket> decode(std::string_view value);
  bool operator==(const Ticket&) const = default;
};

std::string seat_key(uint64_t seat);
std::string counter_key(uint64_t counter);
std::string order_key(uint64_t order);
std::optional<uint64_t> seat_of(std::string_view key);
std::optional<int64_t> number_in(std::string_view value);
// The nth row that is loaded.
Row aisle_row(uint64_t n);
// Whether a seat may ever hold this.
Fault check_seat(uint64_t seat, const RowView& row);

// Reads an index in which nothing is being written, but for holds that end. Each method returns a
// sentence on what is wrong, or "".
class Books {
 public:
  explicit Books(uint64_t aisles) : aisles_(aisles) {}

  // First every row from counter_key(0) on, and then, for a whole audit, every row before it.
  std::string add_account(const RowView& row);
  std::string add_seat(const RowView& row);
  std::string close() const;
  // Compares the accounts with those of an earlier time.
  std::string compare(const Books& before, const Takings& since) const;

 private:
  struct Order {
    Ticket ticket;
    uint32_t seats_found = 0;
  };

  uint64_t aisles_;
  uint64_t aisles_found_ = 0;
  absl::flat_hash_map<uint64_t, Order> orders_;
  int64_t counted_orders_ = 0;
  int64_t order_counter_ = 0;
  int64_t sum_ = 0;
};

}  // namespace roamtree::traffic
