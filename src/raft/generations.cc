#include "raft/generations.h"

#include <algorithm>

namespace roamtree::raft {
namespace {

// Two clones draw alike once in this many times, and a group has room for 2^31 starts.
constexpr uint64_t kLongestStep = uint64_t{1} << 32;

Generation generation_in(const std::pair<const PeerId, Generation>& entry) { return entry.second; }

}  // namespace

Generation Generations::of(PeerId peer) const {
  const auto found = latest_.find(peer);
  return found == latest_.end() ? floor_ : found->second;
}

Generation Generations::draw_next(Random& random) const {
  Generation highest = floor_;
  for (const auto& [peer, generation] : latest_) highest = std::max(highest, generation);
  return Generation{raw(highest) + 1 + random.below(kLongestStep)};
}

bool Generations::raise(PeerId peer, Generation generation) {
  if (generation <= of(peer)) return false;
  latest_[peer] = generation;
  return true;
}

bool Generations::merge(const Generations& other) {
  bool is_news = other.floor_ > floor_;
  if (is_news) {
    floor_ = other.floor_;
    std::erase_if(latest_, [&](const auto& entry) { return generation_in(entry) <= floor_; });
  }
  for (const auto& [peer, generation] : other.latest_) is_news |= raise(peer, generation);
  return is_news;
}

void Generations::trim(size_t most) {
  while (latest_.size() > most) {
    const auto earliest = std::ranges::min_element(latest_, {}, generation_in);
    floor_ = earliest->second;
    latest_.erase(earliest);
  }
}

pb::Generations to_proto(const Generations& generations) {
  pb::Generations message;
  for (const auto& [peer, generation] : generations.latest_) {
    message.add_peers(raw(peer));
    message.add_latest(raw(generation));
  }
  message.set_floor(raw(generations.floor_));
  return message;
}

std::optional<Generations> from_proto(const pb::Generations& message) {
  Generations generations;
  generations.floor_ = Generation{message.floor()};
  if (!is_credible(generations.floor_)) return std::nullopt;
  if (message.peers_size() != message.latest_size()) return std::nullopt;
  if (message.peers_size() > int{kMaxGenerations}) return std::nullopt;
  for (int i = 0; i < message.peers_size(); ++i) {
    const Generation generation{message.latest(i)};
    if (!is_credible(generation)) return std::nullopt;
    generations.raise(PeerId{message.peers(i)}, generation);
  }
  return generations;
}

}  // namespace roamtree::raft
