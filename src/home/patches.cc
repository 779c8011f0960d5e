#include "home/patches.h"

#include "base/probes.h"
#include "walk/patch.h"

namespace roamtree::home {
namespace {

// The table's share of a version, and a typical patch.
constexpr size_t kOverheadBytes = 256;

size_t cost_of(const tree::Node& leaf) { return leaf.bytes().size() + kOverheadBytes; }

}  // namespace

void Patches::remember(const tree::Node& leaf) {
  const auto [version, is_new] = versions_.try_emplace(Key{leaf.id(), leaf.version()});
  if (!is_new) return;
  version->second.node = tree::NodeRef(&leaf);
  oldest_first_.push_back(version->first);
  for (bytes_ += cost_of(leaf); bytes_ > capacity_bytes_; oldest_first_.pop_front()) {
    RT_REACHED("bound: old versions kept for patches");
    bytes_ -= cost_of(*versions_.extract(oldest_first_.front()).mapped().node);
  }
}

const pb::Patch* Patches::find(uint64_t held_version, const tree::Node& leaf) {
  const auto found = versions_.find(Key{leaf.id(), held_version});
  if (found == versions_.end()) return nullptr;
  Version& held = found->second;
  if (std::exchange(held.compared_with, leaf.version()) != leaf.version()) {
    held.patch = walk::make_patch(*held.node, leaf);
  }
  if (!held.patch) return nullptr;
  RT_REACHED("home: a check was answered with a patch");
  return &*held.patch;
}

}  // namespace roamtree::home
