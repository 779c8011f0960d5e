#include "raft/generations.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace roamtree::raft {
namespace {

// Two clones draw alike once in this many times, and a group has room for 2^31 starts.
constexpr uint64_t kLongestStep = uint64_t{1} << 32;
// Two that go by the time must also start within 16 ms of each other.
constexpr uint64_t kStepsPerTick = uint64_t{1} << 24;

// A time that no era could hold is ignored, since it might leave no room above it.
Generation generation_at(WallTime time) {
  const uint64_t ms = to_unix_ms(time);
  if (ms / 1000 > UINT32_MAX) return kNoGeneration;
  constexpr uint64_t kPerSecond = raw(first_generation_of(Era{1}));
  return Generation{ms / 1000 * kPerSecond + ms % 1000 * (kPerSecond / 1000)};
}

}  // namespace

Generations Generations::at_start_of(Era era) {
  Generations generations;
  generations.floor_ = first_generation_of(era);
  return generations;
}

Generation Generations::of(PeerId peer) const {
  const auto found = latest_.find(peer);
  return found == latest_.end() ? floor_ : found->second;
}

Generation Generations::draw_next(Random& random, WallTime now) const {
  Generation highest = floor_;
  for (const auto& [peer, generation] : latest_) highest = std::max(highest, generation);
  const uint64_t step = 1 + random.below(kLongestStep);
  const Generation of_time = generation_at(now);
  return Generation{of_time > highest ? raw(of_time) + step % kStepsPerTick : raw(highest) + step};
}

bool Generations::raise(PeerId peer, Generation generation) {
  if (generation <= of(peer)) return false;
  latest_[peer] = generation;
  return true;
}

bool Generations::merge(const Generations& other) {
  Generations merged;
  merged.floor_ = std::max(floor_, other.floor_);
  for (const Generations* table : {&std::as_const(*this), &other}) {
    for (const auto& [peer, listed] : table->latest_) {
      const Generation latest = std::max(of(peer), other.of(peer));
      if (latest != merged.floor_) merged.latest_[peer] = latest;
    }
  }
  return std::exchange(*this, merged) != merged;
}

void Generations::trim(size_t most, const std::vector<PeerId>& spared) {
  std::vector<std::pair<Generation, PeerId>> others;
  for (const auto& [peer, generation] : latest_) {
    if (std::ranges::count(spared, peer) == 0) others.emplace_back(generation, peer);
  }
  if (others.size() <= most) return;
  // A spared peer that is not listed would rise with the floor, and so be superseded.
  for (PeerId peer : spared) latest_.try_emplace(peer, floor_);
  std::ranges::sort(others, std::greater{});
  for (; others.size() > most; others.pop_back()) {
    floor_ = std::max(floor_, others.back().first);
    latest_.erase(others.back().second);
  }
}

void Generations::forget_earliest(size_t most, const std::vector<PeerId>& spared) {
  const Generation floor = floor_;
  trim(most, spared);
  floor_ = floor;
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
    generations.latest_[PeerId{message.peers(i)}] = generation;
  }
  return generations;
}

}  // namespace roamtree::raft
