#include "store/lmdb_salvage.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>

#include "store/bytes.h"
#include "store/lmdb_layout.h"

namespace roamtree::store::lmdb {
namespace {

using Visit = absl::FunctionRef<void(const FoundEntry&)>;

// Unlike cells_of, this judges each cell by itself.
std::vector<Cell> readable_cells(std::string_view page, bool is_leaf) {
  std::vector<Cell> cells;
  const size_t end = std::min<size_t>(tree::load<PageHeader>(page.data()).lower, page.size());
  for (size_t slot = sizeof(PageHeader); slot + sizeof(uint16_t) <= end; slot += sizeof(uint16_t)) {
    const size_t begin = tree::load<uint16_t>(&page[slot]);
    std::string_view rest = page.substr(std::min(begin, page.size()));
    CellHeader cell{};
    if (!take(rest, cell)) continue;
    const size_t value_bytes = !is_leaf                  ? 0
                               : cell.flags == kBigValue ? sizeof(PageNumber)
                                                         : cell.size;
    if (cell.key_bytes + value_bytes > rest.size()) continue;
    cells.push_back(
        {cell, rest.substr(0, cell.key_bytes), rest.substr(cell.key_bytes, value_bytes)});
  }
  return cells;
}

// The size of the file's pages, which LMDB chose on the machine that made it. The meta pages state
// it, but may be damaged. Every page begins with its own number, though, and that fits its place in
// the file for one size only.
uint64_t page_bytes_of(const File& file) {
  // More than rows that happen to look like the start of a page could add up to.
  constexpr int kEnoughPages = 8;
  std::map<uint64_t, int> pages_by_size{{kMinPageBytes, 0}};
  const auto best = [&] {
    return *std::ranges::max_element(pages_by_size, {}, [](auto each) { return each.second; });
  };
  std::string bytes;
  const uint64_t most_pages = file.readable_bytes() / kMinPageBytes;
  for (PageNumber number = 1; number < most_pages && best().second < kEnoughPages; ++number) {
    for (uint64_t size = kMinPageBytes; size <= kMaxPageBytes; size *= 2) {
      if (!file.read(number * size, sizeof(PageHeader), bytes).ok()) continue;
      const auto header = tree::load<PageHeader>(bytes.data());
      const auto kind = static_cast<uint16_t>(header.kind);
      const bool is_page = std::has_single_bit(kind) && header.kind <= Kind::kMeta;
      if (is_page && header.number == number) pages_by_size[size]++;
    }
  }
  return best().first;
}

// The file as one of its two meta pages describes it.
class Snapshot {
 public:
  Snapshot(const File& file, PageNumber meta_page)
      : file_(file), seen_(file.readable_bytes() / page_bytes_) {
    std::string bytes;
    if (!file_.read(meta_page * page_bytes_, sizeof(Meta), bytes).ok()) return;
    meta_ = tree::load<Meta>(bytes.data());
    read_free_list();
  }

  Snapshot(const File& file, const Tree& free)
      : file_(file), seen_(file.readable_bytes() / page_bytes_) {
    meta_.free = free;
    meta_.last_page = kNoPage;
    read_free_list();
  }

  bool has_meta_page() const { return meta_.magic == kMagic; }

  // The free list dates a commit too, and one bad byte cannot spoil both.
  uint64_t commit_number() const {
    return knows_free_pages_ ? last_freeing_commit_ : meta_.transaction;
  }

  // Returns whether the tree is damaged.
  bool visit_entries(Visit visit) {
    met_damage_ = false;
    walk(meta_.main.root, kMaxDepth, visit);
    if (!knows_free_pages_) return met_damage_;
    for (const PageNumber page : free_) seen_[page] = true;
    visit_unseen(visit);
    return met_damage_;
  }

  void visit_unreached(Visit visit) {
    if (knows_free_pages_) return;
    if (visit_entries([](const FoundEntry& /*reached*/) {})) visit_unseen(visit);
  }

 private:
  void visit_unseen(Visit visit) {
    // Leaves first, since they know their values' keys.
    for (const Kind kind : {Kind::kLeaf, Kind::kOverflow}) {
      for (PageNumber number = kMetaPages; number < seen_.size() && number <= meta_.last_page;
           ++number) {
        if (!seen_[number]) visit_if(kind, number, visit);
      }
    }
  }

  void read_free_list() {
    walk(meta_.free.root, kMaxDepth, [this](const FoundEntry& entry) { note_free_pages(entry); });
    std::ranges::sort(free_);
    knows_free_pages_ = last_freeing_commit_ != 0 && !met_damage_;
  }

  void note_free_pages(const FoundEntry& entry) {
    std::string bytes;
    std::string_view key = entry.key;
    uint64_t commit = 0;
    uint64_t count = 0;
    bool sound = take(key, commit) && entry.size <= file_.readable_bytes() &&
                 file_.read(entry.offset, entry.size, bytes).ok();
    std::string_view pages = bytes;
    sound = sound && take(pages, count);
    // Free pages at the end of the file may never have been written.
    for (PageNumber page = 0; sound && count > 0; --count) {
      sound = take(pages, page) && page <= meta_.last_page;
      if (sound && page < seen_.size()) free_.push_back(page);
    }
    met_damage_ |= !sound;
    last_freeing_commit_ = std::max(last_freeing_commit_, commit);
  }

  void walk(PageNumber number, int depth_left, Visit visit) {
    std::string page;
    if (number >= seen_.size() || seen_[number] || depth_left == 0 || !read(number, page)) {
      met_damage_ = true;
      return;
    }
    seen_[number] = true;
    const auto header = tree::load<PageHeader>(page.data());
    const bool is_leaf = header.kind != Kind::kBranch;
    met_damage_ |= header.number != number || !cells_of(page);
    for (const Cell& cell : readable_cells(page, is_leaf)) {
      if (is_leaf) {
        visit_cell(cell, number * page_bytes_ + (cell.value.data() - page.data()), visit);
      } else {
        walk(PageNumber{cell.header.flags} << 32 | cell.header.size, depth_left - 1, visit);
      }
    }
  }

  void visit_cell(const Cell& cell, uint64_t value_offset, Visit visit) {
    if (cell.header.flags != kBigValue) return visit({cell.key, value_offset, cell.header.size});
    const auto first = tree::load<PageNumber>(cell.value.data());
    met_damage_ |= first >= seen_.size();
    if (first >= seen_.size()) return;
    seen_[first] = true;
    const bool is_freed = knows_free_pages_ && last_freeing_commit_ == meta_.transaction &&
                          std::ranges::binary_search(free_, first);
    visit({cell.key, first * page_bytes_ + sizeof(PageHeader), cell.header.size, is_freed});
  }

  void visit_if(Kind kind, PageNumber number, Visit visit) {
    std::string page;
    if (!read(number, page)) return;
    const auto header = tree::load<PageHeader>(page.data());
    if (header.number != number || header.kind != kind) return;
    if (kind == Kind::kLeaf) return walk(number, 1, visit);
    const uint64_t pages = uint64_t{header.upper} << 16 | header.lower;
    if (pages == 0) return;
    visit({"", number * page_bytes_ + sizeof header, pages * page_bytes_ - sizeof header});
  }

  bool read(PageNumber number, std::string& page) const {
    return file_.read(number * page_bytes_, page_bytes_, page).ok();
  }

  const File& file_;
  const uint64_t page_bytes_ = page_bytes_of(file_);
  Meta meta_{.free = {.root = kNoPage}, .main = {.root = kNoPage}};
  std::vector<bool> seen_;
  std::vector<PageNumber> free_;
  uint64_t last_freeing_commit_ = 0;
  bool met_damage_ = false;
  bool knows_free_pages_ = false;
};

// The last commit that a leaf of the free list names, or zero if the leaf is of the main tree. The
// free list's keys are small little-endian numbers, and the main tree's are big-endian.
uint64_t last_commit_in(const std::vector<Cell>& cells) {
  constexpr uint64_t kMostCommits = uint64_t{1} << 40;
  uint64_t commit = 0;
  for (const Cell& cell : cells) {
    if (cell.key.size() != sizeof commit) return 0;
    commit = tree::load<uint64_t>(cell.key.data());
    if (commit > kMostCommits) return 0;
  }
  return commit;
}

PageNumber meta_page_of(const File& file, Commit commit) {
  const bool second_is_last = Snapshot(file, 1).commit_number() > Snapshot(file, 0).commit_number();
  return second_is_last == (commit == Commit::kLast) ? 1 : 0;
}

}  // namespace

std::vector<uint64_t> guess_free_lists(const File& file) {
  // Each guess costs a pass over the file.
  constexpr size_t kMostGuesses = 8;
  const uint64_t page_bytes = page_bytes_of(file);
  std::multimap<uint64_t, PageNumber, std::greater<>> leaves_by_commit;
  std::multimap<PageNumber, PageNumber> branches_by_last_child;
  std::string page;
  for (PageNumber number = kMetaPages; number < file.readable_bytes() / page_bytes; ++number) {
    if (!file.read(number * page_bytes, page_bytes, page).ok()) continue;
    const auto header = tree::load<PageHeader>(page.data());
    const bool is_leaf = header.kind == Kind::kLeaf;
    if (header.number != number || (!is_leaf && header.kind != Kind::kBranch)) continue;
    const std::vector<Cell> cells = readable_cells(page, is_leaf);
    if (cells.empty()) continue;
    if (!is_leaf) {
      const CellHeader& last = cells.back().header;
      branches_by_last_child.emplace(PageNumber{last.flags} << 32 | last.size, number);
    } else if (const uint64_t commit = last_commit_in(cells); commit != 0) {
      leaves_by_commit.emplace(commit, number);
    }
  }
  std::vector<uint64_t> roots;
  for (const auto& [commit, leaf] : leaves_by_commit) {
    // The root is the newest leaf, or one of the branches above it.
    size_t next = roots.size();
    for (roots.push_back(leaf); next < roots.size() && roots.size() < kMostGuesses; ++next) {
      const auto [begin, end] = branches_by_last_child.equal_range(roots[next]);
      for (auto parent = begin; parent != end; ++parent) roots.push_back(parent->second);
    }
    if (roots.size() >= kMostGuesses) break;
  }
  return roots;
}

bool lacks_meta_page_of_last_commit(const File& file) {
  const Snapshot first(file, 0);
  const Snapshot second(file, 1);
  if (first.has_meta_page() == second.has_meta_page()) return false;
  const uint64_t named = (first.has_meta_page() ? first : second).commit_number();
  return std::ranges::any_of(guess_free_lists(file), [&](uint64_t root) {
    return Snapshot(file, Tree{.root = root}).commit_number() > named;
  });
}

void salvage_by_free_list(const File& file, uint64_t root, Visit visit) {
  Snapshot(file, Tree{.root = root}).visit_entries(visit);
}

bool salvage(const File& file, Commit commit, Visit visit) {
  return Snapshot(file, meta_page_of(file, commit)).visit_entries(visit);
}

void salvage_unreached(const File& file, Commit commit, Visit visit) {
  Snapshot(file, meta_page_of(file, commit)).visit_unreached(visit);
}

}  // namespace roamtree::store::lmdb
