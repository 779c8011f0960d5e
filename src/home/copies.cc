#include "home/copies.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/probes.h"
#include "walk/patch.h"

namespace roamtree::home {
namespace {

// Enough for a hundred callers of each of a few hundred leaves.
constexpr size_t kReadingsKept = 1 << 15;
// Advice is withdrawn less readily than it is given, so that no copy comes and goes.
constexpr float kHoldersLeeway = 2;
// Reads this close together came in one packet, or nearly.
constexpr Duration kRunGap = 1ms;
// A hot leaf has kHot times the reads that any advice needs. In a cooler leaf, reads that come
// together do so by chance, and the traffic may move on within kFleeting, as it does from the last
// leaf of a range that is appended to.
constexpr float kHot = 20;
constexpr Duration kFleeting = 50ms;

// What a remembered version costs besides its node: its entry in the table, and a typical patch.
constexpr size_t kVersionOverheadBytes = 256;

size_t cost_of(const tree::Node& leaf) { return leaf.size() + kVersionOverheadBytes; }

bool is_adaptive(const pb::Continuation& continuation) {
  return walk::policy_of(continuation) == Policy::kAdaptive;
}

bool follows_repeats(const pb::Continuation& continuation) {
  return walk::policy_of(continuation) == Policy::kRepeat;
}

}  // namespace

void Copies::note_write(const tree::Node& leaf, Instant now) {
  if (LeafRates::Leaf* warm = leaf_rates_.find(leaf.id(), now)) warm->writes.add(now);
}

void Copies::note_read(const pb::Continuation& read, const tree::Node& leaf, pb::Reply& reply,
                       Instant now) {
  const std::optional<float> writes_per_s = count_shipped_read(read, leaf, now);
  if (writes_per_s && is_adaptive(read)) {
    walk::advise(leaf, *writes_per_s, *reply.mutable_advice());
  } else if (read.relayed() && is_worth_sharing(leaf, now)) {
    walk::advise(leaf, 0, *reply.mutable_hot_leaf());
  } else if (follows_repeats(read) && repeats(read, leaf)) {
    RT_REACHED("home: a repeated read was sent a copy");
    reply.mutable_node()->assign(leaf.bytes());
    patches_.remember(leaf);
  }
}

bool Copies::check(const pb::Continuation& check, const group::OwnedBranch& owned, IsQuiet is_quiet,
                   Instant now) {
  if (find_leaf(walk::position_of(check)) == nullptr) return false;
  counters_.checks++;
  pb::Findings& findings = *responder_.answer(leadership_, check, owned).mutable_findings();
  absl::InlinedVector<const tree::Node*, walk::kMaxLeavesPerCheck> leaves;
  for (const pb::Check::Leaf& asked : check.check().leaves()) {
    pb::Finding& finding = *findings.add_leaves();
    const tree::Node* leaf = leaves.emplace_back(find_leaf({asked.key(), asked.before()}));
    if (leaf == nullptr) continue;
    const std::optional<float> writes_per_s =
        count_copied_reads(check, *leaf, asked.reads() + asked.leased_reads(), now);
    if (const auto first = std::ranges::find(leaves, leaf); first + 1 != leaves.end()) {
      finding.set_kind(pb::Finding::AS_EARLIER);
      finding.set_earlier(first - leaves.begin());
      continue;
    }
    compare(check, asked, *leaf, finding);
    if (writes_per_s) finding.set_writes_per_s(*writes_per_s);
    if (follows_repeats(check) && finding.kind() != pb::Finding::UNCHANGED) {
      finding.set_discard(!repeats(check, *leaf) && asked.reads() < 2);
    }
    if (asked.wants_lease() && !finding.discard()) {
      finding.set_lease_us(lease(check, *leaf, is_quiet, now) / 1us);
    }
  }
  return true;
}

// Null if the leaf is not in memory, or this home may not confirm its version now.
const tree::Node* Copies::find_leaf(Position at) {
  const group::OwnedBranch* owned = leadership_.group().owned_branches().find(at);
  if (owned == nullptr) return nullptr;
  if (owned->sealed_for && !planted(Bug::kVouchForSealedLeaf)) return nullptr;
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned->branch, at);
  return leaf == nullptr || expirer_.delays_read(*leaf) ? nullptr : leaf;
}

void Copies::compare(const pb::Continuation& check, const pb::Check::Leaf& asked,
                     const tree::Node& leaf, pb::Finding& finding) {
  const bool is_same_leaf = NodeId{asked.held_id()} == leaf.id();
  const bool may_patch = is_same_leaf && check.check().takes_patches();
  if (is_same_leaf && asked.held_version() == leaf.version()) {
    finding.set_kind(pb::Finding::UNCHANGED);
  } else if (const auto* patch = may_patch ? patches_.find(asked.held_version(), leaf) : nullptr) {
    finding.set_kind(pb::Finding::PATCHED);
    *finding.mutable_patch() = *patch;
  } else {
    finding.set_kind(pb::Finding::REPLACED);
    finding.mutable_node()->assign(leaf.bytes());
  }
  // A leaf that is copied for the first time may never be asked about again.
  if (may_patch) patches_.remember(leaf);
}

Duration Copies::lease(const pb::Continuation& check, const tree::Node& leaf, IsQuiet is_quiet,
                       Instant now) {
  // A recall needs a direct link to the holder, so a check that was passed on gets no lease.
  if (check.path_size() != 1 || !leases_.may_grant(now)) return {};
  const KeyRange range{std::string(leaf.low()), std::string(leaf.high())};
  if (!is_quiet(range)) {
    RT_REACHED("lease: none was granted over a write or a move");
    return {};
  }
  const Instant latest_end =
      std::min(leadership_.lease_end(), expirer_.latest_lease_end(leaf, now));
  return leases_.grant(PeerId{check.path(0)}, range, latest_end, now);
}

// Counts the read. Returns the leaf's writes a second, if the reader might do well to copy it.
std::optional<float> Copies::count_shipped_read(const pb::Continuation& read,
                                                const tree::Node& leaf, Instant now) {
  LeafRates::Leaf* warm = leaf_rates_.find(leaf.id(), now);
  if (warm == nullptr) return std::nullopt;
  const PeerId reader{read.path(0)};
  const bool is_in_a_run =
      std::exchange(warm->reader, reader) == reader && now - warm->reads.latest() < kRunGap;
  warm->reads.add(now);
  const float reads_per_s = warm->reads.per_second(now);
  if (now - warm->first_seen < kFleeting && !is_hot(reads_per_s)) return std::nullopt;
  return advice(reads_per_s, warm->writes.per_second(now), is_in_a_run);
}

// Counts the reads that a holder has made of its copy, and returns as `count_shipped_read` does. An
// adaptive holder knows for itself how many reads share its checks.
std::optional<float> Copies::count_copied_reads(const pb::Continuation& check,
                                                const tree::Node& leaf, uint32_t reads,
                                                Instant now) {
  LeafRates::Leaf* warm = leaf_rates_.find(leaf.id(), now);
  if (warm == nullptr) return std::nullopt;
  warm->reads.add(now, static_cast<float>(reads));
  // A holder often asks because there has just been a write, so that one is no evidence of more.
  const float writes = std::max(0.0F, warm->writes.recent(now) - 1);
  return advice(kHoldersLeeway * warm->reads.per_second(now), writes / warm->writes.kMemory.count(),
                is_adaptive(check));
}

// Reads that share a check gain by a copy however often the leaf is written. That is not so when
// the server is crowded: each caller then has few reads to share, and the relays share theirs.
std::optional<float> Copies::advice(float reads_per_s, float writes_per_s,
                                    bool may_share_checks) const {
  if (reads_per_s < settings_.advice_reads_per_s) return std::nullopt;
  const bool is_seldom_written = reads_per_s >= settings_.advice_reads_per_write * writes_per_s;
  const bool sharing_pays = may_share_checks && is_hot(reads_per_s) && !load_.crowded;
  return is_seldom_written || sharing_pays ? std::optional(writes_per_s) : std::nullopt;
}

bool Copies::is_hot(float reads_per_s) const {
  return reads_per_s >= kHot * settings_.advice_reads_per_s;
}

bool Copies::is_worth_sharing(const tree::Node& leaf, Instant now) {
  const LeafRates::Leaf* warm = leaf_rates_.find(leaf.id(), now);
  return warm != nullptr && warm->reads.per_second(now) >= settings_.shared_reads_per_s;
}

// Whether this caller has read this version before, as far as is remembered.
bool Copies::repeats(const pb::Continuation& read, const tree::Node& leaf) {
  readings_.resize(kReadingsKept);
  const std::array<uint64_t, 3> reading = {read.path(0), raw(leaf.id()), leaf.version()};
  const uint64_t hash = XXH3_64bits(&reading, sizeof reading);
  return std::exchange(readings_[hash % kReadingsKept], hash) == hash;
}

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
