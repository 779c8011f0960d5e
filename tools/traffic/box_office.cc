#include "traffic/box_office.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>

#include "base/keys.h"
#include "tree/encoding.h"

namespace roamtree::traffic {
namespace {

// Each is the first half of its keys, and beyond any event.
constexpr uint64_t kCounterRange = uint64_t{1} << 62;
constexpr uint64_t kOrderRange = uint64_t{1} << 63;

// A ticket is its order; a word with its first seat, their number and its kind; and a checksum.
constexpr size_t kChecksumAt = 2 * sizeof(uint64_t);
constexpr size_t kTicketBytes = kChecksumAt + sizeof(uint32_t);

const Records& records() {
  static const Records small(Format::kSmall);
  return small;
}

uint32_t checksum_of(std::string_view value) {
  return static_cast<uint32_t>(XXH3_64bits(value.data(), kChecksumAt));
}

}  // namespace

std::string Ticket::encode() const {
  std::string value(kTicketBytes, '\0');
  tree::put_fixed(value.data(), order);
  tree::put_fixed(&value[sizeof order],
                  first_seat << 16 | uint64_t{seats} << 8 | static_cast<uint64_t>(kind));
  tree::put_fixed(&value[kChecksumAt], checksum_of(value));
  return value;
}

std::optional<Ticket> Ticket::decode(std::string_view value) {
  if (value.size() != kTicketBytes ||
      tree::load<uint32_t>(&value[kChecksumAt]) != checksum_of(value)) {
    return std::nullopt;
  }
  const auto word = tree::load<uint64_t>(&value[sizeof order]);
  return Ticket{.kind = static_cast<Kind>(word & 0xff),
                .seats = static_cast<uint8_t>(word >> 8),
                .order = tree::load<uint64_t>(value.data()),
                .first_seat = word >> 16};
}

std::string seat_key(uint64_t seat) { return records().encode(Seating::key_of(seat)); }
std::string counter_key(uint64_t counter) { return records().encode({kCounterRange, counter}); }
std::string order_key(uint64_t order) { return records().encode({kOrderRange, order}); }

std::optional<uint64_t> seat_of(std::string_view key) {
  const std::optional<Key> decoded = records().decode(key);
  if (!decoded || Seating::is_appended(*decoded) || decoded->minor >= kSeatsPerEvent) {
    return std::nullopt;
  }
  return decoded->major * kSeatsPerEvent + decoded->minor;
}

std::optional<int64_t> number_in(std::string_view value) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
  return error == std::errc() && end == value.end() ? std::optional(number) : std::nullopt;
}

Row aisle_row(uint64_t n) {
  const Key key = Seating::key_of(n * kSeatsPerAisle);
  return {records().encode(key), records().make_value(key, kLoader, n)};
}

Fault check_seat(uint64_t seat, const RowView& row) {
  if (seat % kSeatsPerAisle == 0) {
    const bool is_whole = records().writer_of(Seating::key_of(seat), row.value) == kLoader;
    return is_whole && !row.expires_at ? nullptr : "a key that nobody writes has changed";
  }
  const std::optional<Ticket> ticket = Ticket::decode(row.value);
  if (!ticket) return "a ticket is damaged";
  if (ticket->kind == Ticket::Kind::kHeld) {
    return row.expires_at ? nullptr : "a hold has no expiry time";
  }
  if (row.expires_at) return "a sold seat has an expiry time";
  return ticket->covers(seat) ? nullptr : "a seat holds the ticket of other seats";
}

std::string Books::add_account(const RowView& row) {
  const Key key = records().decode(row.key).value_or(Key{});
  const std::optional<int64_t> number = number_in(row.value);
  if (key.major == kCounterRange && key.minor <= kCounters && number) {
    (key.minor == kCounters ? order_counter_ : sum_) += *number;
    return "";
  }
  const std::optional<Ticket> ticket = Ticket::decode(row.value);
  if (!ticket || ticket->kind == Ticket::Kind::kHeld || row.key != order_key(ticket->order)) {
    return fmt::format("{} holds neither a counter nor its order", escape(row.key));
  }
  orders_[ticket->order] = {*ticket};
  counted_orders_ += ticket->kind == Ticket::Kind::kSoldAndCounted;
  return "";
}

std::string Books::add_seat(const RowView& row) {
  const std::optional<uint64_t> seat = seat_of(row.key);
  if (const Fault fault = seat ? check_seat(*seat, row) : "the key is not a seat") {
    return fmt::format("at {}, {}", escape(row.key), fault);
  }
  aisles_found_ += *seat % kSeatsPerAisle == 0;
  const std::optional<Ticket> ticket = Ticket::decode(row.value);
  if (!ticket || ticket->kind == Ticket::Kind::kHeld) return "";
  const auto order = orders_.find(ticket->order);
  if (order == orders_.end() || order->second.ticket != *ticket) {
    return fmt::format("the seat {} is sold, but there is no order {}", escape(row.key),
                       escape(order_key(ticket->order)));
  }
  ++order->second.seats_found;
  return "";
}

std::string Books::close() const {
  if (aisles_found_ != aisles_) {
    return fmt::format("{} keys were loaded, but {} are there", aisles_, aisles_found_);
  }
  for (const auto& [number, order] : orders_) {
    if (order.seats_found == order.ticket.seats) continue;
    return fmt::format("the order {} has {} of its {} seats, from {}", escape(order_key(number)),
                       order.seats_found, order.ticket.seats,
                       escape(seat_key(order.ticket.first_seat)));
  }
  if (order_counter_ == counted_orders_) return "";
  return fmt::format("the counter says {} orders, but there are {}", order_counter_,
                     counted_orders_);
}

std::string Books::compare(const Books& before, const Takings& since) const {
  const auto check = [](const char* what, int64_t change, int64_t least, int64_t most) {
    if (change >= least && change <= most) return std::string();
    return fmt::format("the {} changed by {}, but the clients were told of {} to {}", what, change,
                       least, most);
  };
  const std::string orders =
      check("number of orders", std::ssize(orders_) - std::ssize(before.orders_),
            since.least_orders, since.most_orders);
  return !orders.empty()
             ? orders
             : check("counters' sum", sum_ - before.sum_, since.least_sum, since.most_sum);
}

}  // namespace roamtree::traffic
