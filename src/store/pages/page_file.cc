#include "store/pages/page_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/check.h"
#include "store/bytes.h"
#include "store/pages/page_file_copy.h"
#include "store/workers.h"

namespace roamtree::store::pages {
namespace {

constexpr std::string_view kWrongNode = "a node is not what was last written";

}  // namespace

Result<bool> PageFile::is_at(const Path& path) {
  const auto [opened, file] = File::open(path, O_RDONLY);
  if (!opened.ok()) return opened;
  for (int attempt = 0; attempt < kReadAttempts; attempt++) {
    size_t pages_read = 0;
    for (uint32_t page = 0; page < kMetaPages; page++) {
      std::string bytes;
      if (!file.read(page * kPageBytes, Meta::encoded_bytes(), bytes).ok()) continue;
      if (Meta::is_marked(bytes)) return true;
      pages_read++;
    }
    if (pages_read == kMetaPages) break;
    if (Status disk = check_that_disk_reads(path); !disk.ok()) return disk;
  }
  return false;
}

Result<Checkpoint> PageFile::open() {
  Result<File> opened = File::open(path_, O_RDWR);
  if (!opened.ok()) return fail(opened.status);
  const File& file = opened.value;
  // If an earlier process was killed inside a commit, that commit may not be durable yet.
  if (Status status = file.sync(); !status.ok()) return fail(status);
  ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);

  const Status status = with_retries([&] {
    const auto [found, metas] = read_metas(file, path_.string());
    if (!found.ok()) return found;
    std::optional<Version> last = Version::read(file, metas[0], /*needs_both=*/true, allowance_);
    if (!last) return damaged("its record is not sound");
    last->earlier_meta = metas[1];
    publish(std::move(*last));
    was_read_whole_at_open_ = version_->checkpoint.node_bytes < most_bytes_read_at_open_;
    ScrubStep step;
    return was_read_whole_at_open_ ? check_segments(file, 0, version_->segments.size(), step)
                                   : check_frame(file);
  });
  if (!status.ok()) return fail(status);
  file_ = std::move(opened.value);
  has_meta_pages_ = true;
  return version_->checkpoint;
}

Status PageFile::create(const Path& draft) {
  // Another draft may still have the old file open, so it is not written over.
  if (Status status = remove_file(draft); !status.ok()) return fail(status);
  Result<File> created = File::open(draft, O_RDWR | O_CREAT);
  if (!created.ok()) return fail(created.status);
  file_ = std::move(created.value);
  file_.name_in_errors(path_);
  ::posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  return {};
}

Result<std::shared_ptr<const Version>> PageFile::last_version() {
  const std::lock_guard lock(mutex_);
  if (!failure_.ok()) return failure_;
  return version_;
}

Result<std::vector<tree::NodeRef>> PageFile::read(std::span<const NodeId> ids) {
  std::vector<tree::NodeRef> nodes;
  const Status status = with_retries([&] {
    // A flaw counts only if no commit has come meanwhile, which could have reused the place.
    for (std::shared_ptr<const Version> tried;;) {
      auto [failure, version] = last_version();
      if (!failure.ok()) return failure;
      if (version == tried) return damaged(kWrongNode);
      if (try_to_read(*version, ids, nodes)) return Status{};
      tried = std::move(version);
    }
  });
  if (!status.ok()) return fail(status);
  return nodes;
}

bool PageFile::try_to_read(const Version& version, std::span<const NodeId> ids,
                           std::vector<tree::NodeRef>& nodes) const {
  std::vector<Ref> refs(ids.size());
  NodeTable::Entries scratch;
  for (size_t i = 0; i < ids.size(); i++) {
    const NodeTable::Block* block = version.table.block_from(ids[i]);
    if (block == nullptr) continue;
    const NodeTable::Entries* entries = block->load(file_, scratch);
    if (entries == nullptr) return false;
    refs[i] = block->find(*entries, ids[i]);
  }
  if (refs.size() > 1) request_items(file_, refs);
  nodes.assign(ids.size(), {});
  std::string bytes;
  for (size_t i = 0; i < ids.size(); i++) {
    if (refs[i].is_null()) continue;
    if (read_item(file_, refs[i], ids[i], bytes)) nodes[i] = tree::Node::parse(bytes);
    if (!nodes[i]) return false;
  }
  return true;
}

tree::NodeRef PageFile::read_at_once(NodeId id) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !failure_.ok()) return {};
  // The lock is kept, since a reference to the version could turn out to be the last.
  const NodeTable::Block* block = version_->table.block_from(id);
  const Ref ref = block == nullptr ? Ref{} : block->find_if_cached(file_, id);
  lock.unlock();
  if (ref.is_null()) return {};
  // Only valid nodes are ever stored, and the checksum shows that these are that node's bytes.
  return tree::Node::read_back(ref.place.size(), [&](std::span<char> bytes) {
    return file_.read_if_cached(ref.place.offset() + kItemHeaderBytes, bytes) &&
           checksum({bytes.data(), bytes.size()}, raw(id)) == ref.checksum;
  });
}

void PageFile::expect_read(NodeId id) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) version_->table.expect(id);
}

Status PageFile::check_frame(const File& file) const {
  const auto [status, metas] = read_metas(file, path_.string());
  if (!status.ok()) return status;
  if (metas != std::array{version_->meta, version_->earlier_meta}) {
    return damaged("its meta pages are not what was last written");
  }
  const Result<uint64_t> size = file.size();
  if (!size.ok()) return size.status;
  return size.value < version_->segments.end_offset() ? damaged("it is cut short") : Status{};
}

// Segments that still have their room come first, since the disk may have no other.
Commit::Plan PageFile::plan_commit() {
  const SegmentMap& segments = version_->segments;
  Commit::Plan plan{.is_pinned = std::vector<bool>(segments.size()), .allowance = allowance_};
  std::erase_if(copies_, [](const auto& held) { return held.expired(); });
  for (const auto& held : copies_) {
    if (const std::shared_ptr<PinnedCopy> copy = held.lock()) copy->mark_pinned(plan.is_pinned);
  }
  for (size_t number = segments.size(); number-- > 0;) {
    if (segments[number].is_free() && number != version_->head && !plan.is_pinned[number]) {
      plan.free.push_back(number);
    }
  }
  std::ranges::stable_partition(
      plan.free, [&](size_t number) { return release_.has_released(number, segments[number]); });
  return plan;
}

// Less dead room means more copying, so it is given up only as the disk fills. A server has about
// a dozen stores, which share what is spare.
uint64_t PageFile::allowed_dead_bytes() const {
  constexpr uint64_t kShareOfSpareDivisor = 16;
  const Space space = space_at(path_.parent_path());
  const uint64_t spare = space.free_bytes - std::min(space.free_bytes, space.reserve_bytes());
  const uint64_t live = version_->segments.live_bytes();
  return std::clamp(spare / kShareOfSpareDivisor, live / 8, live / 2);
}

bool PageFile::abandon_copies_that_hold_room() {
  bool has_freed = false;
  for (const auto& held : copies_) {
    const std::shared_ptr<PinnedCopy> copy = held.lock();
    has_freed |= copy != nullptr && copy->abandon_if_it_holds_room(version_->segments);
  }
  return has_freed;
}

Result<Checkpoint> PageFile::commit_if_room(const Changes& changes, bool /*with_spare_record*/) {
  const Patience patience(changes.can_wait.get());
  if (Status failure = last_version().status; !failure.ok()) return failure;
  // A copy that filled the disk would make the log's next write fail.
  const Space space = space_at(path_.parent_path());
  if (space.free_bytes < space.reserve_bytes() / 4) abandon_copies_that_hold_room();

  Commit::Plan plan = plan_commit();
  plan.allowed_dead_bytes = allowed_dead_bytes();
  bool has_cleaned = false;
  Status status = write(changes, plan, has_cleaned);
  if (status.code == Status::kNoRoom && (abandon_copies_that_hold_room() || has_cleaned)) {
    status = write(changes, plan_commit(), has_cleaned);
  }
  if (status.code == Status::kNoRoom) {
    release_.note_lack_of_room();
    return status;
  }
  if (!status.ok()) return fail(status);
  return version_->checkpoint;
}

Status PageFile::add_to_draft(const Changes& changes) {
  RT_CHECK(!has_meta_pages_);
  if (Status failure = last_version().status; !failure.ok()) return failure;
  Commit::Plan plan = plan_commit();
  plan.writes_roots = false;
  plan.allowed_dead_bytes = allowed_dead_bytes();
  bool has_cleaned = false;
  Status status = write(changes, plan, has_cleaned);
  if (status.code == Status::kNoRoom) status.code = Status::kFatal;
  return status.ok() ? status : fail(status);
}

Status PageFile::write(const Changes& changes, const Commit::Plan& plan, bool& has_cleaned) {
  std::optional<Commit> commit;
  Status status = with_retries([&] {
    if (Status frame = has_meta_pages_ ? check_frame(file_) : Status{}; !frame.ok()) return frame;
    const Status written = commit.emplace(file_, *version_, plan).write(changes);
    has_cleaned = commit->has_cleaned();
    return written.code == Status::kDamaged ? damaged(written.sentence) : written;
  });
  if (status.ok() && plan.writes_roots) status = make_durable(commit->next());
  if (!status.ok()) return status;
  if (!changes.written.empty()) release_.note_commit(commit->written_bytes());
  publish(std::move(commit->next()));
  return {};
}

void PageFile::publish(Version version) {
  map_memory_.give_back();
  map_memory_.grow_to(version.memory_bytes());
  std::shared_ptr<const Version> next = std::make_shared<Version>(std::move(version));
  const std::lock_guard lock(mutex_);
  version_.swap(next);
}

Status PageFile::make_durable(Version& next) {
  if (!has_meta_pages_) {
    // Both pages take their room now, so that no later meta needs any.
    std::string pages(kMetaPages * kPageBytes, '\0');
    for (const Meta& meta : {next.meta, next.earlier_meta}) {
      pages.replace(meta.offset(), Meta::encoded_bytes(), meta.encode());
    }
    Status status = waiting_for_room(file_.write(0, pages));
    if (status.ok()) status = file_.sync_data();
    has_meta_pages_ = status.ok();
    return status;
  }
  Status status = file_.sync_data();
  if (status.ok()) status = file_.write(next.meta.offset(), next.meta.encode());
  return status.ok() ? file_.sync_data() : status;
}

Result<std::shared_ptr<CheckpointFile::Copy>> PageFile::begin_copy() {
  auto [failure, version] = last_version();
  if (!failure.ok()) return failure;
  auto copy = std::make_shared<PinnedCopy>(std::static_pointer_cast<PageFile>(shared_from_this()),
                                           std::move(version));
  copies_.push_back(copy);
  return std::shared_ptr<Copy>(std::move(copy));
}

Status PageFile::release_unused(bool is_short, bool with_spare_record) {
  if (Status failure = last_version().status; !failure.ok()) return failure;
  // This leaves what cleaning allows, and the free segments that it makes.
  const uint64_t tolerated = is_short ? 0 : allowed_dead_bytes() * 3 / 2;
  if (!release_.is_under_way()) {
    if (!release_.is_due(file_, version_->segments, tolerated)) return {};
    // A salvage can use the commit before the last. Repeating the last frees that one's items too.
    // With no room even for that, room matters more.
    Status repeated = commit_if_room({.blob = version_->checkpoint.blob}, with_spare_record).status;
    if (!repeated.ok() && repeated.code != Status::kNoRoom) return repeated;
  }
  release_.step(file_, version_->segments, plan_commit().is_pinned, tolerated);
  return {};
}

}  // namespace roamtree::store::pages
