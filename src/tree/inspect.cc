#include "tree/inspect.h"

#include <fmt/core.h>

namespace roamtree::tree {
namespace {

// What a parent, or the branch for its root, says of a node.
struct Claim {
  NodeId id = kNoNode;
  uint32_t level = 0;
  KeyRange range;
  Summary summary;
  NodeId right = kNoNode;
};

// `next` is the parent's right neighbour, which only its last child needs.
Claim claim_on_child(const Node& parent, size_t index, const Node* next) {
  Child child = parent.child_at(index);
  Claim claim{child.id, parent.level() - 1, std::move(child.range), parent.child_summary(index)};
  if (index + 1 < parent.count()) {
    claim.right = parent.child_id(index + 1);
  } else if (next != nullptr && !next->is_leaf()) {
    claim.right = next->child_id(0);
  }
  return claim;
}

std::string flaw_of(const Node& node, const Claim& claim) {
  if (std::string_view why; !Node::parse(node.bytes(), &why)) return std::string(why);
  if (node.id() != claim.id) return fmt::format("it calls itself {:x}", raw(node.id()));
  if (node.level() != claim.level) return fmt::format("it says it is at level {}", node.level());
  if (node.low() != claim.range.low || node.high() != claim.range.high) {
    return fmt::format(R"(its fences are "{}" and "{}")", escape(node.low()), escape(node.high()));
  }
  if (node.right() != claim.right) {
    return fmt::format("its right link is {:x}, not {:x}", raw(node.right()), raw(claim.right));
  }
  if (node.summary() != claim.summary) return "the summary kept of it is wrong";
  return "";
}

// Describes how the node differs from the claim, or returns "".
std::string problem_with(const Node& node, const Claim& claim) {
  const std::string flaw = flaw_of(node, claim);
  if (flaw.empty()) return "";
  return fmt::format(R"(Node {:x}, at level {} for the keys from "{}" to "{}", is broken: {}.)",
                     raw(claim.id), claim.level, escape(claim.range.low), escape(claim.range.high),
                     flaw);
}

void count_leaf(const Node& leaf, std::string_view cursor, Inspection& inspection) {
  inspection.rows += leaf.count() - leaf.lower_bound(cursor);
  if (leaf.low() < cursor) return;
  inspection.leaves++;
  inspection.leaf_bytes += leaf.size();
}

// Carries on past a missing leaf, so that all are asked for.
std::optional<Inspection> inspect_leaves(NodeSource& source, const Branch& branch,
                                         const Node& parent, const Node* next,
                                         std::string_view cursor) {
  Inspection inspection{.next = std::string(parent.high())};
  bool complete = true;
  for (size_t index = parent.child_index({cursor}); index < parent.count(); ++index) {
    const Node* leaf = source.get(parent.child_id(index));
    complete &= leaf != nullptr;
    if (!complete) continue;
    std::string problem = problem_with(*leaf, claim_on_child(parent, index, next));
    if (!problem.empty()) return Inspection{.next = branch.range.high, .problem = problem};
    count_leaf(*leaf, cursor, inspection);
  }
  if (!complete) return std::nullopt;
  return inspection;
}

}  // namespace

std::optional<Inspection> inspect(NodeSource& source, const Branch& branch,
                                  std::string_view cursor) {
  Claim claim{branch.root, branch.root_level, branch.range, branch.summary};
  while (const Node* node = source.get(claim.id)) {
    Inspection inspection{.next = branch.range.high, .problem = problem_with(*node, claim)};
    if (!inspection.problem.empty()) return inspection;
    if (node->is_leaf()) {
      count_leaf(*node, cursor, inspection);
      return inspection;
    }
    const Node* next = nullptr;
    if (node->right() != kNoNode) {
      next = source.get(node->right());
      if (next == nullptr) break;
    }
    if (node->level() == 1) return inspect_leaves(source, branch, *node, next, cursor);
    claim = claim_on_child(*node, node->child_index({cursor}), next);
  }
  return std::nullopt;
}

}  // namespace roamtree::tree
