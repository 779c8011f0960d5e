// For the crash test: uses a real data directory as a server would, and keeps track of what the
// directory has promised. Everything that is written is named by a version number, never reused,
// from which its bytes follow.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <iterator>
#include <map>
#include <set>
#include <stdexcept>

#include "store/log.h"
#include "store/test_disks.h"

namespace roamtree::store {

// What must be found after a crash at one moment.
struct Promises {
  // The last version that was acknowledged or read, and any that is being written.
  using Possible = std::set<uint64_t>;
  static constexpr uint64_t kAbsent = 0;
  static constexpr uint64_t kEmptyStore = 1;

  Possible identity = {kAbsent};
  std::map<GroupId, Possible> stores = {{GroupId{1}, {kAbsent}}, {GroupId{2}, {kAbsent}}};
  // All that were appended. A replay is a stretch of them that covers [log_released, log_durable).
  std::vector<uint64_t> log;
  size_t log_released = 0;
  size_t log_durable = 0;
  // The next start is to find a hole in the log, and no later one.
  bool log_has_rotted = false;
  // The version of a group's store that is in its place, or else in the quarantine.
  std::map<GroupId, uint64_t> kept;
  uint64_t last_version = kEmptyStore;
};

struct BrokenPromise : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Every call waits for the disk, and throws BrokenPromise if anything is amiss.
class Workload {
 public:
  // Makes a change to the promises, at a moment when the files are not changing.
  using Update = std::function<void(absl::FunctionRef<void()>)>;

  // `rig` lends its queue of callbacks.
  Workload(RealTestDisk& rig, Format format, Promises& promises, Update update)
      : rig_(rig), format_(format), promises_(promises), update_(std::move(update)) {}
  ~Workload() {
    stores_.clear();
    log_.reset();
    rig_.disk.reset();
  }

  // A server acts on whatever it finds at its start, so that is promised from then on.
  void start(const std::filesystem::path& directory) {
    auto opened = open_directory(directory, rig_.poster(), {.first_map_bytes = 96 << 10});
    require_ok(opened.status);
    rig_.disk = std::move(opened.value);
    use_format(format_, *rig_.disk);
    const auto [status, identity] = rig_.disk->load_identity();
    require_ok(status);
    settle(promises_.identity, identity ? std::stoul(*identity) : Promises::kAbsent, "identity");
    replay_log();
    const std::vector<GroupId> groups = rig_.disk->list_stores().value;
    for (auto& [group, possible] : promises_.stores) {
      const bool exists = std::ranges::count(groups, group) > 0;
      settle(possible, exists ? open_and_read(group) : Promises::kAbsent, "a store");
    }
    for (const auto& [group, version] : promises_.kept) {
      if (!promises_.stores[group].contains(version)) check_quarantined(group, version);
    }
  }

  void save_identity() {
    const uint64_t version = new_version();
    replace(promises_.identity, version, [&] {
      return rig_.await<Status>(
          [&](auto done) { rig_.disk->save_identity(record_of(version, 700), done); });
    });
  }

  void append(size_t bytes) {
    const uint64_t version = new_version();
    update_([&] { promises_.log.push_back(version); });
    last_position_ = log_->append(kTopGroup, record_of(version, bytes));
    log_->flush();
    while (!log_->is_durable(last_position_)) rig_.step();
    update_([&] { promises_.log_durable = promises_.log.size(); });
  }

  // All but the last record that was appended.
  void release_log() {
    update_([&] { promises_.log_released = promises_.log.size() - 1; });
    log_->release_before(last_position_);
  }

  void create_store(GroupId group) {
    if (stores_.contains(group)) return;
    replace(promises_.stores[group], Promises::kEmptyStore,
            [&] { return rig_.open(stores_[group], group).status; });
  }

  void checkpoint(GroupId group) {
    const uint64_t version = new_version();
    Changes changes{.written = nodes_of(version), .blob = record_of(version, 5000)};
    for (uint64_t id = changes.written.size() + 1; id <= kMostNodes; ++id) {
      changes.freed.push_back(NodeId{id});
    }
    replace(promises_.stores[group], version,
            [&] { return rig_.checkpoint(*stores_[group], changes).status; });
  }

  // Replaces some of many large nodes, which the first such call writes. The blob lists the
  // versions since then, from which each node's follows.
  void checkpoint_some_of_many(GroupId group) {
    const uint64_t version = new_version();
    history_.insert(history_.begin(), version);
    Changes changes{.blob = fmt::format("{} {}", fmt::join(history_, " "), kHistoryMark)};
    for (auto& node : nodes_after(history_)) {
      if (node.second->version() == version) changes.written.push_back(std::move(node));
    }
    replace(promises_.stores[group], version,
            [&] { return rig_.checkpoint(*stores_[group], changes).status; });
  }

  // The source moves on meanwhile.
  void copy_store(GroupId from, GroupId to) {
    std::unique_ptr<CopyReader> reader;
    const uint64_t version = std::stoul(rig_.begin_copy(*stores_[from], reader).value.blob);
    checkpoint(from);
    const std::vector<std::string> chunks = rig_.read_chunks(*reader, 8000).value;
    replace(promises_.stores[to], version,
            [&] { return rig_.install(*stores_[to], chunks).status; });
  }

  // Has the store do all its background work, which changes nothing that is promised.
  void tidy(GroupId group, Format format, bool is_short) {
    use_format(format, *rig_.disk);
    stores_[group]->release_unused(is_short);
    // This follows it on the group's strand.
    require_ok(rig_.await<Status>([&](auto done) {
      rig_.disk->quarantine().run(
          group, [] { return Status{}; }, done);
    }));
  }

  void destroy_store(GroupId group) {
    stores_.erase(group);
    replace(promises_.stores[group], Promises::kAbsent, [&] { return rig_.destroy(group); });
  }

  void quarantine_store(GroupId group) {
    stores_.erase(group);
    const uint64_t version = *promises_.stores[group].begin();
    update_([&] { promises_.kept[group] = version; });
    replace(promises_.stores[group], Promises::kAbsent, [&] {
      return rig_.await<Status>(
          [&](auto done) { rig_.disk->quarantine().add({group}, record_of(version, 700), done); });
    });
  }

  void leave_to_operator(GroupId group) {
    require_ok(rig_.await<Status>([&](auto done) {
      rig_.disk->quarantine().remove({group}, Quarantine::Fate::kLeaveToOperator, done);
    }));
  }

 private:
  // Enough that a store reopens its file to free LMDB's buffers.
  static constexpr uint64_t kMostNodes = 260;
  static constexpr uint64_t kManyNodes = 100;
  static constexpr std::string_view kHistoryMark = "are its history";

  static std::string record_of(uint64_t version, size_t bytes) {
    std::string record;
    while (record.size() < bytes) record += fmt::format("{} ", version);
    return record;
  }

  // Both nodes with pages of their own, and nodes that share LMDB's leaves.
  static std::vector<std::pair<NodeId, tree::NodeRef>> nodes_of(uint64_t version) {
    std::vector<std::pair<NodeId, tree::NodeRef>> nodes;
    if (version == Promises::kEmptyStore) return nodes;
    const uint64_t count = version % 5 == 0 ? kMostNodes : 3 + version % 5;
    for (uint64_t id = 1; id <= count; ++id) {
      nodes.emplace_back(NodeId{id}, make_node(id, version, id <= 3 ? 3000 : 10));
    }
    return nodes;
  }

  // `history` has the latest version first.
  static std::vector<std::pair<NodeId, tree::NodeRef>> nodes_after(
      const std::vector<uint64_t>& history) {
    std::vector<std::pair<NodeId, tree::NodeRef>> nodes;
    for (uint64_t id = 1; id <= kManyNodes; ++id) {
      const auto replaces_it = [&](uint64_t version) {
        return version == history.back() || Random(version * kManyNodes + id).chance(0.25);
      };
      const uint64_t version = *std::ranges::find_if(history, replaces_it);
      nodes.emplace_back(NodeId{id}, make_node(id, version, 7000));
    }
    return nodes;
  }

  static void require(bool condition, const std::string& complaint) {
    if (!condition) throw BrokenPromise(complaint);
  }
  static void require_ok(const Status& status) { require(status.ok(), status.sentence); }

  uint64_t new_version() {
    update_([&] { ++promises_.last_version; });
    return promises_.last_version;
  }

  void replace(Promises::Possible& possible, uint64_t version, absl::FunctionRef<Status()> write) {
    update_([&] { possible.insert(version); });
    require_ok(write());
    update_([&] { possible = {version}; });
  }

  void settle(Promises::Possible& possible, uint64_t found, std::string_view what) {
    require(possible.contains(found),
            fmt::format("{} is at version {}, not one of {}", what, found, possible));
    update_([&] { possible = {found}; });
  }

  uint64_t open_and_read(GroupId group) {
    const auto [status, checkpoint] = rig_.open(stores_[group], group);
    require_ok(status);
    const uint64_t version =
        checkpoint.blob.empty() ? Promises::kEmptyStore : std::stoul(checkpoint.blob);
    std::istringstream blob(checkpoint.blob);
    const auto expected = checkpoint.blob.ends_with(kHistoryMark)
                              ? nodes_after({std::istream_iterator<uint64_t>(blob), {}})
                              : nodes_of(version);
    require(checkpoint.node_count == expected.size(), "a store has the wrong number of nodes");
    std::vector<NodeId> ids;
    for (const auto& [id, node] : expected) ids.push_back(id);
    const auto [read, nodes] = rig_.read(*stores_[group], ids);
    require_ok(read);
    for (size_t i = 0; i < ids.size(); ++i) {
      require(nodes[i] && nodes[i]->bytes() == expected[i].second->bytes(), "a node is wrong");
    }
    return version;
  }

  void check_quarantined(GroupId group, uint64_t version) {
    Quarantine& quarantine = rig_.disk->quarantine();
    const size_t orphans = quarantine.list_orphans().value.size();
    const std::unique_ptr<DamagedStore> store =
        orphans == 0 ? quarantine.open({group}) : quarantine.open_orphan({group});
    // A power cut between the two folders' syncs leaves a note's former name too.
    const size_t listed = orphans == 0 ? quarantine.list().value.size() : orphans;
    require(listed == promises_.kept.size() && store->checkpoint &&
                std::stoul(store->checkpoint->blob) == version &&
                store->note == record_of(version, 700),
            "a store is neither in its place nor in the quarantine");
  }

  void replay_log() {
    log_.emplace(*rig_.disk, LogSettings{4 * kBlockBytes, 8 * kBlockBytes, 1}, require_ok);
    std::vector<uint64_t> replayed;
    const Status status = log_->recover([&](GroupId, LogPosition, std::string_view record) {
      replayed.push_back(std::stoul(std::string(record)));
      require(record == record_of(replayed.back(), record.size()), "a record is wrong");
    });
    require(status.code == (promises_.log_has_rotted ? Status::kDamaged : Status::kOk),
            "the log's recovery said: " + status.sentence);
    const auto stretch = std::ranges::search(promises_.log, replayed);
    const size_t first = stretch.begin() - promises_.log.begin();
    const size_t end = first + replayed.size();
    require(stretch.size() == replayed.size() && first <= promises_.log_released &&
                end >= promises_.log_durable,
            fmt::format("the log replayed {}, and not [{}, {}) of {}", replayed,
                        promises_.log_released, promises_.log_durable, promises_.log));
    update_([&] {
      promises_.log.resize(promises_.log_durable = end);
      promises_.log_has_rotted = false;
    });
  }

  RealTestDisk& rig_;
  const Format format_;
  Promises& promises_;
  const Update update_;
  std::optional<Log> log_;
  LogPosition last_position_{};
  std::vector<uint64_t> history_;
  std::map<GroupId, std::unique_ptr<NodeStore>> stores_;
};

}  // namespace roamtree::store
