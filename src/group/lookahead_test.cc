#include "group/lookahead.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/bound.h"
#include "group/test_ids.h"
#include "group/testing.h"

namespace roamtree::group {
namespace {

// A replica with small nodes, so that leaves split and merge within a batch.
template <typename Nodes>
struct BatchReplica {
  BatchReplica() {
    pb::Command command;
    command.set_feature_level(raw(kNewestFeatureLevel));
    nodes.commit(group.apply(command).value().changes);
    command.mutable_begin()->set_node_bytes(256);
    command.mutable_begin()->set_retention_ms(kRetentionMs);
    nodes.commit(group.apply(command).value().changes);
  }

  bool apply(const LoggedWrite& write) {
    if (!group.apply(write, kStartMs, effect)) return false;
    nodes.commit(effect.changes);
    record += fmt::format("{} {};", static_cast<int>(effect.apply_result.status),
                          effect.apply_result.result.SerializeAsString());
    for (const tree::NodeRef& node : effect.changes.written) record += node->bytes();
    for (const tree::LeafChange& change : effect.changes.in_place) {
      record += nodes.MemoryNodes::get(change.leaf)->bytes();
    }
    return true;
  }

  Nodes nodes;
  Group group{kFirstGroup, nodes, ""};
  Effect effect;
  // Every result, and every node as each write left it.
  std::string record;
};

TEST(Lookahead, ChangesNoResultAndNoNode) {
  constexpr std::array kKinds{pb::Write::PUT, pb::Write::INSERT, pb::Write::DELETE,
                              pb::Write::CANCEL};
  Random random(1);
  BatchReplica<tree::MemoryNodes> plain;
  BatchReplica<ForgetfulNodes> looking;
  Lookahead ahead(looking.nodes, looking.group);
  const Bound& pages = **std::ranges::find(
      Bound::all(), "bound: pages in a generation of request IDs", &Bound::name);
  pages.set(40);
  const absl::Cleanup restore = [&] { pages.set(pages.usual()); };
  std::vector<std::string> ids{""};
  uint64_t sequence = 20;
  for (int round = 0; round < 400; ++round) {
    std::string batch = batch_header(kStartMs);
    const uint64_t keys = 1 + random.below(round % 2 == 0 ? 30 : 1000);
    for (uint64_t left = 1 + random.below(60); left > 0; --left, ++sequence) {
      const std::string key = fmt::format("{:04}", random.below(keys));
      const std::string value(random.below(40), 'v');
      // Half of the hints name another key's leaf, and any may be stale by its write's turn.
      const std::string hinted =
          random.chance(0.5) ? key : fmt::format("{:04}", random.below(keys));
      const tree::Branch& branch = plain.group.owned_branches().find({hinted})->branch;
      const NodeId hint = tree::descend(plain.nodes, branch, {hinted})->id();
      // Half of the writes have a caller's ID, and many of those repeat one.
      if (random.chance(0.3)) ids.push_back(make_uuid(kStartMs + round / 4, random));
      const std::string_view id =
          random.chance(0.5) ? ids[0]
                             : ids[ids.size() - 1 - random.below(std::min<size_t>(ids.size(), 20))];
      append_to_batch(
          {.key = key,
           .kind = kKinds[random.below(kKinds.size())],
           .value = value,
           .caller_id = id,
           .session_id = {1 + random.below(round + 1), sequence, sequence - 20, kStartMs},
           .nonce = 1 + random.below(2),
           .leaf_hint = hint},
          batch);
    }
    for (BatchReader reader(batch); std::optional<LoggedWrite> write = reader.next();) {
      write->leaf_hint = kNoNode;
      ASSERT_TRUE(plain.apply(*write));
    }
    looking.nodes.forget_some(random);
    for (size_t position = 0; position < batch.size(); looking.nodes.load()) {
      BatchReader reader(batch, position);
      ahead.begin(reader);
      for (const LoggedWrite* write = ahead.next(); write != nullptr && looking.apply(*write);
           write = ahead.next()) {
        position = ahead.position();
      }
    }
    ASSERT_EQ(std::exchange(looking.record, {}), std::exchange(plain.record, {}));
    ASSERT_EQ(looking.group.save(), plain.group.save());
  }
}

}  // namespace
}  // namespace roamtree::group
