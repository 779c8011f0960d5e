// Holds a group's current file, and replaces it: by a copy that has arrived, by its conversion to a
// page file, or by a copy of itself if another program has taken its name.
//
// Any thread may call `file`, `read_at_once` and `expect_read`. The rest runs in the group's
// strand.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "store/conversion.h"
#include "store/threaded_stores.h"

namespace roamtree::store {

class StoreSlot {
 public:
  static constexpr std::string_view kDraftSuffix = ".draft";
  static constexpr std::string_view kConversionSuffix = ".conversion";

  StoreSlot(const ThreadedStores& stores, GroupId group)
      : stores_(stores), path_(stores.path_of_store(group)) {}

  std::shared_ptr<CheckpointFile> file();
  // Takes no reference to the file, which could turn out to be the last.
  tree::NodeRef read_at_once(NodeId id) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock ? file_->read_at_once(id) : tree::NodeRef();
  }
  void expect_read(NodeId id) {
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) file_->expect_read(id);
  }

  // Opens the store, or creates an empty one.
  Result<Checkpoint> open();
  void close();

  // If it could not be created, its first commit says so.
  std::shared_ptr<CheckpointFile> begin_draft() const;
  Result<Checkpoint> install(CheckpointFile& draft, std::string blob);
  // If this fails, the next draft or the next start tries again.
  void discard_draft() const { remove_file(path_with(kDraftSuffix)); }

  Result<Checkpoint> commit(const Changes& changes);
  Result<ScrubStep> scrub(size_t bytes);
  // Does a step of background work: it gives unused room back, or converts the file. Returns true
  // if the next step should follow at once.
  bool tidy(bool is_short);

 private:
  Path path_with(std::string_view suffix) const { return Path(path_).replace_extension(suffix); }
  // Sets `file` even if that cannot be opened, unless not even its format can be told.
  Result<Checkpoint> open_file(std::shared_ptr<CheckpointFile>& file) const;
  // Carries on in a copy of the file, if that has lost its name (store/kept_files.h).
  Status keep_named();
  void begin_conversion();
  void finish_conversion();
  void end_conversion();
  void replace(std::shared_ptr<CheckpointFile> next);

  const ThreadedStores& stores_;
  const Path path_;
  std::optional<Conversion> conversion_;
  Allowance::Share turn_to_convert_{stores_.conversions_};
  // How many calls of `tidy` must pass before another conversion may begin.
  int conversion_pause_ = 0;
  // Set if nobody knows which file has the store's name.
  Status failure_;
  std::mutex mutex_;
  std::shared_ptr<CheckpointFile> file_;
};

}  // namespace roamtree::store
