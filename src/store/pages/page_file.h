// A group's checkpoint in a plain file of checksummed pages, written in sequence
// (docs/formats/data-directory.md, journal/page-files.md).
//
//  - item.h and segment_map.h: the file is a row of segments, and a map says what is live in each.
//  - node_table.h: a table leads from a node's ID to its place and its checksum.
//  - commit.h: a commit appends what has changed, and cleans the emptiest segments.
//  - version.h: it then appends its roots, syncs, and switches to them with one sector.
//  - release.h gives unused room back, and salvage.h reads what is left of a damaged file.
//
// Nothing that is read is believed before a checksum from the meta page's chain has confirmed it.
// So a reader needs no lock on the file: if a later commit has reused what it reads, it sees that,
// and reads again by the later version.
#pragma once

#include <memory>
#include <vector>

#include "store/checkpoint_file.h"
#include "store/directory.h"
#include "store/pages/commit.h"
#include "store/pages/release.h"

namespace roamtree::store::pages {

class PageFile final : public CheckpointFile {
 public:
  // Whether a node store's file is a page file, and not LMDB's. One that is too damaged to tell
  // counts as LMDB's.
  static Result<bool> is_at(const Path& path);

  PageFile(Path path, const DirectorySettings& settings, const Allowances& allowances = {})
      : CheckpointFile(std::move(path)),
        most_bytes_read_at_open_(settings.least_bytes_to_save_fingerprints),
        allowance_(allowances.fingerprints),
        map_memory_(allowances.maps) {}

  Result<Checkpoint> open() override;
  Status create(const Path& draft) override;
  Result<std::vector<tree::NodeRef>> read(std::span<const NodeId> ids) override;
  tree::NodeRef read_at_once(NodeId id) override;
  void expect_read(NodeId id) override;
  const File& file() const override { return file_; }
  Result<Checkpoint> commit_if_room(const Changes& changes, bool with_spare_record) override;
  Status add_to_draft(const Changes& changes) override;
  Result<std::shared_ptr<Copy>> begin_copy() override;
  Result<ScrubStep> scrub(size_t bytes, bool /*with_spare_record*/) override {
    return scrub_as(path_, bytes);
  }
  Status release_unused(bool is_short, bool with_spare_record) override;

  // `scrub`, for a file that has this name for now.
  Result<ScrubStep> scrub_as(const Path& name, size_t bytes);

 private:
  // In store/pages/page_file_copy.h.
  class PinnedCopy;

  // The last version, or the first failure.
  Result<std::shared_ptr<const Version>> last_version();
  bool try_to_read(const Version& version, std::span<const NodeId> ids,
                   std::vector<tree::NodeRef>& nodes) const;
  // Whether the file still has the last version's meta pages, and its length.
  Status check_frame(const File& file) const;
  // Checks the segments in [begin, end).
  Status check_segments(const File& file, size_t begin, size_t end, ScrubStep& step) const;

  Commit::Plan plan_commit();
  uint64_t allowed_dead_bytes() const;
  // Returns whether that frees any segment.
  bool abandon_copies_that_hold_room();
  Status write(const Changes& changes, const Commit::Plan& plan, bool& has_cleaned);
  Status make_durable(Version& next);
  void publish(Version version);

  const uint64_t most_bytes_read_at_open_;
  // For the blocks of the node table.
  const std::shared_ptr<Allowance> allowance_;
  Allowance::Share map_memory_;
  File file_;

  // These are used only by the committing thread.
  bool has_meta_pages_ = false;
  Release release_;
  // The next segment that the scrub's present pass must read, and the end of that pass.
  size_t scrub_from_ = 0;
  size_t scrub_until_ = 0;
  std::vector<std::weak_ptr<PinnedCopy>> copies_;

  // Guarded by `mutex_`. Only the committing thread changes it, so that reads it without the lock.
  std::shared_ptr<const Version> version_ = std::make_shared<Version>();
};

}  // namespace roamtree::store::pages
