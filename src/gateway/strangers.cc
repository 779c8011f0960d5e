#include "gateway/strangers.h"

namespace roamtree::gateway {
namespace {

// What a connection counts for besides its buffers.
constexpr size_t kConnectionBytes = 16 << 10;

}  // namespace

Strangers::Rank Strangers::Host::rank() const {
  const size_t weight = buffered_bytes + kConnectionBytes * bytes_by_id.size();
  return {-static_cast<int64_t>(weight), bytes_by_id.begin()->first};
}

void Strangers::note(const std::string& host, uint64_t id, size_t buffered_bytes) {
  Host& entry = hosts_[host];
  if (!entry.bytes_by_id.empty()) by_weight_.erase(entry.rank());
  const size_t before = std::exchange(entry.bytes_by_id[id], buffered_bytes);
  entry.buffered_bytes = entry.buffered_bytes - before + buffered_bytes;
  buffered_bytes_ = buffered_bytes_ - before + buffered_bytes;
  by_weight_.insert(entry.rank());
}

void Strangers::erase(const std::string& host, uint64_t id) {
  const auto found = hosts_.find(host);
  if (found == hosts_.end() || !found->second.bytes_by_id.contains(id)) return;
  Host& entry = found->second;
  by_weight_.erase(entry.rank());
  const size_t bytes = entry.bytes_by_id.extract(id).mapped();
  entry.buffered_bytes -= bytes;
  buffered_bytes_ -= bytes;
  if (entry.bytes_by_id.empty()) {
    hosts_.erase(found);
  } else {
    by_weight_.insert(entry.rank());
  }
}

bool Strangers::outweigh(const std::string& host) const {
  if (by_weight_.empty()) return false;
  const auto found = hosts_.find(host);
  return found == hosts_.end() || by_weight_.begin()->first < found->second.rank().first;
}

}  // namespace roamtree::gateway
