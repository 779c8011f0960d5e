// The real Quarantine: a folder of a data directory (docs/formats/data-directory.md).
#pragma once

#include <array>
#include <mutex>

#include "store/quarantine.h"
#include "store/threaded_stores.h"

namespace roamtree::store {

class QuarantineFolder final : public Quarantine {
 public:
  // Both folders are made when first needed, so a directory that has neither has had no damage.
  static constexpr const char* kFolder = "quarantine";
  static constexpr const char* kOperatorsFolder = "orphans";
  static constexpr std::string_view kStoreSuffix = ".lmdb";
  static constexpr std::string_view kNoteSuffix = ".entries";

  // `stores` need not have been constructed yet, and must be destroyed first.
  QuarantineFolder(const Path& data_directory, ThreadedStores& stores)
      : folder_(data_directory / kFolder),
        operators_folder_(data_directory / kOperatorsFolder),
        stores_(stores) {}

  // Makes durable the moves into these folders that a killed process left unsynced, and finishes
  // those to `orphans`. Call it before syncing the folder that the files came from.
  static Status settle(const Path& data_directory);
  // Opens the store that lies beside this note, in any folder, only to read it.
  static std::unique_ptr<DamagedStore> open_beside(const Path& note);

  Result<std::vector<QuarantineId>> list() override;
  void add(QuarantineId id, std::string note, Done<Status> done) override;
  void add_note(QuarantineId id, std::string note, Done<Status> done) override;
  void remove(QuarantineId id, Fate fate, Done<Status> done) override;
  void run(GroupId group, Work work, Done<Status> done) override;
  std::unique_ptr<DamagedStore> open(QuarantineId id) override;
  Result<std::vector<QuarantineId>> list_orphans() override;
  std::unique_ptr<DamagedStore> open_orphan(QuarantineId id) override;
  Status add_orphan(QuarantineId id, std::string_view note, const Changes* contents) override;
  Status remove_orphan(QuarantineId id) override;
  Status write_store(GroupId group, std::span<const NodeId> ids, ReadNode read,
                     std::string blob) override;

 private:
  Path path_of(QuarantineId id, std::string_view suffix) const;
  Path path_of_orphan(QuarantineId id, std::string_view suffix) const;
  Status write_note(QuarantineId id, std::string_view note) const;
  Status leave_to_operator(QuarantineId id) const;
  std::mutex& mutex_of(GroupId group) { return mutexes_[raw(group) % mutexes_.size()]; }

  const Path folder_;
  const Path operators_folder_;
  ThreadedStores& stores_;
  // A copy's two files move one after the other, and a rescue opens copies outside their groups'
  // strands. It would take half a copy for one that holds no keys.
  std::array<std::mutex, 64> mutexes_;
};

}  // namespace roamtree::store
