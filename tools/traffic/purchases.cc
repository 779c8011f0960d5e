#include "traffic/purchases.h"

#include <algorithm>

namespace roamtree::traffic {
namespace {

constexpr uint64_t kRowsInCount = 16;
constexpr uint64_t kMostSeatsInClaim = 6;
constexpr uint8_t kSeatsInDirectPayment = 4;
constexpr uint64_t kAislesPerRow = kSeatsPerRow / kSeatsPerAisle;
// A client refunds rather than keep more, so that the hottest rows do not sell out for good.
constexpr size_t kMostPaidOrders = 8;
// A hold may seem to end this much early, since its end is in whole milliseconds.
constexpr Duration kRounding = 2ms;

// One whose index has the same events as that of the purchases.
std::unique_ptr<Workload> workload_for_rows(WorkloadSettings settings) {
  settings.name = settings.name == "checkout" ? "onsale" : "uniform";
  settings.keys *= kSeatsPerAisle / 2;
  return make_workload(settings, 0);
}

Span span_of(uint64_t row) {
  const Key first = Seating::key_of(row * kSeatsPerRow);
  return {.prefix = seat_key(row * kSeatsPerRow).substr(0, sizeof first.major),
          .first = first.minor,
          .last = first.minor + kSeatsPerRow - 1,
          .width = sizeof first.minor,
          .big_endian = true};
}

std::string hold_of(const Ticket& ticket) {
  return Ticket{.seats = ticket.seats, .order = ticket.order}.encode();
}

}  // namespace

Purchases::Purchases(const WorkloadSettings& settings, uint64_t first_nonce)
    : is_checkout_(settings.name == "checkout"),
      has_counter_(settings.counter),
      counter_is_last_(settings.counter_is_last),
      row_count_(settings.keys / kAislesPerRow),
      rows_(workload_for_rows(settings)),
      next_nonce_(first_nonce) {}

Operation Purchases::next(Moment moment, Random& random) {
  constexpr std::array kVerbs{Verb::kScan,   Verb::kCount, Verb::kClaim, Verb::kAtomic,
                              Verb::kAtomic, Verb::kAdd,   Verb::kAtomic};
  const uint64_t number = ++next_nonce_;
  const Deal& deal = deals_[number] = draw_deal(moment, random);
  const uint64_t seat = deal.sale.ticket.first_seat;
  return {.verb = kVerbs.at(static_cast<size_t>(deal.kind)),
          .key = Seating::key_of(seat != 0 ? seat : deal.rows[0] * kSeatsPerRow),
          .deal = number};
}

// A refund needs an order, and a payment a claim that has most of its time left.
Purchases::Kind Purchases::draw_kind(Instant now, Random& random) {
  if (!is_checkout_) return Kind::kDirectPayment;
  while (!claimed_.empty() && claimed_.front().at + kClaimLength / 2 < now) claimed_.pop_front();
  const uint64_t percent = random.below(100);
  if (percent < 50) return Kind::kScan;
  if (percent < 70) return Kind::kCount;
  if (percent < 85) return Kind::kClaim;
  if (percent < 90) return Kind::kAdd;
  if (paid_.size() >= (percent < 95 ? 1 : kMostPaidOrders)) return Kind::kRefund;
  return claimed_.empty() ? Kind::kClaim : Kind::kPayment;
}

Purchases::Deal Purchases::draw_deal(Moment moment, Random& random) {
  Deal deal{.kind = draw_kind(moment.due, random)};
  Ticket& ticket = deal.sale.ticket;
  switch (deal.kind) {
    case Kind::kScan:
      deal.rows[0] = draw_row(moment, random);
      break;
    case Kind::kCount:
      deal.rows[0] = std::min(draw_row(moment, random), row_count_ - kRowsInCount);
      break;
    case Kind::kClaim:
      // Spans must not overlap.
      for (auto* row = deal.rows.begin(); row != deal.rows.end();) {
        *row = draw_row(moment, random);
        if (std::find(deal.rows.begin(), row, *row) == row) ++row;
      }
      ticket.seats = static_cast<uint8_t>(1 + random.below(kMostSeatsInClaim));
      ticket.order = mix(next_nonce_);
      break;
    case Kind::kPayment:
      deal.sale = claimed_.back();
      claimed_.pop_back();
      break;
    case Kind::kRefund:
      deal.sale = paid_.front();
      paid_.pop_front();
      break;
    case Kind::kAdd:
      deal.counter = random.below(kCounters);
      break;
    case Kind::kDirectPayment:
      deal.counter = kCounters;
      ticket = {.kind = has_counter_ ? Ticket::Kind::kSoldAndCounted : Ticket::Kind::kSold,
                .seats = kSeatsInDirectPayment,
                .order = mix(next_nonce_),
                .first_seat = draw_row(moment, random) * kSeatsPerRow};
      ticket.first_seat += random.below(kAislesPerRow) * kSeatsPerAisle;
      ticket.first_seat += 1 + random.below(kSeatsPerAisle - kSeatsInDirectPayment);
      break;
  }
  deal.seen = seen_.at(deal.counter);
  return deal;
}

uint64_t Purchases::draw_row(Moment moment, Random& random) {
  const Key key = rows_->next(moment, random).key;
  return (key.major * kRowsPerEvent + key.minor / kSeatsPerRow) % row_count_;
}

void Purchases::describe(const Operation& operation, Request& request) const {
  const Deal& deal = deals_.at(operation.deal);
  if (operation.verb == Verb::kAtomic) {
    request.steps = steps_of(deal);
  } else if (operation.verb == Verb::kAdd) {
    request.key = counter_key(deal.counter);
  } else if (operation.verb == Verb::kClaim) {
    std::ranges::transform(deal.rows, std::back_inserter(request.spans), span_of);
    request.limit = deal.sale.ticket.seats;
    request.value = hold_of(deal.sale.ticket);
    request.ttl = kClaimLength;
  } else {
    const uint64_t rows = operation.verb == Verb::kCount ? kRowsInCount : 1;
    request.to = seat_key((deal.rows[0] + rows) * kSeatsPerRow);
  }
}

std::vector<AtomicStep> Purchases::steps_of(const Deal& deal) const {
  const Ticket& ticket = deal.sale.ticket;
  const std::string sold = ticket.encode();
  std::vector<AtomicStep> steps;
  const auto change = [&](const std::string& key, bool is_held) {
    if (deal.kind == Kind::kRefund) {
      steps.push_back(AtomicStep::expect(key, sold));
      steps.push_back(AtomicStep::erase(key));
    } else if (is_held) {
      steps.push_back(AtomicStep::expect(key, hold_of(ticket)));
      steps.push_back(AtomicStep::put(key, sold));
    } else {
      steps.push_back(AtomicStep::insert(key, sold));
    }
  };
  if (ticket.kind == Ticket::Kind::kSoldAndCounted) {
    steps.push_back(AtomicStep::add(counter_key(deal.counter), 1));
  }
  for (uint64_t seat = ticket.first_seat; ticket.covers(seat); ++seat) {
    change(seat_key(seat), deal.kind == Kind::kPayment);
  }
  change(order_key(ticket.order), false);
  if (counter_is_last_) std::ranges::rotate(steps, steps.begin() + 1);
  return steps;
}

Fault Purchases::check(const Operation& operation, const Result& result, Instant sent,
                       Instant answered) {
  if (!result.ok() && result.outcome != Outcome::kNo) return nullptr;
  const Deal& deal = deals_.at(operation.deal);
  switch (deal.kind) {
    case Kind::kScan:
      return check_scan(deal.rows[0], result, sent);
    case Kind::kCount:
      return result.count >= kRowsInCount * kAislesPerRow &&
                     result.count <= kRowsInCount * kSeatsPerRow
                 ? nullptr
                 : "a count is below the keys that nobody deletes, or above the seats";
    case Kind::kClaim:
      return check_claim(deal, result, sent);
    case Kind::kPayment:
      if (result.ok()) paid_.push_back({deal.sale.ticket, answered});
      return result.ok() || answered + kRounding >= deal.sale.at + kClaimLength
                 ? nullptr
                 : "a payment failed before its claim had ended";
    case Kind::kRefund:
      return result.ok() ? nullptr : "a refund missed a seat or the order that was paid for";
    case Kind::kAdd:
      return check_sum(deal, result.ok() ? result.value.value_or("") : "");
    case Kind::kDirectPayment:
      break;
  }
  return check_direct_payment(deal, result);
}

Fault Purchases::check_scan(uint64_t row, const Result& result, Instant sent) const {
  std::array<std::string_view, kSeatsPerRow> values;
  uint64_t next_seat = row * kSeatsPerRow;
  for (const RowView found : result.rows) {
    const std::optional<uint64_t> seat = seat_of(found.key);
    if (!seat || *seat < next_seat || *seat / kSeatsPerRow != row) {
      return "a scan's rows are out of order, repeated or outside its range";
    }
    if (const Fault fault = check_seat(*seat, found)) return fault;
    values.at(*seat % kSeatsPerRow) = found.value;
    next_seat = *seat + 1;
  }
  for (size_t aisle = 0; aisle < kSeatsPerRow; aisle += kSeatsPerAisle) {
    if (values.at(aisle).empty()) return "a scan missed a key that nobody deletes";
  }
  for (const auto& [ticket, paid_at] : paid_) {
    if (ticket.first_seat / kSeatsPerRow != row || paid_at >= sent) continue;
    for (uint64_t seat = ticket.first_seat; ticket.covers(seat); ++seat) {
      if (Ticket::decode(values.at(seat % kSeatsPerRow)) != ticket) {
        return "a scan missed a seat that was paid for";
      }
    }
  }
  return nullptr;
}

Fault Purchases::check_claim(const Deal& deal, const Result& result, Instant sent) {
  ++takings_.claims;
  if (!result.ok()) return result.rows.empty() ? nullptr : "a claim that lost returned seats";
  ++takings_.claims_won;
  Ticket ticket = deal.sale.ticket;
  if (result.rows.size() != ticket.seats) return "a claim got the wrong number of seats";
  ticket.kind = Ticket::Kind::kSold;
  ticket.first_seat = seat_of(result.rows[0].key).value_or(0);
  uint64_t seat = ticket.first_seat;
  const auto was_paid_for = [&](const Sale& sale) {
    return sale.at < sent && sale.ticket.covers(seat);
  };
  for (const RowView row : result.rows) {
    if (seat_of(row.key) != seat || std::ranges::count(deal.rows, seat / kSeatsPerRow) == 0) {
      return "a claim's seats are not adjacent, or not among those that it asked for";
    }
    if (seat % kSeatsPerAisle == 0 || std::ranges::any_of(paid_, was_paid_for)) {
      return "a claim won a seat that was taken";
    }
    ++seat;
  }
  claimed_.push_back({ticket, sent});
  return nullptr;
}

Fault Purchases::check_direct_payment(const Deal& deal, const Result& result) {
  if (result.ok()) {
    if (!has_counter_) return nullptr;
    return check_sum(deal, result.rows.size() == 1 ? result.rows[0].value : "");
  }
  const Ticket& own = deal.sale.ticket;
  const uint64_t seat =
      own.first_seat + result.failed_step - 1 - (has_counter_ && !counter_is_last_ ? 1 : 0);
  const std::optional<Ticket> holder = Ticket::decode(result.value.value_or(""));
  if (!own.covers(seat) || !holder) return "a payment failed, but not for a seat that is taken";
  if (holder->order == own.order) return "a payment lost to itself";
  return holder->kind == Ticket::Kind::kHeld || holder->covers(seat)
             ? nullptr
             : "a seat holds the ticket of other seats";
}

Fault Purchases::check_sum(const Deal& deal, std::string_view value) {
  const std::optional<int64_t> sum = number_in(value);
  if (!sum || *sum <= deal.seen) return "a counter did not rise above what it had been seen at";
  seen_.at(deal.counter) = std::max(seen_.at(deal.counter), *sum);
  return nullptr;
}

void Purchases::ended(const Operation& operation, Outcome outcome) {
  const Deal deal = deals_.extract(operation.deal).mapped();
  const int surely = outcome == Outcome::kDone ? 1 : 0;
  const int perhaps = outcome == Outcome::kUnknown ? 1 : surely;
  if (deal.kind == Kind::kPayment || deal.kind == Kind::kDirectPayment) {
    takings_.least_orders += surely;
    takings_.most_orders += perhaps;
  } else if (deal.kind == Kind::kRefund) {
    takings_.least_orders -= perhaps;
    takings_.most_orders -= surely;
    if (outcome == Outcome::kRefused) paid_.push_front(deal.sale);
  } else if (deal.kind == Kind::kAdd) {
    takings_.least_sum += surely;
    takings_.most_sum += perhaps;
  }
}

}  // namespace roamtree::traffic
