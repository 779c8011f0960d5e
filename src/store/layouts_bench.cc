// A prototype that compares ways to store scattered changes (journal/store-layouts.md). It has no
// recovery, and only measures: the CPU time and the bytes that a changed row and a cold read cost.
//
//   LAYOUTS_DIR=/some/disk store_bench
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <fstream>

#include "base/check.h"
#include "base/random.h"
#include "store/gentle_sync.h"
#include "store/node_file.h"
#include "tree/in_place.h"

namespace roamtree::store {
namespace {

using tree::NodeRef;
using Written = std::vector<std::pair<NodeId, NodeRef>>;

constexpr size_t kPage = tree::kPageBytes;
constexpr size_t kRowsPerLeaf = 150;
// About what a group has dirty when twelve share the usual bound.
constexpr size_t kChangesPerCheckpoint = 4000;
// Reads come in batches, as in a turn.
constexpr size_t kReadBatch = 16;

class Layout {
 public:
  virtual ~Layout() = default;
  virtual NodeRef read(NodeId id) = 0;
  virtual void prefetch(NodeId /*id*/) {}
  // `extra` is stored in sequence, in the same commit.
  virtual void commit(Written written, std::string extra) = 0;
  virtual uint64_t file_bytes() const = 0;
};

// Today's store.
class InLmdb final : public Layout {
 public:
  explicit InLmdb(const Path& path)
      : file_(path, {}, &saves_, {std::make_shared<Allowance>(1 << 30), buffers()}) {
    RT_CHECK(file_.create(path).ok());
  }
  NodeRef read(NodeId id) override {
    NodeRef node = file_.read_at_once(id);
    return node ? node : file_.read({&id, 1}).value.at(0);
  }
  void commit(Written written, std::string extra) override {
    RT_CHECK(file_.commit({.written = std::move(written), .blob = std::move(extra)}).ok());
  }
  uint64_t file_bytes() const override { return file_.file().stored_bytes(); }

 private:
  static std::shared_ptr<Allowance> buffers() {
    static const auto shared = std::make_shared<Allowance>(64 << 20);
    return shared;
  }
  std::atomic<bool> saves_ = true;
  NodeFile file_;
};

// A plain file of segments, each written whole and in sequence. A cleaner copies the live pages out
// of the emptiest ones. A segment is reused only after the commit that emptied it.
class InSegments final : public Layout {
 public:
  enum Reading { kSystemCall, kPrefetchedCall, kMap };

  InSegments(const Path& path, size_t leaves, double slack, Reading reading)
      : file_(File::open(path, O_RDWR | O_CREAT).value), reading_(reading), table_(leaves + 1) {
    const size_t count =
        static_cast<size_t>(static_cast<double>(leaves) * slack) / kSegmentPages + kReserve;
    live_.assign(count, 0);
    for (size_t segment = count; segment-- > 0;) free_.push_back(segment);
    table_offset_ = count * kSegmentBytes;
    RT_CHECK(file_.allocate(table_offset_).ok());
    if (reading_ == kSystemCall) return;
    map_ = static_cast<char*>(
        ::mmap(nullptr, table_offset_, PROT_READ, MAP_SHARED, file_.descriptor(), 0));
  }
  ~InSegments() override {
    if (map_ != nullptr) ::munmap(map_, table_offset_);
  }

  void prefetch(NodeId id) override {
    if (map_ == nullptr) return;
    const char* page = map_ + table_[raw(id)].page * kPage;
    for (size_t at = 0; at < kPage; at += 64) __builtin_prefetch(page + at, 0, 2);
  }

  NodeRef read(NodeId id) override {
    const Entry entry = table_[raw(id)];
    return tree::Node::read_back(entry.bytes, [&](std::span<char> into) {
      const iovec part{into.data(), into.size()};
      const auto offset = static_cast<off_t>(entry.page * kPage);
      if (reading_ == kMap) {
        std::copy_n(map_ + offset, into.size(), into.data());
      } else if (::preadv2(file_.descriptor(), &part, 1, offset, RWF_NOWAIT) != std::ssize(into)) {
        RT_CHECK(::preadv2(file_.descriptor(), &part, 1, offset, 0) == std::ssize(into));
      }
      return Fingerprint::of(id, {into.data(), into.size()}).checksum == entry.checksum;
    });
  }

  void commit(Written written, std::string extra) override {
    {
      const GentleSync gentle;
      for (const auto& [id, node] : written) {
        append(id, node->bytes(), Fingerprint::of(id, node->bytes()).checksum, extra);
      }
      while (free_.size() + emptied_.size() < kReserve && clean_one(extra)) {
      }
      flush();
      // Besides its own changes, each commit saves a slice of the table, twice as large. So a start
      // reads at most one and a half tables.
      extra.resize(extra.size() + 2 * table_changes_ * sizeof(Entry));
      table_changes_ = 0;
      RT_CHECK(file_.write(table_offset_ + kPage, extra).ok());
      RT_CHECK(::fdatasync(file_.descriptor()) == 0);
    }
    RT_CHECK(file_.write(table_offset_, std::string(kPage, 'r')).ok());
    RT_CHECK(::fdatasync(file_.descriptor()) == 0);
    std::ranges::copy(std::exchange(emptied_, {}), std::back_inserter(free_));
    // Only a mapped page can be prefetched.
    for (const size_t segment : std::exchange(filled_, {})) {
      if (map_ != nullptr) ::madvise(map_ + segment * kSegmentBytes, kSegmentBytes, kPopulateRead);
    }
  }

  uint64_t file_bytes() const override { return file_.stored_bytes(); }

 private:
  static constexpr size_t kSegmentPages = 64;
  static constexpr size_t kSegmentBytes = kSegmentPages * kPage;
  // Room for one commit, with its cleaning.
  static constexpr size_t kReserve = 3 * kChangesPerCheckpoint / kSegmentPages;
  static constexpr int kPopulateRead = 22;
  static constexpr uint32_t kNowhere = UINT32_MAX;
  static constexpr int kNotCleanable = 1 << 20;

  struct Entry {
    uint64_t checksum = 0;
    uint32_t page = kNowhere;
    uint32_t bytes = 0;
  };

  void append(NodeId id, std::string_view bytes, uint64_t checksum, std::string& changes) {
    if (used_pages_ == 0) {
      RT_CHECK(!free_.empty());
      open_ = free_.back();
      free_.pop_back();
      filled_.push_back(open_);
    }
    Entry& entry = table_[raw(id)];
    if (entry.page != kNowhere) release(entry.page / kSegmentPages);
    entry = {checksum, static_cast<uint32_t>(open_ * kSegmentPages + used_pages_),
             static_cast<uint32_t>(bytes.size())};
    changes.append(sizeof id + sizeof entry, 'c');
    table_changes_++;
    live_[open_]++;
    std::ranges::copy(bytes, &buffer_[used_pages_ * kPage]);
    if (++used_pages_ == kSegmentPages) flush();
  }

  void release(size_t segment) {
    if (--live_[segment] == 0 && (segment != open_ || used_pages_ == 0))
      emptied_.push_back(segment);
  }

  void flush() {
    if (std::exchange(used_pages_, 0) == 0) return;
    const auto offset = static_cast<off_t>(open_ * kSegmentBytes);
    RT_CHECK(::pwrite(file_.descriptor(), buffer_.data(), kSegmentBytes, offset) == kSegmentBytes);
  }

  // A page that is copied is checked first, as any other that is read.
  bool clean_one(std::string& changes) {
    if (free_.empty()) return false;
    size_t best = 0;
    int fewest = kNotCleanable;
    for (size_t segment = 0; segment < live_.size(); ++segment) {
      if (live_[segment] == 0 || live_[segment] >= fewest || segment == open_) continue;
      best = segment;
      fewest = live_[segment];
    }
    if (fewest >= static_cast<int>(kSegmentPages)) return false;
    RT_CHECK(::pread(file_.descriptor(), cleaned_.data(), kSegmentBytes,
                     static_cast<off_t>(best * kSegmentBytes)) == kSegmentBytes);
    for (size_t page = 0; page < kSegmentPages; ++page) {
      const char* start = &cleaned_[page * kPage];
      const auto id = tree::load<NodeId>(start + sizeof(uint64_t));
      if (raw(id) >= table_.size()) continue;
      const Entry entry = table_[raw(id)];
      if (entry.page != best * kSegmentPages + page) continue;
      const std::string_view bytes(start, entry.bytes);
      RT_CHECK(Fingerprint::of(id, bytes).checksum == entry.checksum);
      append(id, bytes, entry.checksum, changes);
    }
    return true;
  }

  File file_;
  const Reading reading_;
  char* map_ = nullptr;
  std::vector<Entry> table_;
  uint64_t table_offset_ = 0;
  size_t table_changes_ = 0;
  std::vector<int> live_;
  std::vector<size_t> free_;
  std::vector<size_t> emptied_;
  std::vector<size_t> filled_;
  size_t open_ = 0;
  size_t used_pages_ = 0;
  std::string buffer_ = std::string(kSegmentBytes, '\0');
  std::string cleaned_ = std::string(kSegmentBytes, '\0');
};

std::string key_of(uint64_t leaf, uint64_t row) {
  std::string key(16, '\0');
  tree::put_fixed(tree::put_fixed(key.data(), __builtin_bswap64(leaf)), __builtin_bswap64(row));
  return key;
}

// Every value is its leaf's version, in 20 bytes.
std::string value_of(uint64_t version) {
  std::string value(20, 'v');
  tree::put_fixed(value.data(), version);
  return value;
}

NodeRef first_leaf(uint64_t id) {
  std::vector<std::string> keys;
  const std::string value = value_of(0);
  std::vector<tree::Row> rows;
  for (uint64_t row = 0; row < kRowsPerLeaf; ++row) keys.push_back(key_of(id, row));
  rows.reserve(keys.size());
  for (const std::string& key : keys) rows.push_back({key, value});
  return tree::Node::lone_leaf({key_of(id, 0), key_of(id + 1, 0)}, rows, NodeId{id});
}

// One group's store. With room for differences, a checkpoint stores only its changed rows, twice
// over, and keeps them in memory. A sweep in order of ID then merges them into their leaves, as
// fast as it must to stay within that room.
class Group {
 public:
  Group(std::unique_ptr<Layout> layout, size_t leaves, size_t most_differences)
      : layout_(std::move(layout)), versions_(leaves + 1), most_differences_(most_differences) {
    Written written;
    for (uint64_t id = 1; id <= leaves; ++id) {
      written.emplace_back(NodeId{id}, first_leaf(id));
      if (written.size() == kChangesPerCheckpoint || id == leaves) {
        layout_->commit(std::exchange(written, {}), "");
      }
    }
  }

  Layout& layout() { return *layout_; }
  size_t leaves() const { return versions_.size() - 1; }

  NodeRef read(NodeId id) {
    NodeRef leaf = layout_->read(id);
    if (const auto found = differences_.find(id); found != differences_.end()) {
      for (const Difference& each : found->second) {
        const tree::Row row{{each.key.data(), each.key.size()},
                            {each.value.data(), each.value.size()}};
        RT_CHECK(tree::put_row(leaf, row, each.version));
      }
      benchmark::DoNotOptimize(leaf->checksum());
    }
    RT_CHECK(leaf && leaf->version() == versions_[raw(id)]);
    return leaf;
  }

  // What the loop does, which is the same for every layout and is not timed.
  void change_rows(Random& random) {
    for (size_t count = 0; count < kChangesPerCheckpoint; ++count) {
      const NodeId id{1 + random.below(leaves())};
      NodeRef& leaf = dirty_[id];
      if (!leaf) leaf = read(id);
      const std::string key = key_of(raw(id), random.below(kRowsPerLeaf));
      const std::string value = value_of(++version_);
      RT_CHECK(tree::put_row(leaf, {key, value}, version_));
      Difference& difference = changed_.emplace_back(id, Difference{.version = version_}).second;
      std::ranges::copy(key, difference.key.begin());
      std::ranges::copy(value, difference.value.begin());
    }
    for (const auto& [id, leaf] : dirty_) {
      benchmark::DoNotOptimize(leaf->checksum());
      versions_[raw(id)] = static_cast<uint32_t>(leaf->version());
    }
  }

  void checkpoint() {
    Written written;
    std::string run;
    if (most_differences_ == 0) {
      written.assign(dirty_.begin(), dirty_.end());
    } else {
      for (const auto& [id, difference] : changed_) differences_[id].push_back(difference);
      count_ += changed_.size();
      run.assign(2 * changed_.size() * (sizeof(NodeId) + sizeof(Difference)), 'd');
      sweep(written);
    }
    layout_->commit(std::move(written), std::move(run));
    dirty_.clear();
    changed_.clear();
  }

 private:
  struct Difference {
    uint64_t version = 0;
    std::array<char, 16> key{};
    std::array<char, 20> value{};
  };

  void sweep(Written& written) {
    while (count_ > most_differences_) {
      const NodeId id{1 + swept_++ % leaves()};
      const auto found = differences_.find(id);
      if (found == differences_.end()) continue;
      written.emplace_back(id, read(id));
      count_ -= found->second.size();
      differences_.erase(found);
    }
  }

  std::unique_ptr<Layout> layout_;
  std::vector<uint32_t> versions_;
  const size_t most_differences_;
  uint64_t version_ = 0;
  absl::btree_map<NodeId, NodeRef> dirty_;
  std::vector<std::pair<NodeId, Difference>> changed_;
  absl::flat_hash_map<NodeId, std::vector<Difference>> differences_;
  size_t count_ = 0;
  uint64_t swept_ = 0;
};

double cpu_us() {
  timespec now{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e6 + static_cast<double>(now.tv_nsec) / 1e3;
}

double bytes_written() {
  std::ifstream io("/proc/thread-self/io");
  std::string name;
  double bytes = 0;
  io >> name >> bytes >> name >> bytes;
  return bytes;
}

// A server has twelve groups, which share nothing but its memory. So `groups` of them stand for it.
// A `slack` of zero is LMDB; any other is the plain file's size, in percent of its live pages.
void scattered_changes(benchmark::State& state) {
  constexpr size_t kGroupsOfAServer = 12;
  constexpr size_t kBytesPerDifference = 64;
  const size_t leaves = state.range(0) * 1'000'000 / kRowsPerLeaf / kGroupsOfAServer;
  const double slack = static_cast<double>(state.range(2)) / 100;
  const size_t most_differences = (state.range(3) << 20) / kBytesPerDifference / kGroupsOfAServer;
  const char* parent = std::getenv("LAYOUTS_DIR");
  const Path folder = Path(parent != nullptr ? parent : ".") / "layouts";
  std::filesystem::remove_all(folder);
  std::filesystem::create_directories(folder);

  std::deque<Group> groups;
  for (int64_t number = 0; number < state.range(1); ++number) {
    const Path path = folder / std::to_string(number);
    std::unique_ptr<Layout> layout;
    if (slack == 0) {
      layout = std::make_unique<InLmdb>(path);
    } else {
      layout = std::make_unique<InSegments>(path, leaves, slack,
                                            static_cast<InSegments::Reading>(state.range(4)));
    }
    groups.emplace_back(std::move(layout), leaves, most_differences);
  }

  Random random(1);
  double checkpoint_us = 0;
  double read_us = 0;
  double wall_s = 0;
  // Evicted in turn, so that a read's node is as cold as a cache would leave it.
  std::vector<NodeRef> cache(4096);
  size_t reads = 0;
  const auto run_rounds = [&](size_t rounds) {
    for (size_t round = 0; round < rounds; ++round) {
      for (Group& group : groups) {
        group.change_rows(random);
        const auto began = std::chrono::steady_clock::now();
        checkpoint_us -= cpu_us();
        group.checkpoint();
        checkpoint_us += cpu_us();
        wall_s += std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
        read_us -= cpu_us();
        for (size_t batch = 0; batch < kChangesPerCheckpoint / kReadBatch; ++batch) {
          std::array<std::pair<Group*, NodeId>, kReadBatch> wanted;
          for (auto& [owner, id] : wanted) {
            owner = &groups[random.below(groups.size())];
            id = NodeId{1 + random.below(leaves)};
            owner->layout().prefetch(id);
          }
          for (auto& [owner, id] : wanted) cache[reads++ % cache.size()] = owner->read(id);
        }
        read_us += cpu_us();
      }
    }
  };
  // Until the differences have filled their room, and every page has been written about once more.
  run_rounds((leaves + 3 * most_differences) / kChangesPerCheckpoint);
  checkpoint_us = read_us = wall_s = 0;
  const size_t rounds = 100 / groups.size();
  const double written_before = bytes_written();
  for (auto _ : state) run_rounds(rounds);

  const auto changes = static_cast<double>(rounds * groups.size() * kChangesPerCheckpoint);
  state.counters["change_us"] = checkpoint_us / changes;
  state.counters["wall_us"] = wall_s * 1e6 / changes;
  state.counters["read_us"] = read_us / changes;
  state.counters["written"] = (bytes_written() - written_before) / changes;
  state.counters["space"] =
      static_cast<double>(groups[0].layout().file_bytes()) / static_cast<double>(leaves * kPage);
  groups.clear();
  std::filesystem::remove_all(folder);
}

void layouts(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"millions", "groups", "slack", "differences_mib", "reading"});
  for (const auto& [millions, groups] : {std::pair{50, 6}, std::pair{500, 1}}) {
    for (const int slack : {0, 125, 150}) {
      for (const int mib : {0, 48}) benchmark->Args({millions, groups, slack, mib, 0});
    }
    for (const int reading : {1, 2}) benchmark->Args({millions, groups, 150, 0, reading});
  }
}
BENCHMARK(scattered_changes)->Apply(layouts)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace roamtree::store
