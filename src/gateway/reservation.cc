#include "gateway/reservation.h"

#include <algorithm>
#include <utility>

namespace roamtree::gateway {
namespace {

// Twice the time for which Linux puts an acknowledgement off.
constexpr Duration kLongest = 80ms;
// A shorter pipeline is not falling behind, so nobody is kept waiting for it.
constexpr size_t kLeastKeys = 8;

}  // namespace

void Reservation::begin(Instant now, uint64_t connection, std::vector<std::string> keys) {
  if (keys.size() < kLeastKeys) return;
  connection_ = connection;
  keys_ = std::move(keys);
  std::ranges::sort(keys_);
  writes_ = 0;
  began_at_ = now;
  ends_at_ = now + kLongest;
}

// The first key is that of the command which was held, and is not among them.
void Reservation::note_write(Instant now, uint64_t connection, const Call& write) {
  if (keys_.empty() || connection != connection_) return;
  writes_ += std::max<size_t>(write.written_keys().size(), 1);
  if (writes_ > keys_.size()) ends_at_ = now;
}

bool Reservation::defers(uint64_t connection, const Call& call) const {
  if (keys_.empty() || connection == connection_) return false;
  const auto is_reserved = [&](const std::string& key) {
    return std::ranges::binary_search(keys_, key);
  };
  if (std::ranges::any_of(call.written_keys(), is_reserved)) return true;
  if (std::ranges::any_of(call.read_keys(), is_reserved)) return true;
  const std::optional<KeyRange> range = call.range();
  if (!range) return false;
  const auto first = std::ranges::lower_bound(keys_, range->low);
  return first != keys_.end() && range->contains(*first);
}

void Reservation::end(Instant now) {
  rests_until_ = now + (std::exchange(ends_at_, kNever) - began_at_) / 4;
  keys_.clear();
}

}  // namespace roamtree::gateway
