#include "walk/checks.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "walk/continuation.h"
#include "walk/patch.h"

namespace roamtree::walk {
namespace {

const Bound kMostLeaves{"leaves in a check", kMaxLeavesPerCheck, /*least=*/1};

// Enough for one open check and one sent check for each of a few hot homes.
constexpr size_t kMostSpareChecks = 32;
// A check that a backlog has swollen beyond this is not worth keeping for reuse.
constexpr size_t kMostReadsInASpare = 1024;
// An event loop that paces its turns delays an answer by this much even when it has time to spare.
// For any further delay, the next check waits kPausePerDelay times as long.
constexpr Duration kHarmlessDelay = 1ms;
constexpr int kPausePerDelay = 4;
constexpr int kDelaysAveraged = 8;
// The quickest round trip is raised by this much at each check, in case the home has moved further
// away.
constexpr Duration kQuickestDecay = 2us;

void add_read(Check& check, size_t leaf, pb::Continuation& read, bool wants_lease) {
  check.leaves[leaf].reads++;
  check.leaves[leaf].wants_lease |= wants_lease;
  check.timeout_ms = std::max(check.timeout_ms, read.timeout_ms());
  check.reads.push_back({read.call(), leaf, std::unique_ptr<pb::Trace>(read.release_trace())});
}

// Only for the planted bug: `answered` takes the reads of its leaves that came after it left.
void take_later_reads(Check& answered, Check& open) {
  std::erase_if(open.reads, [&](const Check::Read& read) {
    const NodeId id = open.leaves[read.leaf].id;
    const auto leaf = std::ranges::find(answered.leaves, id, &Check::Leaf::id);
    if (id == kNoNode || leaf == answered.leaves.end()) return false;
    answered.reads.push_back({read.call, static_cast<size_t>(leaf - answered.leaves.begin())});
    return true;
  });
}

}  // namespace

const tree::Node* Check::leaf_at(Position at) const {
  const auto found = std::ranges::find_if(
      leaves, [&](const Leaf& leaf) { return leaf.node && leaf.node->covers(at); });
  return found == leaves.end() ? nullptr : found->node.get();
}

bool Checks::join(pb::Continuation& read, const tree::Node* held, bool wants_lease) {
  const GroupId group{read.group()};
  Pipeline& pipeline = pipelines_[group];
  if (held == nullptr && kMostLeaves.is_exceeded_by(++pipeline.without_copy)) return false;
  if (pipeline.open.empty()) busy_.push_back(group);
  waiting_++;
  const NodeId id = held != nullptr ? held->id() : kNoNode;
  for (size_t open = 0; held != nullptr && open < pipeline.open.size(); open++) {
    Check& check = *pipeline.open[open];
    const auto leaf = std::ranges::find(check.leaves, id, &Check::Leaf::id);
    if (leaf == check.leaves.end()) continue;
    add_read(check, leaf - check.leaves.begin(), read, wants_lease);
    return true;
  }
  Check& check = open_check_for(pipeline, read);
  check.leaves.push_back(
      {.node = tree::NodeRef(held), .id = id, .key = read.key(), .before = read.before()});
  add_read(check, check.leaves.size() - 1, read, wants_lease);
  return true;
}

Check& Checks::open_check_for(Pipeline& pipeline, const pb::Continuation& read) {
  const size_t room = settings_.use.shared_checks ? kMostLeaves.value() : 1;
  if (!pipeline.open.empty() && pipeline.open.back()->leaves.size() < room) {
    return *pipeline.open.back();
  }
  if (spare_.empty()) spare_.push_back(std::make_unique<Check>());
  Check& check = *pipeline.open.emplace_back(std::move(spare_.back()));
  spare_.pop_back();
  check.group = GroupId{read.group()};
  check.epoch = read.epoch();
  check.policy = read.policy();
  return check;
}

std::unique_ptr<Check> Checks::take_due(Instant now, pb::Continuation& request) {
  const auto group =
      std::ranges::find_if(busy_, [&](GroupId each) { return due_at(pipelines_[each]) <= now; });
  if (group == busy_.end()) return nullptr;
  Pipeline& pipeline = pipelines_[*group];
  std::unique_ptr<Check> check = std::move(pipeline.open.back());
  pipeline.open.pop_back();
  if (pipeline.open.empty()) {
    busy_.erase(group);
    pipeline.without_copy = 0;
    pipeline.sent_at = now;
    pipeline.is_awaiting_answer = true;
  }
  check->sent_at = now;
  check->recalls_before = recalls_;
  describe(*check, request);
  counters_.version_checks++;
  return check;
}

Instant Checks::next_due() const {
  Instant due = kNever;
  for (const GroupId group : busy_) due = std::min(due, due_at(pipelines_.at(group)));
  return due;
}

Instant Checks::due_at(const Pipeline& pipeline) const {
  if (!settings_.use.paced_checks) return {};
  return pipeline.sent_at + (pipeline.is_awaiting_answer ? settings_.spacing : pipeline.gap);
}

void Checks::note_round_trip(Pipeline& pipeline, Duration took) {
  took = std::min(took, settings_.spacing);
  pipeline.quickest = std::min(pipeline.quickest + kQuickestDecay, took);
  pipeline.delay += (took - pipeline.quickest - pipeline.delay) / kDelaysAveraged;
  const Duration pause = kPausePerDelay * std::max(pipeline.delay - kHarmlessDelay, Duration(0));
  pipeline.gap = std::min(took + pause, settings_.spacing);
  history_.note_round_trip(pipeline.gap);
}

void Checks::describe(Check& check, pb::Continuation& request) {
  request.Clear();
  request.set_key(check.leaves[0].key);
  request.set_before(check.leaves[0].before);
  request.set_group(raw(check.group));
  request.set_epoch(check.epoch);
  request.set_policy(check.policy);
  request.mutable_check()->set_takes_patches(settings_.use.patches);
  for (Check::Leaf& leaf : check.leaves) {
    pb::Check::Leaf& asked = *request.mutable_check()->add_leaves();
    // The answer to the last check may have brought a newer copy.
    if (Copy* copy = cache_.find(kLeaves, leaf.position())) {
      leaf.node = copy->node;
      asked.set_leased_reads(std::exchange(copy->leased_reads, 0));
    }
    asked.set_key(leaf.key);
    asked.set_before(leaf.before);
    asked.set_reads(leaf.reads);
    asked.set_wants_lease(leaf.wants_lease && settings_.use.leases);
    if (!leaf.node) continue;
    asked.set_held_id(raw(leaf.node->id()));
    asked.set_held_version(leaf.node->version());
  }
}

void Checks::settle(Check& check, const pb::Findings& findings, Instant now) {
  note_round_trip(pipelines_[check.group], now - check.sent_at);
  if (planted(Bug::kJoinSentCheck)) {
    for (const auto& open : pipelines_[check.group].open) take_later_reads(check, *open);
  }
  for (int index = 0; index < std::ssize(check.leaves); index++) {
    const pb::Finding& finding =
        index < findings.leaves_size() ? findings.leaves(index) : pb::Finding::default_instance();
    Check::Leaf& leaf = check.leaves[index];
    const Position at = leaf.position();
    leaf.node = confirmed_leaf(check, index, finding);
    if (leaf.node && !(TreeLevel::of(*leaf.node) == kLeaves && leaf.node->covers(at))) {
      leaf.node = {};
    }
    if (finding.kind() == pb::Finding::AS_EARLIER) continue;
    if (!leaf.node || finding.discard()) {
      cache_.erase(kLeaves, at);
      continue;
    }

    Copy copy{.node = leaf.node, .checked = now};
    if (finding.lease_us() != 0 && check.recalls_before == recalls_) {
      copy.leased_until = check.sent_at + std::chrono::microseconds(finding.lease_us());
    } else if (finding.lease_us() != 0) {
      RT_REACHED("lease: a grant was dropped, since a recall may have overtaken it");
    }
    cache_.insert(std::move(copy));
    if (finding.has_writes_per_s()) {
      history_.advise(leaf.node->low(), leaf.node->high(), finding.writes_per_s(), now);
    } else {
      history_.forget(at);
    }
  }
}

tree::NodeRef Checks::confirmed_leaf(const Check& check, size_t index, const pb::Finding& finding) {
  const tree::NodeRef& held = check.leaves[index].node;
  switch (finding.kind()) {
    case pb::Finding::UNCHANGED:
      return held;
    case pb::Finding::PATCHED:
      counters_.patches++;
      return held ? apply_patch(*held, finding.patch()) : tree::NodeRef();
    case pb::Finding::REPLACED:
      counters_.fetches++;
      return tree::Node::parse(finding.node());
    case pb::Finding::AS_EARLIER:
      return finding.earlier() < index ? check.leaves[finding.earlier()].node : tree::NodeRef();
    default:
      return {};
  }
}

void Checks::finish(std::unique_ptr<Check> check) {
  Pipeline& pipeline = pipelines_[check->group];
  if (pipeline.sent_at == check->sent_at) pipeline.is_awaiting_answer = false;
  waiting_ -= check->reads.size();
  if (spare_.size() == kMostSpareChecks || check->reads.size() > kMostReadsInASpare) return;
  check->leaves.clear();
  check->reads.clear();
  check->timeout_ms = 0;
  spare_.push_back(std::move(check));
}

void Checks::end_leases(const pb::Recall& recall) {
  recalls_++;
  cache_.end_leases(recall.low(), recall.high());
}

}  // namespace roamtree::walk
