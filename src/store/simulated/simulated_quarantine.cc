#include "store/simulated/simulated_quarantine.h"

#include "store/copy_stream.h"

namespace roamtree::store {
namespace {

class RottenStore final : public DamagedStore {
 public:
  RottenStore(const Drive::Quarantined& kept, const DiskBehaviour& behaviour)
      : behaviour_(behaviour), nodes_(kept.store.nodes) {
    note = kept.note;
    if (fails()) return;
    if (kept.store.rotten) nodes_.erase(*kept.store.rotten);
    if (kept.store.rotten != kNoNode) checkpoint = kept.store.checkpoint;
    Checkpoint found;
    for (const auto& [id, node] : kept.store.nodes)
      Fingerprint::of(id, node->bytes()).add_to(found);
    nodes_add_up =
        checkpoint && nodes_.size() == found.node_count && same_nodes(found, *checkpoint);
    may_hold_old_nodes =
        checkpoint && found.node_count >= checkpoint->node_count && !same_nodes(found, *checkpoint);
  }

  std::vector<NodeId> ids() const override {
    std::vector<NodeId> ids;
    for (const auto& [id, node] : nodes_) ids.push_back(id);
    return ids;
  }

  tree::NodeRef read(NodeId id) const override {
    const auto found = nodes_.find(id);
    return found == nodes_.end() || fails() ? tree::NodeRef() : found->second;
  }

  std::vector<NodeId> unrecorded_ids() const override {
    return checkpoint ? std::vector<NodeId>{} : ids();
  }
  tree::NodeRef read_unrecorded(NodeId id) const override { return read(id); }

 private:
  bool fails() const {
    if (behaviour_.quarantine_is_unreadable) {
      read_error = {Status::kDamaged, "The simulated disk failed to read."};
    }
    return !read_error.ok();
  }

  const DiskBehaviour& behaviour_;
  absl::btree_map<NodeId, tree::NodeRef> nodes_;
};

class SimulatedQuarantine final : public Quarantine {
 public:
  explicit SimulatedQuarantine(Device& device) : device_(device), drive_(device.drive) {}

  Result<std::vector<QuarantineId>> list() override {
    std::vector<QuarantineId> ids;
    for (const auto& [id, kept] : drive_.quarantine) ids.push_back(id);
    return ids;
  }

  void add(QuarantineId id, std::string note, Done<Status> done) override {
    auto work = [this, id, note = std::move(note)] {
      const Status status = device_.commit([&] { drive_.quarantine[id].note = note; });
      if (!status.ok()) return status;
      return device_.commit([&] {
        auto store = drive_.stores.extract(id.group);
        if (store) drive_.quarantine[id].store = std::move(store.mapped());
      });
    };
    run(id.group, std::move(work), std::move(done));
  }

  void add_note(QuarantineId id, std::string note, Done<Status> done) override {
    auto work = [this, id, note = std::move(note)] {
      return device_.commit([&] { drive_.quarantine[id].note = note; });
    };
    run(id.group, std::move(work), std::move(done));
  }

  void remove(QuarantineId id, Fate fate, Done<Status> done) override {
    auto work = [this, id, fate] {
      auto kept = drive_.quarantine.extract(id);
      if (kept && fate == Fate::kLeaveToOperator) {
        drive_.orphans.emplace(id.group, std::move(kept.mapped()));
      }
      return Status{};
    };
    run(id.group, std::move(work), std::move(done));
  }

  void run(GroupId group, Work work, Done<Status> done) override {
    device_.run_in_order(raw(group), [work = std::move(work), done = std::move(done)]() mutable {
      return report(std::move(done), work());
    });
  }

  std::unique_ptr<DamagedStore> open(QuarantineId id) override {
    const auto found = drive_.quarantine.find(id);
    return std::make_unique<RottenStore>(
        found == drive_.quarantine.end() ? Drive::Quarantined{} : found->second, device_.behaviour);
  }

  Result<std::vector<QuarantineId>> list_orphans() override {
    std::vector<QuarantineId> ids;
    for (const auto& [group, kept] : drive_.orphans) {
      ids.push_back({group, !ids.empty() && ids.back().group == group ? ids.back().slot + 1 : 0});
    }
    return ids;
  }

  std::unique_ptr<DamagedStore> open_orphan(QuarantineId id) override {
    const auto found = std::next(drive_.orphans.lower_bound(id.group), id.slot);
    return std::make_unique<RottenStore>(found->second, device_.behaviour);
  }

  Status add_orphan(QuarantineId id, std::string_view note, const Changes* contents) override {
    Drive::Store store;
    if (contents != nullptr) {
      store.checkpoint.blob = contents->blob;
      for (const auto& [node_id, node] : contents->written) {
        store.nodes[node_id] = node;
        Fingerprint::of(node_id, node->bytes()).add_to(store.checkpoint);
      }
    } else if (drive_.stores.contains(id.group)) {
      store = drive_.stores.at(id.group);
    } else {
      return {Status::kDamaged, "The group has no store."};
    }
    return device_.commit([&] {
      drive_.orphans.emplace(id.group, Drive::Quarantined{store, std::string(note), id.slot});
    });
  }

  Status remove_orphan(QuarantineId id) override {
    std::erase_if(drive_.orphans, [&](const auto& each) {
      return each.first == id.group && each.second.added_as == id.slot;
    });
    return {};
  }

  Status write_store(GroupId group, std::span<const NodeId> ids, ReadNode read,
                     std::string blob) override {
    Drive::Store store{.checkpoint = {.blob = std::move(blob)}};
    for (const NodeId id : ids) {
      const tree::NodeRef& node = store.nodes[id] = read(id);
      if (!node) return {Status::kDamaged, "A node that was sound can no longer be read."};
      Fingerprint::of(id, node->bytes()).add_to(store.checkpoint);
    }
    return device_.commit([&] { drive_.stores[group] = std::move(store); });
  }

 private:
  Device& device_;
  Drive& drive_;
};

}  // namespace

std::unique_ptr<Quarantine> make_simulated_quarantine(Device& device) {
  return std::make_unique<SimulatedQuarantine>(device);
}

}  // namespace roamtree::store
