#include "store/lmdb_audit.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <functional>
#include <optional>
#include <ranges>
#include <span>

#include <absl/container/flat_hash_set.h>

#include "store/bytes.h"
#include "store/lmdb_layout.h"
#include "store/workers.h"

namespace roamtree::store::lmdb {
namespace {

// A leaf, as the branches above it describe it.
struct Leaf {
  PageNumber page;
  // No key in it is lower. Empty for the first of all.
  std::string low;
  bool is_first_child = false;
};

// A value in overflow pages.
struct BigValue {
  PageNumber page;
  uint32_t size;
  std::string key;
};

// Consecutive pages that were read at once. There are no bytes if that failed.
struct Run {
  PageNumber first = 0;
  PageNumber end = 0;
  std::string bytes;
};

size_t leaf_of(const std::vector<Leaf>& leaves, const std::string& key) {
  return std::ranges::upper_bound(leaves, key, {}, &Leaf::low) - leaves.begin() - 1;
}

// Those leaves that LMDB may look into as it makes these edits. An erasure may merge its leaf with
// a neighbour, so each takes it one leaf further. If branches merge too, it reads their first keys.
std::vector<bool> leaves_within_reach(const std::vector<Leaf>& leaves, const Edits& edits) {
  std::vector<bool> reached(leaves.size());
  std::vector<size_t> erasures(leaves.size());
  for (const auto& [key, value] : edits.puts) reached[leaf_of(leaves, key)] = true;
  for (const std::string& key : edits.later_puts) reached[leaf_of(leaves, key)] = true;
  for (const std::string& key : edits.erasures) ++erasures[leaf_of(leaves, key)];
  if (edits.erasures.empty()) return reached;

  const auto spread = [&](auto indexes) {
    size_t reach = 0;
    for (const size_t index : indexes) {
      reach += erasures[index];
      if (reach > 0 || leaves[index].is_first_child) reached[index] = true;
      if (reach > 0 && erasures[index] == 0) --reach;
    }
  };
  const auto all = std::views::iota(size_t{0}, leaves.size());
  spread(all);
  spread(all | std::views::reverse);
  return reached;
}

class Audit {
 public:
  using ReadAt = absl::FunctionRef<bool(uint64_t offset, size_t size, std::string& bytes)>;

  // `read_at` must outlive this.
  Audit(const File& file, ReadAt read_at) : read_at_(read_at), file_bytes_(file.readable_bytes()) {}

  std::string_view of_everything(VisitEntry visit) {
    if (const std::string_view flaw = check_bookkeeping(); !flaw.empty()) return flaw;
    if (!walk(newer_.main, visit)) return "its index is not sound";
    return check_length();
  }

  std::string_view below(const std::string& end, VisitEntry visit, uint64_t& commit) {
    if (const std::string_view flaw = check_bookkeeping(); !flaw.empty()) return flaw;
    commit = newer_.transaction;
    return walk_below(end, visit) ? check_length() : "its index is not sound";
  }

  std::string_view of_entries(const std::vector<std::string>& keys, VisitEntry visit) {
    if (const std::string_view flaw = check_bookkeeping(); !flaw.empty()) return flaw;
    return walk_to(keys, visit) ? "" : "its index is not sound";
  }

  std::string_view ahead_of(const Edits& edits) {
    if (const std::string_view flaw = check_bookkeeping(); !flaw.empty()) return flaw;
    return walk_ahead_of(edits) ? "" : "its index is not sound";
  }

  std::string_view of_free_pages(bool keeps_older_commit, FreePages& free) {
    on_free_page_ = [&](uint64_t commit, PageNumber page) {
      if (commit < newer_.transaction || !keeps_older_commit) free.numbers.push_back(page);
    };
    const std::string_view flaw = ahead_of({});
    if (!flaw.empty()) return flaw;
    free.page_bytes = page_bytes_;
    // A commit that failed may have written beyond the last page.
    for (PageNumber page = newer_.last_page + 1; page < file_bytes_ / page_bytes_; ++page) {
      free.numbers.push_back(page);
    }
    std::ranges::sort(free.numbers);
    return "";
  }

 private:
  std::string_view check_bookkeeping() {
    if (!read_metas()) return "its first two pages are not sound";
    claimed_.resize(newer_.last_page + 1);
    return check_free_list() ? "" : "its list of free pages is not sound";
  }

  std::string_view check_length() const {
    const auto unclaimed = static_cast<uint64_t>(std::ranges::count(claimed_, false));
    return unclaimed > file_bytes_ / page_bytes_ ? "its length is not sound" : "";
  }

  // Commits write the two meta pages in turn.
  bool read_metas() {
    std::array<Meta, kMetaPages> metas{};
    std::string bytes;
    for (PageNumber number = 0; number < kMetaPages; ++number) {
      if (!read_at_(number * page_bytes_, sizeof(Meta), bytes)) return false;
      const Meta& meta = metas[number] = tree::load<Meta>(bytes.data());
      page_bytes_ = metas[0].free.page_bytes;
      if (meta.header.kind != Kind::kMeta || meta.magic != kMagic || meta.format != kDataFormat ||
          meta.free.page_bytes != page_bytes_ || !std::has_single_bit(page_bytes_) ||
          page_bytes_ < kMinPageBytes || page_bytes_ > kMaxPageBytes) {
        return false;
      }
    }
    const size_t newer = metas[1].transaction > metas[0].transaction ? 1 : 0;
    newer_ = metas[newer];
    older_ = metas[1 - newer];
    // Free pages at the end may never have been written, but each is listed in the file.
    const PageNumber most_pages = file_bytes_ / sizeof(PageNumber);
    return newer_.transaction == older_.transaction + 1 && newer_.transaction % 2 == newer &&
           newer_.free.flags == (MDB_INTEGERKEY | MDB_NOSUBDIR) && newer_.main.flags == 0 &&
           newer_.last_page < most_pages;
  }

  // The free tree maps each commit's number to the pages that it freed: a count, then the pages in
  // descending order. The last commit freed the root of the one before. If it did not, a damaged
  // number has made the older commit look like the newer.
  bool check_free_list() {
    bool sound = true;
    bool follows_older = newer_.transaction == 1 && older_.main.root == kNoPage;
    const auto check_entry = [&](std::string_view key, std::string_view pages) {
      uint64_t commit = 0;
      uint64_t count = 0;
      sound = sound && key.size() == sizeof commit && take(key, commit) && commit > 0 &&
              commit <= newer_.transaction && take(pages, count);
      for (PageNumber previous = kNoPage, page = 0; sound && count > 0; --count, previous = page) {
        sound = take(pages, page) && page < previous && claim(page);
        if (on_free_page_) on_free_page_(commit, page);
        follows_older |= commit == newer_.transaction && page == older_.main.root;
      }
    };
    return walk(newer_.free, check_entry) && sound && follows_older;
  }

  bool walk(const Tree& tree, VisitEntry visit) {
    if (!list_leaves(tree)) return false;
    return read_entries(
        std::vector<bool>(leaves_.size(), true), [](std::string_view /*key*/) { return true; },
        visit);
  }

  bool walk_to(const std::vector<std::string>& keys, VisitEntry visit) {
    if (!list_leaves(newer_.main) || leaves_.empty()) return false;
    std::vector<bool> wanted(leaves_.size());
    for (const std::string& key : keys) wanted[leaf_of(leaves_, key)] = true;
    const absl::flat_hash_set<std::string_view> sought(keys.begin(), keys.end());
    return read_entries(
        wanted, [&](std::string_view key) { return sought.contains(key); }, visit);
  }

  bool walk_below(const std::string& end, VisitEntry visit) {
    if (!list_leaves(newer_.main) || leaves_.empty()) return false;
    std::vector<bool> wanted(leaf_of(leaves_, end) + 1, true);
    wanted.resize(leaves_.size());
    return read_entries(
        wanted, [&](std::string_view key) { return key < end; }, visit);
  }

  bool read_entries(const std::vector<bool>& wanted,
                    absl::FunctionRef<bool(std::string_view key)> is_sought, VisitEntry visit) {
    std::vector<BigValue> big_values;
    const auto take_cell = [&](const Cell& cell) {
      if (!is_sought(cell.key)) return;
      if (cell.header.flags != kBigValue) return visit(cell.key, cell.value);
      big_values.push_back(big_value_of(cell));
    };
    if (!read_leaves(wanted, take_cell)) return false;
    // Nearly all of the file is these, so they are read in the order in which they lie.
    std::ranges::sort(big_values, {}, &BigValue::page);
    for (std::span rest(big_values); !rest.empty(); rest = rest.subspan(1)) {
      if (rest.front().page >= run_.end) read_run(rest);
      if (!read_big_value(rest.front(), visit)) return false;
    }
    return true;
  }

  // Reads the first of these values at once with those that lie close behind it. If that fails,
  // each is read by itself, since the fault may be in a page between them.
  void read_run(std::span<const BigValue> values) {
    constexpr PageNumber kMostSkippedPages = 16;
    constexpr PageNumber kMostPagesInRun = 256;
    run_.first = run_.end = values.front().page;
    for (const BigValue& big : values) {
      const PageNumber end = big.page + (sizeof(PageHeader) + big.size - 1) / page_bytes_ + 1;
      if (big.page > run_.end + kMostSkippedPages || end - run_.first > kMostPagesInRun) break;
      run_.end = end;
    }
    if (!read_at_(run_.first * page_bytes_, (run_.end - run_.first) * page_bytes_, run_.bytes)) {
      run_.bytes.clear();
    }
  }

  // Of a big value that is replaced or erased, LMDB reads the header, to free its pages.
  bool walk_ahead_of(const Edits& edits) {
    if (!list_leaves(newer_.main) || leaves_.empty()) return false;
    absl::flat_hash_set<std::string_view> keys(edits.erasures.begin(), edits.erasures.end());
    for (const auto& [key, value] : edits.puts) keys.insert(key);
    keys.insert(edits.later_puts.begin(), edits.later_puts.end());
    bool sound = true;
    const auto check_cell = [&](const Cell& cell) {
      if (cell.header.flags != kBigValue || !keys.contains(cell.key)) return;
      sound = sound && claim_big_value(big_value_of(cell), sizeof(PageHeader));
    };
    return read_leaves(leaves_within_reach(leaves_, edits), check_cell) && sound;
  }

  // Reads all the branches.
  bool list_leaves(const Tree& tree) {
    integer_keys_ = (tree.flags & MDB_INTEGERKEY) != 0;
    leaves_.clear();
    run_ = {};
    if (tree.root == kNoPage) return tree.depth == 0;
    return tree.depth != 0 && tree.depth <= kMaxDepth && list_below({tree.root}, tree.depth);
  }

  // `top` is described as its first leaf would be.
  bool list_below(Leaf top, uint16_t height) {
    if (height == 1) {
      const bool ascends = leaves_.empty() || leaves_.back().low < top.low;
      leaves_.push_back(std::move(top));
      return ascends;
    }
    std::string page;
    const std::optional<std::vector<Cell>> cells = read_cells(top.page, Kind::kBranch, page);
    if (!cells || (cells->size() < 2 && !integer_keys_)) return false;
    return std::ranges::all_of(*cells, [&](const Cell& cell) {
      // A branch's first key is never looked at.
      const bool is_first = &cell == &cells->front();
      const PageNumber child = PageNumber{cell.header.flags} << 32 | cell.header.size;
      return list_below({child, is_first ? top.low : ordered(cell.key), is_first}, height - 1);
    });
  }

  // Leaves that are skipped must still have their pages to themselves.
  bool read_leaves(const std::vector<bool>& wanted, absl::FunctionRef<void(const Cell&)> visit) {
    for (size_t index = 0; index < leaves_.size(); ++index) {
      if (!(wanted[index] ? read_leaf(index, visit) : claim(leaves_[index].page))) return false;
    }
    return true;
  }

  // Its keys must ascend, from its own low key to short of the next leaf's.
  bool read_leaf(size_t index, absl::FunctionRef<void(const Cell&)> visit) {
    std::string page;
    const auto cells = read_cells(leaves_[index].page, Kind::kLeaf, page);
    if (!cells) return false;
    std::string floor = leaves_[index].low;
    for (const Cell& cell : *cells) {
      std::string key = ordered(cell.key);
      if (key.empty() || key < floor) return false;
      floor = std::move(key) + '\0';
      visit(cell);
    }
    return index + 1 == leaves_.size() || floor <= leaves_[index + 1].low;
  }

  // In a form that sorts as LMDB sorts it. Empty, which no key is, if it has the wrong size.
  std::string ordered(std::string_view key) const {
    if (!integer_keys_) return std::string(key);
    return key.size() == sizeof(uint64_t) ? std::string(key.rbegin(), key.rend()) : "";
  }

  static BigValue big_value_of(const Cell& cell) {
    return {tree::load<PageNumber>(cell.value.data()), cell.header.size, std::string(cell.key)};
  }

  bool read_big_value(const BigValue& big, VisitEntry visit) {
    const uint64_t bytes = sizeof(PageHeader) + big.size;
    if (bytes > file_bytes_ || !claim_big_value(big, bytes)) return false;
    visit(big.key, std::string_view(buffer_).substr(sizeof(PageHeader)));
    return true;
  }

  // Leaves the first `bytes` of its pages in `buffer_`.
  bool claim_big_value(const BigValue& big, size_t bytes) {
    if (!read_page(big.page, Kind::kOverflow, bytes, buffer_)) return false;
    const auto header = tree::load<PageHeader>(buffer_.data());
    const uint64_t pages = uint64_t{header.upper} << 16 | header.lower;
    for (uint64_t i = 1; i < pages; ++i) {
      if (!claim(big.page + i)) return false;
    }
    return sizeof header + big.size <= pages * page_bytes_;
  }

  // The cells are views into `page`.
  std::optional<std::vector<Cell>> read_cells(PageNumber number, Kind kind, std::string& page) {
    return read_page(number, kind, page_bytes_, page) ? cells_of(page) : std::nullopt;
  }

  bool read_page(PageNumber number, Kind kind, size_t bytes, std::string& page) {
    give_way();
    if (!claim(number)) return false;
    const uint64_t offset_in_run = (number - run_.first) * page_bytes_;
    if (number >= run_.first && offset_in_run + bytes <= run_.bytes.size()) {
      page.assign(run_.bytes, offset_in_run, bytes);
    } else if (!read_at_(number * page_bytes_, bytes, page)) {
      return false;
    }
    const auto header = tree::load<PageHeader>(page.data());
    return header.number == number && header.kind == kind;
  }

  // A page has one use at most, which also rules out cycles.
  bool claim(PageNumber number) {
    if (number < kMetaPages || number >= claimed_.size() || claimed_[number]) return false;
    claimed_[number] = true;
    return true;
  }

  const ReadAt read_at_;
  const uint64_t file_bytes_;
  uint32_t page_bytes_ = 0;
  Meta newer_{};
  Meta older_{};
  std::vector<bool> claimed_;
  std::function<void(uint64_t commit, PageNumber page)> on_free_page_;

  // The state of the tree that is being walked.
  bool integer_keys_ = false;
  std::vector<Leaf> leaves_;
  std::string buffer_;
  Run run_;
};

// Each read is repeated by itself. If only the whole audit were, a disk that fails a few reads at
// random would fail every audit, each time at another place.
auto reader_of(const File& file, decltype(&File::read) read = &File::read) {
  return [&file, read](uint64_t offset, size_t size, std::string& bytes) {
    for (int attempt = 0; attempt < kReadAttempts; attempt++) {
      if ((file.*read)(offset, size, bytes).ok()) return true;
    }
    return false;
  };
}

}  // namespace

std::string_view audit(const File& file, VisitEntry visit) {
  return Audit(file, reader_of(file)).of_everything(visit);
}

std::string_view audit_below(const std::string& end, const File& file, VisitEntry visit,
                             uint64_t& commit) {
  return Audit(file, reader_of(file)).below(end, visit, commit);
}

std::string_view audit_entries(const std::vector<std::string>& keys, const File& file,
                               VisitEntry visit, uint64_t& bytes_read) {
  // O_DIRECT takes only aligned memory. Every read begins at a page.
  const auto read_blocks = [&](uint64_t offset, size_t size, std::string& bytes) {
    bytes_read += (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    return reader_of(file, &File::read_aligned)(offset, size, bytes);
  };
  return Audit(file, read_blocks).of_entries(keys, visit);
}

std::string_view audit_ahead_of(const Edits& edits, const File& file) {
  return Audit(file, reader_of(file)).ahead_of(edits);
}

std::string_view list_free_pages(const File& file, bool keeps_older_commit, FreePages& free) {
  return Audit(file, reader_of(file)).of_free_pages(keeps_older_commit, free);
}

}  // namespace roamtree::store::lmdb
