// What the connections that have not proved who they are take of a gateway, host by host. When
// connections or memory run short, the oldest stranger of the host that takes the most makes way.
// So strangers can neither keep an honest client out, nor have one closed that is in.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

namespace roamtree::gateway {

class Strangers {
 public:
  // Adds the connection, or notes how much it now has in its buffers. Older ones have lower IDs.
  void note(const std::string& host, uint64_t id, size_t buffered_bytes);
  // Does nothing if the connection is not among them.
  void erase(const std::string& host, uint64_t id);

  size_t buffered_bytes() const { return buffered_bytes_; }
  // There must be a stranger.
  uint64_t first_to_go() const { return by_weight_.begin()->second; }
  // Whether some host takes more than this one, and so should make way for it.
  bool outweigh(const std::string& host) const;

 private:
  // Lower goes first: minus the weight, and then the oldest connection.
  using Rank = std::pair<int64_t, uint64_t>;
  struct Host {
    std::map<uint64_t, size_t> bytes_by_id;
    size_t buffered_bytes = 0;

    Rank rank() const;
  };

  absl::flat_hash_map<std::string, Host> hosts_;
  std::set<Rank> by_weight_;
  size_t buffered_bytes_ = 0;
};

}  // namespace roamtree::gateway
