#include "store/conversion.h"

namespace roamtree::store {
namespace {

// The group's next checkpoint may wait for one step.
constexpr size_t kConversionStepBytes = 4 << 20;

}  // namespace

// Twice the nodes' bytes is about the most that they take in pages, and the room that the commits
// of the meantime need besides.
bool Conversion::fits(const NodeFile& old, const Path& folder) {
  const Space space = space_at(folder);
  return space.free_bytes >= space.reserve_bytes() + 2 * old.checkpoint().node_bytes;
}

Conversion::Conversion(std::shared_ptr<NodeFile> old, std::shared_ptr<pages::PageFile> fresh,
                       Path draft)
    : old_(std::move(old)),
      fresh_(std::move(fresh)),
      draft_(std::move(draft)),
      failure_(fresh_->create(draft_)) {}

Conversion::~Conversion() { remove_file(draft_); }

void Conversion::follow(const Changes& changes) {
  if (!failure_.ok()) return;
  Changes passed{.freed = changes.freed};
  for (const auto& written : changes.written) {
    if (has_all_nodes_ || written.first <= copied_through_) passed.written.push_back(written);
  }
  passed.blob = changes.blob;
  failure_ = has_all_nodes_ ? fresh_->commit(passed).status : fresh_->add_to_draft(passed);
}

Conversion::State Conversion::step() {
  const Space space = space_at(draft_.parent_path());
  if (failure_.ok() && space.free_bytes < space.reserve_bytes()) {
    failure_ = {Status::kNoRoom, "The disk has too little room."};
  }
  if (failure_.ok() && !has_all_nodes_) failure_ = copy_nodes();
  if (failure_.ok() && has_all_nodes_) failure_ = read_back();
  if (failure_.ok() && is_read_back_) failure_ = commit();
  if (!failure_.ok()) return State::kFailed;
  return is_read_back_ ? State::kComplete : State::kUnderWay;
}

Status Conversion::copy_nodes() {
  const auto [listed, ids] = old_->ids_after(copied_through_, kConversionStepBytes);
  if (!listed.ok()) return listed;
  if (ids.empty()) {
    has_all_nodes_ = true;
    return commit();
  }
  auto [read, nodes] = old_->read(ids);
  if (!read.ok()) return read;
  Changes changes;
  for (size_t i = 0; i < ids.size(); i++) changes.written.emplace_back(ids[i], std::move(nodes[i]));
  copied_through_ = ids.back();
  return fresh_->add_to_draft(changes);
}

Status Conversion::read_back() {
  const auto [status, step] = fresh_->scrub_as(draft_, kConversionStepBytes);
  if (!status.ok()) return status;
  if (!step.obstacle.empty()) return {Status::kAbandoned, step.obstacle};
  is_read_back_ = step.ends_pass;
  return {};
}

Status Conversion::commit() {
  const Checkpoint& wanted = old_->checkpoint();
  const auto [status, stored] = fresh_->commit({.blob = wanted.blob});
  if (!status.ok() || stored == wanted) return status;
  return {Status::kAbandoned, "Its copy has other nodes."};
}

}  // namespace roamtree::store
