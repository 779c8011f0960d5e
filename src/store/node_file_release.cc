// NodeFile::release_unused, by which deleted data gives its disk back.
//
// LMDB never shortens a file. So holes are punched over its free pages, a bounded step at a time.
// That needs no room, moves no data and changes no format, and a crash may undo any part of it.
// LMDB writes a free page before it reads it, and the hole then takes room again like any growth.
// See journal/giving-disk-back.md.
#include <algorithm>

#include "store/node_file.h"
#include "store/workers.h"

namespace roamtree::store {
namespace {

// A file keeps this much unused room, and half its data more unless the disk is short.
constexpr uint64_t kLeastUnusedBytes = 128 << 10;
// A store that is written to has a checkpoint more often than this.
constexpr int kCallsUntilIdle = 40s / NodeStore::kReleaseInterval;
// Each hole is a change to the file system's journal, which the log's syncs share.
constexpr int kMostHolesPerStep = 1024;
constexpr uint64_t kMostBytesPerStep = 64 << 20;

uint64_t beyond(uint64_t bytes, uint64_t allowed) { return bytes - std::min(bytes, allowed); }

}  // namespace

void NodeFile::note_commit(const Changes& changes) {
  measure_unused();
  release_.has_changed = true;
  if (changes.written.empty()) return;
  release_.written_bytes = {release_.written_bytes.back(), 0};
  for (const auto& [id, node] : changes.written) {
    release_.written_bytes.back() += node->pages() * tree::kPageBytes;
  }
  release_.idle_calls = 0;
}

void NodeFile::measure_unused() {
  const uint64_t unused = lmdb_.unused_bytes();
  release_.kept_bytes = std::min(release_.kept_bytes, unused);
  used_bytes_ = beyond(lmdb_.file().stored_bytes(), unused);
  releasable_bytes_ =
      release_.next_page ? UINT64_MAX : beyond(unused, release_.kept_bytes + kLeastUnusedBytes);
}

uint64_t NodeFile::excess_bytes(bool is_short) const {
  return beyond(releasable_bytes_, is_short ? 0 : used_bytes_ / 2);
}

Status NodeFile::release_unused(bool is_short, bool with_spare_record) {
  if (excess_bytes(is_short) == 0) return {};
  if (const std::lock_guard lock(mutex_); !failure_.ok()) return failure_;
  bool keeps_older_commit = true;
  if (!release_.next_page) {
    // A busy store reuses the pages that its last two commits freed.
    if (++release_.idle_calls >= kCallsUntilIdle) release_.written_bytes = {};
    if (excess_bytes(is_short) <= release_.written_bytes.front() + release_.written_bytes.back())
      return {};
    // A salvage can use the commit before the last. Repeating the last frees that one's pages too.
    // With no room even for that, room matters more.
    Status repeated = commit_if_room({.blob = checkpoint_.blob}, with_spare_record).status;
    keeps_older_commit = repeated.code != Status::kNoRoom;
    if (!repeated.ok() && keeps_older_commit) return repeated;
    release_.next_page = 0;
    release_.has_changed = false;
  }
  Status status = punch_free_pages(keeps_older_commit);
  if (!keeps_older_commit) {
    release_.next_page.reset();
  } else if (!release_.next_page && !release_.has_changed) {
    release_.kept_bytes = lmdb_.unused_bytes();
  }
  measure_unused();
  return status;
}

Status NodeFile::punch_free_pages(bool keeps_older_commit) {
  lmdb::FreePages free;
  const Status listed = with_retries([&] {
    free = {};
    return status_of(lmdb::list_free_pages(lmdb_.file(), keeps_older_commit, free));
  });
  if (!listed.ok()) return fail(listed);
  {
    // A read that began before the last commit may still use these pages.
    const std::lock_guard lock(mutex_);
    const std::lock_guard reads_have_ended(map_mutex_);
  }
  const std::vector<uint64_t>& pages = free.numbers;
  auto first = std::ranges::lower_bound(pages, *release_.next_page);
  const auto most_pages = static_cast<ptrdiff_t>(kMostBytesPerStep / free.page_bytes);
  const auto end = first + std::min(pages.end() - first, most_pages);
  for (int holes = 0; first != end && holes < kMostHolesPerStep; holes++) {
    auto last = std::adjacent_find(first, end, [](uint64_t a, uint64_t b) { return a + 1 != b; });
    if (last == end) --last;
    lmdb_.file().punch_hole(*first * free.page_bytes, (*last + 1 - *first) * free.page_bytes);
    first = last + 1;
    give_way();
  }
  release_.next_page = first == pages.end() ? std::nullopt : std::optional(*first);
  return {};
}

}  // namespace roamtree::store
