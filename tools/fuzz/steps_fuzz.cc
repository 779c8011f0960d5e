// Any bytes are safe to read as packed steps, and what is read survives being packed again. Steps
// that a server would admit are safe to apply, and either all take effect or none does. So is any
// visit of a claim, a take or a delete-range that it would admit.
#include <string>

#include "base/check.h"
#include "group/group.h"
#include "tree/memory_nodes.h"
#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree {
namespace {

void apply_to_empty_group(pb::Write::Kind kind, std::string_view key, std::string_view value) {
  tree::MemoryNodes nodes;
  group::Group group(kFirstGroup, nodes, "");
  pb::Command command;
  command.set_time_ms(1'000'000'000);
  command.set_feature_level(raw(kNewestFeatureLevel));
  group.apply(command);
  command.mutable_begin()->set_node_bytes(256);
  command.mutable_begin()->set_retention_ms(1000);
  nodes.commit(group.apply(command).value_or(group::Effect{}).changes);

  const group::LoggedWrite write{
      .key = key, .kind = kind, .value = value, .session_id = {1, 1, 0, command.time_ms()}};
  group::Effect effect;
  RT_CHECK(group.apply(write, command.time_ms(), effect));
  nodes.commit(effect.changes);
  RT_CHECK(nodes.size() == group.node_count());
  RT_CHECK(effect.apply_result.status == pb::Reply::DONE ||
           (effect.apply_result.status == pb::Reply::NO && group.rows() == 0));
}

}  // namespace
}  // namespace roamtree

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::walk;
  const std::string_view packed(reinterpret_cast<const char*>(data), size);
  for (StepReader steps(packed); const std::optional<StepView> step = steps.next();) {
    std::string again;
    append_step(*step, again);
    RT_CHECK(StepReader(again).next() == step);
  }
  using roamtree::pb::Write;
  if (!packed.empty() && are_well_formed_steps(packed)) {
    roamtree::apply_to_empty_group(Write::ATOMIC, first_key_of(packed), packed);
  }
  std::string_view value = packed;
  std::string_view key;
  if (!roamtree::tree::take_sized(value, roamtree::kMaxKeyBytes, key)) return 0;
  for (const Write::Kind kind : {Write::CLAIM, Write::TAKE, Write::DELETE_RANGE}) {
    if (parse_travel(kind, key, value)) roamtree::apply_to_empty_group(kind, key, value);
  }
  return 0;
}
