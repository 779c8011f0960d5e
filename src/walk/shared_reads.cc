#include "walk/shared_reads.h"

#include <algorithm>
#include <span>

#include "base/intervals.h"
#include "base/probes.h"

namespace roamtree::walk {
namespace {

// A leaf that has not been checked for this long has cooled.
constexpr Duration kLeafLife = 1s;
// A check is forgotten after this long, by when every caller has tried again.
constexpr Duration kTimeout = 1s;
// The margin for rows that may be erased between one check and the next.
constexpr size_t kSpareRows = 4;
// Above any number that the walker's own fetches will reach, and far enough below the largest to
// count up from.
constexpr uint64_t kFirstCall = Fetches::kCallBit | Fetches::kCallBit >> 1;

constexpr auto high_of = [](const auto& leaf) { return std::string_view(leaf.high); };

// Whether this one leaf answers the whole read. A scan that went on to the next leaf would take a
// second round trip.
bool ends_in(const tree::Node& leaf, const pb::Continuation& read, size_t spare_rows) {
  if (!leaf.covers(position_of(read))) return false;
  if (is_lookup(read)) return true;
  const pb::Scan& scan = read.scan();
  const bool is_bounded_here = read.before()
                                   ? leaf.low() <= scan.bound()
                                   : lower_high(leaf.high(), scan.bound()) == scan.bound();
  if (is_bounded_here) return true;
  const size_t behind = leaf.lower_bound(read.key());
  const size_t ahead = read.before() ? behind : leaf.count() - behind;
  return scan.limit() != 0 && scan.limit() <= ahead - std::min(ahead, spare_rows);
}

bool goes_the_same_way(const pb::Continuation& one, const pb::Continuation& other) {
  return one.relay_to() == other.relay_to() && one.group() == other.group();
}

// Builds the check that stands in for the reads. It takes their lowest epoch and their longest
// timeout, so that it gets as far as any of them would have, and no caller can spoil it for the
// rest.
pb::Continuation check_for(std::span<const pb::Continuation> reads, const tree::Node* held) {
  const pb::Continuation& first = reads.front();
  pb::Continuation check;
  check.set_key(first.key());
  check.set_before(first.before());
  check.set_group(first.group());
  check.set_epoch(first.epoch());
  check.set_policy(raw(Policy::kAdaptive));
  for (const pb::Continuation& read : reads) {
    check.set_epoch(std::min(check.epoch(), read.epoch()));
    check.set_timeout_ms(std::max(check.timeout_ms(), read.timeout_ms()));
  }
  pb::Check::Leaf& asked = *check.mutable_check()->add_leaves();
  asked.set_key(first.key());
  asked.set_before(first.before());
  asked.set_reads(reads.size());
  if (held != nullptr) {
    asked.set_held_id(raw(held->id()));
    asked.set_held_version(held->version());
  }
  return check;
}

}  // namespace

SharedReads::SharedReads(const SharedReadSettings& settings, const Clock& clock, Random& random,
                         net::Transport& transport, Shipper& shipper, WalkerCounters& counters)
    : settings_(settings),
      clock_(clock),
      transport_(transport),
      shipper_(shipper),
      counters_(counters),
      next_call_(kFirstCall | random.next() >> 3) {}

void SharedReads::note_hot(const pb::Advice& leaf) {
  const auto next = first_overlapping(leaves_, leaf.low(), high_of);
  const bool overlaps = next != leaves_.end() && is_below(next->first, leaf.high());
  if (overlaps ||
      RT_REACHED_IF("bound: a relay's hot leaves", leaves_.size() >= settings_.max_leaves))
    return;
  leaves_.emplace(leaf.low(), Leaf{.high = leaf.high(), .forget_at = clock_.now() + kLeafLife});
}

bool SharedReads::take(pb::Continuation& read) {
  if (leaves_.empty() || read.path_size() != 1 || read.has_trace() ||
      !(is_lookup(read) || read.has_scan())) {
    return false;
  }
  const auto found = find_interval(leaves_, position_of(read), high_of);
  if (found == leaves_.end()) return false;
  Leaf& leaf = found->second;
  if (leaf.copy && !ends_in(*leaf.copy, read, kSpareRows)) return false;
  const size_t bytes = footprint(read);
  if (held_bytes_ + bytes > settings_.max_held_bytes) {
    RT_REACHED("bound: a relay's held reads");
    return false;
  }
  if (planted(Bug::kJoinSentRelayCheck) && !sent_.empty()) {
    sent_.rbegin()->second.reads.push_back(std::move(read));
    return true;
  }
  if (leaf.gathered.empty()) {
    const PeerId home{read.relay_to()};
    if (!shipper_.can_relay_to(home)) return false;
    leaf.due_at = transport_.last_sent_to(home) + shipper_.relays().gap();
  } else if (!goes_the_same_way(read, leaf.gathered[0])) {
    return false;
  }
  leaf.gathered_bytes += bytes;
  held_bytes_ += bytes;
  leaf.gathered.push_back(std::move(read));
  return true;
}

Instant SharedReads::turn(Instant now) {
  while (!sent_.empty() && now >= sent_.begin()->second.give_up_at) {
    held_bytes_ -= sent_.begin()->second.bytes;
    sent_.erase(sent_.begin());
  }
  Instant wake = kNever;
  for (auto& [low, leaf] : leaves_) {
    if (now >= leaf.due_at) send(leaf, now);
    wake = std::min(wake, leaf.due_at);
  }
  absl::erase_if(leaves_, [&](const auto& entry) {
    return now >= entry.second.forget_at && entry.second.gathered.empty();
  });
  return wake;
}

void SharedReads::send(Leaf& leaf, Instant now) {
  leaf.due_at = kNever;
  const size_t bytes = std::exchange(leaf.gathered_bytes, 0);
  if (leaf.gathered.size() < settings_.least_reads) {
    held_bytes_ -= bytes;
    for (pb::Continuation& read : leaf.gathered) pass_on(read);
    return leaf.gathered.clear();
  }
  pb::Continuation check = check_for(leaf.gathered, leaf.copy.get());
  check.set_call(next_call_++);
  transport_.post(PeerId{leaf.gathered[0].relay_to()}, 0ns, check);
  counters_.version_checks++;
  sent_[check.call()] = {std::exchange(leaf.gathered, {}), leaf.copy, now + kTimeout, bytes};
}

bool SharedReads::receive(const pb::Reply& reply) {
  if (reply.call() < kFirstCall) return false;
  auto sent = sent_.extract(reply.call());
  if (sent.empty()) return true;
  auto& [reads, held, give_up_at, bytes] = sent.mapped();
  held_bytes_ -= bytes;
  tree::NodeRef leaf;
  if (reply.status() == pb::Reply::DONE && reply.findings().leaves_size() == 1) {
    const pb::Finding& finding = reply.findings().leaves(0);
    if (finding.kind() == pb::Finding::UNCHANGED) leaf = held;
    if (finding.kind() == pb::Finding::REPLACED) leaf = tree::Node::parse(finding.node());
  }
  if (leaf && !leaf->is_leaf()) leaf = {};
  if (leaf) update(leaf);
  for (pb::Continuation& read : reads) answer(read, leaf.get(), reply);
  return true;
}

// Stores a newer copy. If the leaf's fences have changed, its entry is left to be forgotten, and
// the home will name the new leaves.
void SharedReads::update(const tree::NodeRef& copy) {
  const auto found = first_overlapping(leaves_, copy->low(), high_of);
  if (found == leaves_.end() || !is_below(found->first, copy->high())) return;
  Leaf& leaf = found->second;
  leaf.copy = copy;
  const bool has_same_fences = found->first == copy->low() && leaf.high == copy->high();
  leaf.forget_at = has_same_fences ? clock_.now() + kLeafLife : Instant{};
}

// Answers a read as the home would have, with all that the home had to tell the caller.
void SharedReads::answer(pb::Continuation& read, const tree::Node* leaf,
                         const pb::Reply& from_home) {
  if (from_home.status() == pb::Reply::DONE && (leaf == nullptr || !ends_in(*leaf, read, 0))) {
    RT_REACHED("relay: a read went beyond the leaf that was checked for it");
    return pass_on(read);
  }
  if (leaf != nullptr && transport_.is_full()) {
    RT_REACHED("bound: a relay's answers in a turn");
    return pass_on(read);
  }
  reply_.Clear();
  reply_.set_call(read.call());
  reply_.add_path(read.path(0));
  reply_.set_relayed(true);
  reply_.set_status(from_home.status());
  reply_.set_congested(from_home.congested());
  reply_.set_crowded_group(from_home.crowded_group());
  if (from_home.has_route()) *reply_.mutable_route() = from_home.route();
  if (from_home.has_leader()) *reply_.mutable_leader() = from_home.leader();
  if (leaf != nullptr) {
    RT_REACHED("relay: a read was answered from a checked copy");
    counters_.shared_reads++;
    if (is_lookup(read)) {
      look_up(*leaf, read.key(), reply_);
    } else {
      ChunkWriter(read, *reply_.mutable_chunk()).cross(*leaf);
    }
    // A home that has only just begun to watch a leaf knows of no writes to it, and that advice
    // would make every caller copy the leaf.
    const pb::Finding& finding = from_home.findings().leaves(0);
    if (finding.has_writes_per_s() && finding.kind() == pb::Finding::UNCHANGED) {
      advise(*leaf, finding.writes_per_s(), *reply_.mutable_advice());
    }
  }
  shipper_.pass_back(reply_);
}

void SharedReads::pass_on(pb::Continuation& read) {
  if (!shipper_.relay(read)) shipper_.refuse(read, pb::Reply::UNAVAILABLE);
}

}  // namespace roamtree::walk
