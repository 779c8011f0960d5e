#include "store/simulated/simulated_store.h"

#include <deque>

#include <fmt/format.h>

#include "base/check.h"
#include "store/copy_stream.h"

namespace roamtree::store {
namespace {

Status damaged(GroupId group) {
  return {Status::kDamaged, fmt::format("The node store of group {} is damaged.", raw(group))};
}

Status no_room() { return {Status::kAbandoned, "The disk has no room for a copy."}; }

void apply(Drive::Store& store, Changes changes) {
  const auto erase = [&](NodeId id) {
    const auto old = store.nodes.find(id);
    if (old == store.nodes.end()) return;
    Fingerprint::of(id, old->second->bytes()).remove_from(store.checkpoint);
    store.nodes.erase(old);
  };
  for (auto& [id, node] : changes.written) {
    RT_CHECK(id != kNoNode && node);
    erase(id);
    Fingerprint::of(id, node->bytes()).add_to(store.checkpoint);
    store.nodes.emplace(id, std::move(node));
  }
  for (const NodeId id : changes.freed) erase(id);
  store.checkpoint.blob = std::move(changes.blob);
}

// Reads may outlast their NodeStore, and even the store itself. Nobody hears their results.
const Drive::Store& contents(const Drive& drive, GroupId group) {
  static const Drive::Store kGone;
  const auto found = drive.stores.find(group);
  return found == drive.stores.end() ? kGone : found->second;
}

Result<ScrubStep> scrub_some(const Drive& drive, GroupId group, size_t bytes, NodeId& last) {
  const Drive::Store& store = contents(drive, group);
  if (last == store.rotten) return damaged(group);
  ScrubStep step{.bytes_read = store.checkpoint.blob.size()};
  auto next = store.nodes.upper_bound(last);
  for (size_t taken = 0; next != store.nodes.end() && taken < bytes; ++next) {
    if (next->first == store.rotten) return damaged(group);
    last = next->first;
    taken += next->second->bytes().size();
    step.bytes_read += next->second->bytes().size();
  }
  step.bytes_checked = step.bytes_read;
  step.ends_pass = next == store.nodes.end();
  if (step.ends_pass) last = kNoNode;
  return step;
}

class Reader final : public CopyReader {
 public:
  Reader(Device& device, GroupId group, Done<Result<Checkpoint>> done)
      : device_(device), group_(group) {
    device_.run_in_order(raw(group), step(std::move(done), [this]() -> Result<Checkpoint> {
                           frozen_ = contents(device_.drive, group_);
                           encoder_.emplace(frozen_.checkpoint);
                           return frozen_.checkpoint;
                         }));
  }

  void next(size_t bytes, Done<Result<Chunk>> done) override {
    RT_CHECK(encoder_);
    device_.run(step(std::move(done), [this, bytes]() -> Result<Chunk> {
      const DiskBehaviour& behaviour = device_.behaviour;
      abandoned_ |= device_.random.chance(behaviour.copy_expiry_chance) &&
                    (!behaviour.spares_copies_that_need_no_room || may_need_room());
      if (abandoned_) return no_room();
      return encoder_->next(bytes, [&](NodeId after, std::string& node) -> Result<NodeId> {
        const auto found = frozen_.nodes.upper_bound(after);
        if (found == frozen_.nodes.end()) return kNoNode;
        if (found->first == frozen_.rotten) return damaged(group_);
        node = found->second->bytes();
        return found->first;
      });
    }));
  }

 private:
  bool may_need_room() const {
    return !same_nodes(contents(device_.drive, group_).checkpoint, frozen_.checkpoint);
  }

  // An operation that does `work` and reports it, but only while this reader lives.
  template <typename Outcome, typename Work>
  Device::Operation step(Done<Outcome> done, Work work) {
    auto run = lifetime_.guard([this, done = std::move(done), work](Task& finish) mutable {
      finish = report<Outcome>(lifetime_.guard(std::move(done)), work());
    });
    return [run = std::move(run)]() mutable {
      Task finish = [] {};
      run(finish);
      return finish;
    };
  }

  Device& device_;
  GroupId group_;
  Drive::Store frozen_;
  std::optional<CopyEncoder> encoder_;
  bool abandoned_ = false;
  Lifetime lifetime_;
};

class Writer final : public CopyWriter {
 public:
  Writer(Device& device, GroupId group) : device_(device), group_(group) {}
  ~Writer() override { set_draft_bytes(0); }

  void add(std::string chunk, Done<Status> done) override {
    Result<Changes> changes = decoder_.add(chunk);
    if (changes.ok()) apply(incoming_, std::move(changes.value));
    set_draft_bytes(incoming_.checkpoint.node_bytes);
    device_.run_in_order(raw(group_), [&device = device_, status = changes.status,
                                       done = lifetime_.guard(std::move(done))]() mutable {
      return report<Status>(std::move(done), device.take_space().ok() ? status : no_room());
    });
  }

  void install(Done<Result<Checkpoint>> done) override {
    set_draft_bytes(0);
    device_.run_in_order(raw(group_), [&device = device_, group = group_, copy = decoder_.finish(),
                                       incoming = std::move(incoming_),
                                       done = lifetime_.guard(std::move(done))]() mutable {
      if (!device.take_space().ok()) copy.status = no_room();
      if (copy.ok()) {
        incoming.checkpoint = copy.value;
        copy.status = device.commit([&] { device.drive.stores[group] = std::move(incoming); });
      }
      return report<Result<Checkpoint>>(std::move(done), copy);
    });
  }

 private:
  void set_draft_bytes(uint64_t bytes) {
    device_.draft_bytes += bytes - std::exchange(draft_bytes_, bytes);
  }

  Device& device_;
  GroupId group_;
  uint64_t draft_bytes_ = 0;
  CopyDecoder decoder_;
  Drive::Store incoming_;
  Lifetime lifetime_;
};

class MemorySpool final : public Spool {
 public:
  MemorySpool(Device& device, GroupId group) : device_(device), group_(group) {}

  void push(std::string record, Done<Status> done) override {
    const DiskBehaviour& behaviour = device_.behaviour;
    if (behaviour.full || device_.random.chance(behaviour.copy_expiry_chance)) {
      return finish<Status>(std::move(done), no_room());
    }
    records_.push_back(std::move(record));
    finish<Status>(std::move(done), {});
  }

  void pop(Done<Result<std::string>> done) override {
    RT_CHECK(!records_.empty());
    finish<Result<std::string>>(std::move(done), std::move(records_.front()));
    records_.pop_front();
  }

 private:
  template <typename Outcome>
  void finish(Done<Outcome> done, Outcome outcome) {
    Task task = report<Outcome>(lifetime_.guard(std::move(done)), std::move(outcome));
    device_.run_in_order(Device::kSpoolStrands + raw(group_),
                         [task = std::move(task)]() mutable { return std::move(task); });
  }

  Device& device_;
  GroupId group_;
  std::deque<std::string> records_;
  Lifetime lifetime_;
};

class Store final : public NodeStore {
 public:
  Store(Device& device, GroupId group, Done<Result<Checkpoint>> done)
      : device_(device), group_(group) {
    device.run_in_order(
        raw(group), [&device, group, done = lifetime_.guard(std::move(done))]() mutable {
          auto& stores = device.drive.stores;
          Result<Checkpoint> opened = contents(device.drive, group).checkpoint;
          if (!stores.contains(group)) {
            opened.status = device.commit_if_room([&] { stores[group] = {}; });
          } else if (const auto rotten = stores[group].rotten;
                     rotten && (!device.behaviour.opens_stores_unread || rotten == kNoNode)) {
            opened = damaged(group);
          }
          return report<Result<Checkpoint>>(std::move(done), opened);
        });
  }

  void read(std::vector<NodeId> ids, Done<Result<std::vector<tree::NodeRef>>> done) override {
    using Nodes = Result<std::vector<tree::NodeRef>>;
    device_.run([&drive = device_.drive, group = group_, ids = std::move(ids),
                 done = lifetime_.guard(std::move(done))]() mutable {
      const Drive::Store& store = contents(drive, group);
      std::vector<tree::NodeRef> nodes;
      for (const NodeId id : ids) {
        if (id == store.rotten) return report<Nodes>(std::move(done), damaged(group));
        const auto found = store.nodes.find(id);
        nodes.push_back(found == store.nodes.end() ? tree::NodeRef() : found->second);
      }
      return report<Nodes>(std::move(done), std::move(nodes));
    });
  }

  tree::NodeRef read_at_once(NodeId id) override {
    const Drive::Store& store = contents(device_.drive, group_);
    const auto found = store.nodes.find(id);
    if (found == store.nodes.end() || id == store.rotten) return {};
    const double chance = device_.behaviour.cached_chance;
    return chance > 0 && device_.random.chance(chance) ? found->second : tree::NodeRef();
  }

  bool was_read_whole_at_open() const override { return !device_.behaviour.opens_stores_unread; }

  void scrub(size_t bytes, Done<Result<ScrubStep>> done) override {
    if (device_.behaviour.scrubs_hang) {
      return device_.run_unless_hung(
          50ms, lifetime_.guard([this, bytes, done = std::move(done)]() mutable {
            scrub(bytes, std::move(done));
          }));
    }
    device_.run_in_order(
        raw(group_), [&drive = device_.drive, group = group_, bytes, last = last_scrubbed_,
                      done = lifetime_.guard(std::move(done))]() mutable {
          return report<Result<ScrubStep>>(std::move(done), scrub_some(drive, group, bytes, *last));
        });
  }

  void checkpoint(Changes changes, Done<Result<Checkpoint>> done) override {
    if (device_.behaviour.checkpoints_hang) {
      return device_.run_unless_hung(50ms, lifetime_.guard([this, changes = std::move(changes),
                                                            done = std::move(done)]() mutable {
        checkpoint(std::move(changes), std::move(done));
      }));
    }
    device_.run_in_order(
        raw(group_), [&device = device_, group = group_, changes = std::move(changes),
                      done = lifetime_.guard(std::move(done))]() mutable {
          const Status status =
              device.commit_if_room([&] { apply(device.drive.stores[group], std::move(changes)); });
          Result<Checkpoint> written = contents(device.drive, group).checkpoint;
          written.status = status;
          return report<Result<Checkpoint>>(std::move(done), written);
        });
  }

  std::unique_ptr<CopyReader> read_copy(Done<Result<Checkpoint>> done) override {
    return std::make_unique<Reader>(device_, group_, std::move(done));
  }

  std::unique_ptr<CopyWriter> write_copy() override {
    return std::make_unique<Writer>(device_, group_);
  }

  std::unique_ptr<Spool> make_spool() override {
    return std::make_unique<MemorySpool>(device_, group_);
  }

 private:
  Device& device_;
  GroupId group_;
  std::shared_ptr<NodeId> last_scrubbed_ = std::make_shared<NodeId>(kNoNode);
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<NodeStore> open_simulated_store(Device& device, GroupId group,
                                                Done<Result<Checkpoint>> done) {
  return std::make_unique<Store>(device, group, std::move(done));
}

}  // namespace roamtree::store
