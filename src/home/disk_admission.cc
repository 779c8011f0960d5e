#include "home/disk_admission.h"

#include "group/perform.h"
#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree::home {
namespace {

using Row = std::optional<tree::Row>;

// A delete or a bar cannot, and nor can a put that replaces a value by one that is no longer.
bool may_grow_the_rows(const pb::Write& write, const Row& row) {
  if (write.kind() == pb::Write::DELETE || write.kind() == pb::Write::BAR_DATES) return false;
  if (write.kind() == pb::Write::ATOMIC || write.kind() == pb::Write::PREPARE) {
    return walk::may_store_a_value(write.value());
  }
  if (walk::travels(write.kind())) return write.kind() == pb::Write::CLAIM;
  if (write.kind() == pb::Write::LOAD) return true;
  return !row || (write.kind() == pb::Write::PUT && write.value().size() > row->value.size());
}

// Conditions may come with the erasures.
bool only_erases(std::string_view packed) {
  bool erases = false;
  for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
    if (step->kind == walk::StepKind::kErase) {
      erases = true;
    } else if (step->writes() || step->kind == walk::StepKind::kGet) {
      return false;
    }
  }
  return erases;
}

// The record of a write that fails holds the value that it found. A condition on another group's
// key cannot be judged here, and passes.
DiskAdmission admit_conditions(std::string_view packed, Leadership& leadership) {
  for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
    const group::OwnedBranch* owned = leadership.group().owned_branches().find_served(step->key);
    if (step->writes() || owned == nullptr) continue;
    const tree::Node* leaf = tree::descend(leadership.nodes(), owned->branch, {step->key});
    if (leaf == nullptr) return DiskAdmission::kWaitForLeaf;
    const Row row = leaf->find(step->key);
    if (row && (step->kind == walk::StepKind::kExpectAbsent ||
                step->kind == walk::StepKind::kExpectExpiry ||
                (step->kind == walk::StepKind::kExpect && row->value != step->value))) {
      return DiskAdmission::kRefuse;
    }
  }
  return DiskAdmission::kLog;
}

// Whether the write erases rows, and its record holds none of their values.
bool frees_room(const group::LoggedWrite& write, const Row& row) {
  if (write.kind == pb::Write::ATOMIC) return only_erases(write.value);
  if (write.kind == pb::Write::DELETE) return row && !group::returns_value(write, row);
  return write.kind == pb::Write::DELETE_RANGE;
}

}  // namespace

DiskAdmission admit_to_disks(const pb::Continuation& continuation, const tree::Node* leaf,
                             Leadership& leadership) {
  using enum DiskAdmission;
  const replica::Replica& replica = leadership.replica();
  const pb::Write& write = continuation.write();
  if (has_room_on_disks(leadership)) return kLog;
  if (write.kind() == pb::Write::RESOLVE || write.kind() == pb::Write::CANCEL) return kLog;
  if (!replica.full_voters().empty()) return kRefuse;
  if (leaf == nullptr) return kWaitForLeaf;

  Row row = leaf->find(continuation.key());
  // An insert would win against a hold that has ended.
  if (row && tree::has_expired(row->expiry, leadership.time_ms())) row.reset();
  if (may_grow_the_rows(write, row)) return kRefuse;
  if (!write.has_caller_id() || replica.voters_with_room_only_for_deletes().empty()) return kLog;
  const auto logged = group::LoggedWrite::of(continuation.key(), write);
  if (leadership.group().would_answer_unrun(logged)) return kLog;
  if (!frees_room(logged, row)) return kRefuse;
  return write.kind() == pb::Write::ATOMIC ? admit_conditions(write.value(), leadership) : kLog;
}

}  // namespace roamtree::home
