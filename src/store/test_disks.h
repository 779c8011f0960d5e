// For this folder's tests: the real and the simulated Disk behind one interface, with blocking
// calls.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <fstream>
#include <mutex>
#include <sstream>

#include <gtest/gtest.h>

#include "base/check.h"
#include "store/directory.h"
#include "store/simulated/simulated_disk.h"

namespace roamtree::store {

// A node of about `bytes`, which differs for each ID and version.
inline tree::NodeRef make_node(uint64_t id, uint64_t version, size_t bytes = 3000) {
  const std::string value(bytes / 2, static_cast<char>('a' + version % 26));
  const tree::Row rows[] = {{"a", value}, {"b", value}};
  return tree::Node::lone_leaf({}, rows, NodeId{id}, version);
}

inline std::string contents_of(const std::filesystem::path& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path).rdbuf();
  return bytes.str();
}

// In place, so that a store that has the file open sees it.
inline void overwrite(const std::filesystem::path& path, std::string_view bytes) {
  std::fstream(path, std::ios::in | std::ios::out) << bytes;
  std::filesystem::resize_file(path, bytes.size());
}

// Stands in for a full disk: no file may pass this size.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &before_);
    std::signal(SIGXFSZ, handler_);
  }

 private:
  sighandler_t handler_;
  rlimit before_{};
};

class TestDisk {
 public:
  virtual ~TestDisk() = default;
  // Ends the Disk, and makes another on what it left.
  virtual void restart() = 0;
  // Runs one callback.
  virtual void step() = 0;

  // Calls `start` with a Done, and returns what that is given.
  template <typename Outcome>
  Outcome await(auto start) {
    std::optional<Outcome> outcome;
    start([&](Outcome given) { outcome.emplace(std::move(given)); });
    while (!outcome) step();
    return std::move(*outcome);
  }

  Result<Checkpoint> open(std::unique_ptr<NodeStore>& store, GroupId group = kFirstGroup) {
    store.reset();
    return await<Result<Checkpoint>>([&](auto done) { store = disk->open_store(group, done); });
  }
  Status destroy(GroupId group = kFirstGroup) {
    return await<Status>([&](auto done) { disk->destroy_store(group, done); });
  }
  Result<Checkpoint> checkpoint(NodeStore& store, const Changes& changes) {
    return await<Result<Checkpoint>>([&](auto done) { store.checkpoint(changes, done); });
  }
  Result<std::vector<tree::NodeRef>> read(NodeStore& store, const std::vector<NodeId>& ids) {
    return await<Result<std::vector<tree::NodeRef>>>([&](auto done) { store.read(ids, done); });
  }
  Result<Checkpoint> begin_copy(NodeStore& store, std::unique_ptr<CopyReader>& reader) {
    return await<Result<Checkpoint>>([&](auto done) { reader = store.read_copy(done); });
  }
  Result<std::vector<std::string>> read_chunks(CopyReader& reader, size_t bytes = 20'000) {
    std::vector<std::string> chunks;
    while (true) {
      auto chunk = await<Result<Chunk>>([&](auto done) { reader.next(bytes, done); });
      if (!chunk.ok()) return chunk.status;
      chunks.push_back(std::move(chunk.value.bytes));
      if (chunk.value.last) return chunks;
    }
  }
  Result<Checkpoint> install(NodeStore& store, const std::vector<std::string>& chunks) {
    const std::unique_ptr<CopyWriter> writer = store.write_copy();
    for (const std::string& chunk : chunks) writer->add(chunk, [](const Status&) {});
    return await<Result<Checkpoint>>([&](auto done) { writer->install(done); });
  }

  std::unique_ptr<Disk> disk;
};

class SimulatedTestDisk final : public TestDisk {
 public:
  SimulatedTestDisk() { restart(); }
  ~SimulatedTestDisk() override { disk.reset(); }

  void restart() override {
    disk = std::make_unique<SimulatedDisk>(drive, tasks.scheduler(), random);
  }
  void step() override { RT_CHECK(tasks.step()); }

  Drive drive;
  Random random{1};
  TaskQueue tasks;
};

// What a real disk's node stores are. An LMDB file is the format below feature level 10.
enum class Format { kLmdb, kLmdbWithFingerprints, kPages };

inline void PrintTo(Format format, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << std::array{"Lmdb", "LmdbWithFingerprints", "Pages"}.at(raw(format));
}

inline void use_format(Format format, Disk& disk) {
  if (format == Format::kLmdbWithFingerprints) disk.save_fingerprints();
  if (format == Format::kPages) disk.use_page_files();
}

class RealTestDisk final : public TestDisk {
 public:
  explicit RealTestDisk(const DirectorySettings& initial = {},
                        const std::string& parent = testing::TempDir())
      : settings(initial) {
    std::string name = parent + "roamtree-store-XXXXXX";
    RT_CHECK(::mkdtemp(name.data()) != nullptr);
    path = name;
    restart();
  }
  ~RealTestDisk() override {
    disk.reset();
    std::filesystem::remove_all(path);
  }

  void restart() override {
    disk.reset();
    auto opened = open_directory(path, poster(), settings);
    RT_CHECK(opened.ok());
    disk = std::move(opened.value);
    use_format(format_, *disk);
  }

  // For this disk, and after each restart.
  void use(Format format) { use_format(format_ = format, *disk); }

  void step() override {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, [this] { return !tasks_.empty(); });
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }

  Post poster() {
    return [this](Task task) {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
      posted_.notify_one();
    };
  }

  DirectorySettings settings;
  std::filesystem::path path;

 private:
  Format format_ = Format::kLmdb;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<Task> tasks_;
};

}  // namespace roamtree::store
