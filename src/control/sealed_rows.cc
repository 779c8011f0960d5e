#include "control/sealed_rows.h"

#include <algorithm>

#include "base/check.h"
#include "base/serialize.h"
#include "home/group_state_machine.h"

namespace roamtree::control {

std::optional<store::Changes> store_of_sealed_rows(replica::Replica& replica, const KeyRange& keys,
                                                   uint64_t cluster) {
  const group::Group& group = home::group_of(replica);
  std::string rows;
  const tree::Branch& sealed = group.owned_branches().find(Position{keys.low})->branch;
  if (!tree::pack_rows(replica.nodes(), sealed, keys, rows)) return std::nullopt;

  pb::SavedGroup saved;
  RT_CHECK(saved.ParseFromString(group.save()));
  tree::Edit edit(replica.nodes(), {saved.next_node(), saved.next_version()}, group.node_bytes(),
                  group.level());
  tree::Branch branch = edit.create(keys);
  if (!edit.put_sorted(branch, rows)) return std::nullopt;

  pb::SavedGroup::OwnedBranch owned = *std::ranges::find(
      saved.owned_branches(), keys.low, [](const auto& each) { return each.branch().low(); });
  group::save_branch(branch, *owned.mutable_branch());
  saved.clear_owned_branches();
  *saved.add_owned_branches() = std::move(owned);
  group::save_branch(edit.create({}), *saved.mutable_request_id_table());
  saved.clear_closed_ids();
  saved.clear_purge_ahead_from();
  saved.clear_sessions();

  const tree::Changes built = edit.finish();
  saved.set_next_node(built.counters.next_node);
  saved.set_next_version(built.counters.next_version);
  const replica::Checkpoint checkpoint{.raft = replica.applied_info(),
                                       .machine = serialize(saved),
                                       .cluster = cluster,
                                       .group = group.id()};
  store::Changes store{.blob = checkpoint.blob(group.level())};
  for (const tree::NodeRef& node : built.written) store.written.emplace_back(node->id(), node);
  return store;
}

}  // namespace roamtree::control
