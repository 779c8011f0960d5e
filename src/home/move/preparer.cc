#include "home/move/preparer.h"

#include <xxhash.h>

#include <algorithm>

#include "walk/continuation.h"

namespace roamtree::home {
namespace {

using Offer = pb::PlannerAdvice::Offer;

// As many as a great surge is dealt out to (balance/surge.h).
constexpr uint64_t kMostServers = 32;
// Smaller pieces would be crossed by most scans.
constexpr uint64_t kLeastRows = 64;
constexpr size_t kMostExpectations = 256;
// A piece is tried for half of this time, and then stays until its caller's next pass.
constexpr Duration kTryMemory = 2s;
constexpr Duration kMoveInterval = 100ms;

// Every home chooses alike, and ranges with different ends begin at different servers.
const Offer& server_for(uint64_t share, const pb::Forecast& forecast,
                        const pb::PlannerAdvice& planner_advice) {
  std::vector<const Offer*> offers;
  for (const Offer& offer : planner_advice.offers()) offers.push_back(&offer);
  std::ranges::sort(offers, {}, &Offer::server);
  const auto first =
      static_cast<uint32_t>(XXH3_64bits(forecast.bound().data(), forecast.bound().size()));
  return *offers[(first + share) % offers.size()];
}

}  // namespace

bool Preparer::prepare(const pb::Continuation& forecast, const group::OwnedBranch& owned,
                       Instant now) {
  if (planner_advice_.offers().empty() || mover_.is_leaving(Position{forecast.key()})) return false;
  const pb::Forecast& whole = forecast.forecast();
  const uint64_t servers = std::min<uint64_t>(planner_advice_.offers_size(), kMostServers);
  const uint64_t rows_each = std::max(kLeastRows, (whole.rows() + servers - 1) / servers);
  const auto piece = measure(forecast, owned.branch, rows_each - whole.rows_before() % rows_each);
  if (!piece) return false;
  const Offer& target = server_for(whole.rows_before() / rows_each, whole, planner_advice_);
  const bool belongs_elsewhere =
      piece->rows != 0 && PeerId{target.server()} != leadership_.replica().leader();
  if (belongs_elsewhere && hand_on(*piece, target, now)) return false;

  if (expectations_.size() == kMostExpectations) expectations_.pop_front();
  expectations_.push_back({piece->range, now + 1ms * whole.for_ms()});
  pb::Reply& reply = responder_.answer(leadership_, forecast, owned);
  reply.set_value(piece->range.high);
  reply.set_counted(piece->rows);
  reply.set_has_stayed(belongs_elsewhere);
  return true;
}

std::optional<Preparer::Piece> Preparer::measure(const pb::Continuation& forecast,
                                                 const tree::Branch& branch,
                                                 uint64_t most_rows) const {
  tree::NodeSource& nodes = leadership_.nodes();
  const auto slice_end =
      tree::key_pages_away(nodes, branch, Position{forecast.key()}, settings_.slice_pages);
  if (!slice_end) return std::nullopt;
  const std::string_view bound = lower_high(*slice_end, forecast.forecast().bound());
  if (forecast.forecast().rows_per_sample() != 0)
    return measure_samples(forecast, bound, most_rows);
  Piece piece{.range = {forecast.key(), forecast.key()}};
  do {
    const tree::Node* leaf = tree::descend(nodes, branch, Position{piece.range.high});
    if (leaf == nullptr) return std::nullopt;
    const size_t first = leaf->lower_bound(piece.range.high);
    const size_t end = leaf->count_below(bound);
    if (piece.rows + end - first > most_rows) {
      return Piece{{piece.range.low, leaf->key_at(first + most_rows - piece.rows)}, most_rows};
    }
    piece.rows += end - first;
    piece.range.high = lower_high(leaf->high(), bound);
  } while (piece.range.high != bound);
  return piece;
}

Preparer::Piece Preparer::measure_samples(const pb::Continuation& forecast, std::string_view bound,
                                          uint64_t most_rows) {
  Piece piece{.range = {forecast.key(), std::string(bound)}};
  for (const std::string& sample : forecast.forecast().samples()) {
    if (!is_below(sample, bound)) break;
    if (piece.rows >= most_rows && sample != piece.range.low) {
      piece.range.high = sample;
      break;
    }
    piece.rows += forecast.forecast().rows_per_sample();
  }
  return piece;
}

void Preparer::list_pieces(Instant now, pb::ServerStatus& status) const {
  for (const Expectation& expectation : expectations_) {
    const bool is_here =
        leadership_.group().owned_branches().find(Position{expectation.range.low}) != nullptr;
    if (now >= expectation.until || !is_here) continue;
    pb::ServerStatus::Prepared& piece = *status.add_prepared();
    piece.set_low(expectation.range.low);
    piece.set_high(expectation.range.high);
    piece.set_left_ms((expectation.until - now) / 1ms);
  }
}

// Returns whether the forecast must wait. A mover that is busy may be free a moment later.
bool Preparer::hand_on(const Piece& piece, const Offer& target, Instant now) {
  if (piece.range.low != tried_ || now > tried_at_ + kTryMemory) {
    tried_ = piece.range.low;
    tried_at_ = now;
    moves_begun_ = 0;
  }
  if (now >= tried_at_ + kTryMemory / 2) {
    // Only repeats that are waiting at this instant share the answer.
    tried_at_ = now - kTryMemory;
    return false;
  }
  if (now < tried_at_ + moves_begun_ * kMoveInterval) return true;
  moves_begun_ += std::ranges::any_of(target.groups(), [&](uint32_t group) {
    return mover_.begin(piece.range, GroupId{group}, {.reason = pb::Handover::HOT, .lent = true});
  });
  return true;
}

bool Preparer::expects_traffic_in(const KeyRange& range, Instant now) const {
  return std::ranges::any_of(expectations_, [&](const Expectation& expectation) {
    return now < expectation.until && is_below(range.low, expectation.range.high) &&
           is_below(expectation.range.low, range.high);
  });
}

}  // namespace roamtree::home
