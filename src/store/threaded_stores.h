// The real node stores: a folder of CheckpointFiles, worked on by threads so that the loop never
// waits.
//
// Everything that changes a group's files runs on that group's strand (store/workers.h), and so in
// the order in which it was requested. The loop's thread never holds the last reference to a
// CheckpointFile, since closing one is slow.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "store/allowance.h"
#include "store/checkpoint_file.h"
#include "store/data_folder.h"
#include "store/directory.h"
#include "store/disk.h"
#include "store/file.h"
#include "store/workers.h"

namespace roamtree::store {

class ThreadedStores {
 public:
  ThreadedStores(Path directory, DataFolder& data_folder, const CompletionQueue& completion_queue,
                 const DirectorySettings& settings);

  // Deletes the files that were being built when an earlier process ended.
  Status remove_drafts() const;

  // As in Disk.
  Result<std::vector<GroupId>> list() const;
  std::unique_ptr<NodeStore> open(GroupId group, Done<Result<Checkpoint>> done);
  void destroy(GroupId group, Done<Status> done);
  void keep_spare_records() { keeps_spare_records_ = true; }
  void save_fingerprints() { saves_fingerprints_ = true; }
  void use_page_files() { uses_page_files_ = true; }
  size_t kept_fingerprint_bytes() const {
    return allowances_.fingerprints->used_bytes() + allowances_.maps->used_bytes();
  }
  // Any thread may ask.
  bool keeps_spare_records() const { return keeps_spare_records_; }

  // For the quarantine, which takes stores away and puts others in their place.
  Path path_of_store(GroupId group) const;
  // In the format that new stores have now.
  std::shared_ptr<CheckpointFile> make_file(const Path& path) const {
    return make_file(path, uses_page_files_);
  }
  void run_on_strand(GroupId group, Quarantine::Work work, Done<Status> done);

 private:
  friend class StoreSlot;
  class Store;
  class Reader;
  class Writer;
  class FileSpool;

  std::shared_ptr<CheckpointFile> make_file(const Path& path, bool is_page_file) const;

  const Path directory_;
  DataFolder& data_folder_;
  const CompletionQueue& completion_queue_;
  const DirectorySettings settings_;
  const Allowances allowances_;
  std::atomic<bool> keeps_spare_records_ = false;
  std::atomic<bool> saves_fingerprints_ = false;
  std::atomic<bool> uses_page_files_ = false;
  // Large stores are converted one at a time, so that the disk needs room for only one more.
  const std::shared_ptr<Allowance> conversions_ = std::make_shared<Allowance>(1);
  Workers readers_;
  Workers writers_;
};

}  // namespace roamtree::store
