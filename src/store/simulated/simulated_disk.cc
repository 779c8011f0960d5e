#include "store/simulated/simulated_disk.h"

#include <algorithm>

#include "base/check.h"
#include "store/simulated/device.h"
#include "store/simulated/simulated_quarantine.h"
#include "store/simulated/simulated_store.h"

namespace roamtree::store {
namespace {

template <typename Map>
auto keys_of(const Map& map) {
  std::vector<typename Map::key_type> keys;
  for (const auto& entry : map) keys.push_back(entry.first);
  return keys;
}

bool take_one(uint64_t& count) {
  if (count == 0) return false;
  --count;
  return true;
}

class SimulatedLogFiles final : public LogFiles {
 public:
  explicit SimulatedLogFiles(Device& device) : device_(device), files_(device.drive.log) {}

  Result<std::vector<FileId>> list() override { return keys_of(files_); }

  Result<uint64_t> settle(FileId file) override {
    files_[file].sync();
    return uint64_t{files_[file].durable.size()};
  }

  Result<std::string> read(FileId file, uint64_t offset, size_t size) override {
    const std::set<uint64_t>& bad = files_[file].unreadable;
    if (take_one(device_.drive.passing_read_errors) ||
        bad.lower_bound(offset) != bad.lower_bound(offset + size)) {
      return Status{Status::kDamaged, "The simulated disk failed to read."};
    }
    return files_[file].durable.substr(offset, size);
  }

  Status cut(FileId file, uint64_t size) override {
    files_[file].durable.resize(size);
    std::erase_if(files_[file].unreadable, [&](uint64_t offset) { return offset >= size; });
    return {};
  }

  void write(FileId file, uint64_t offset, std::string bytes, bool sync,
             Done<Status> done) override {
    RT_CHECK(offset % kBlockBytes == 0 && bytes.size() % kBlockBytes == 0);
    if (device_.behaviour.on_log_write) device_.behaviour.on_log_write();
    device_.run([=, this, bytes = std::move(bytes), done = std::move(done)]() mutable -> Task {
      const bool grows = offset + bytes.size() > files_[file].durable.size();
      if (grows && device_.behaviour.full) return report(std::move(done), device_.take_space());
      if (grows && !device_.find_room().ok()) return report(std::move(done), device_.find_room());
      std::set<uint64_t>& bad = files_[file].unreadable;
      bad.erase(bad.lower_bound(offset), bad.lower_bound(offset + bytes.size()));
      files_[file].unsynced.push_back({offset, std::move(bytes)});
      return [=, this, done = std::move(done)]() mutable {
        done(sync ? sync_file(files_[file]) : Status{});
      };
    });
  }

  void read_back(FileId file, uint64_t offset, size_t size,
                 Done<Result<std::string>> done) override {
    device_.run([=, this, done = std::move(done)]() mutable {
      const auto found = files_.find(file);
      Result<std::string> bytes = Status{Status::kDamaged, "The simulated file is too short."};
      if (found != files_.end()) {
        found->second.sync();
        if (offset + size <= found->second.durable.size()) bytes = read(file, offset, size);
      }
      return report(std::move(done), std::move(bytes));
    });
  }

  void reserve(FileId file, uint64_t size, Done<Result<uint64_t>> done) override {
    device_.run([=, this, done = std::move(done)]() mutable {
      std::string& bytes = files_[file].durable;
      const auto extend = [&] { bytes.resize(std::max<size_t>(bytes.size(), size)); };
      Result<uint64_t> reserved = size;
      reserved.status = device_.commit_if_room(extend);
      uint64_t& held = device_.behaviour.held_log_bytes;
      if (reserved.status.code == Status::kNoRoom && held > 0) {
        // As on a real disk, all the room that is said to be held can be used.
        reserved.value = size = std::min(size, held);
        held -= size;
        extend();
        reserved.status = {};
      }
      return report(std::move(done), reserved);
    });
  }

  uint64_t held_bytes() const override { return device_.behaviour.held_log_bytes; }

  void remove(FileId file, Done<Status> done) override {
    device_.run([=, this, done = std::move(done)]() mutable {
      files_.erase(file);
      return report(std::move(done), Status{});
    });
  }

  void set_aside(FileId file, Done<Status> done) override {
    device_.run([=, this, done = std::move(done)]() mutable {
      device_.drive.orphaned_log.push_back(std::move(files_[file]));
      files_.erase(file);
      return report(std::move(done), Status{});
    });
  }

 private:
  // As in Linux, what a failed sync did not write is forgotten, and the next sync succeeds.
  Status sync_file(Drive::File& file) {
    Status status = device_.sync();
    if (!status.ok()) file.lose_unsynced(device_.random);
    file.sync();
    return status;
  }

  Device& device_;
  std::map<FileId, Drive::File>& files_;
};

}  // namespace

SimulatedDisk::SimulatedDisk(Drive& drive, Schedule schedule, Random& random,
                             DiskBehaviour behaviour, std::string* memory)
    : memory_(memory),
      device_(std::make_unique<Device>(drive, std::move(schedule), random, behaviour)),
      quarantine_(make_simulated_quarantine(*device_)),
      log_files_(std::make_unique<SimulatedLogFiles>(*device_)) {}

SimulatedDisk::~SimulatedDisk() = default;

DiskBehaviour& SimulatedDisk::behaviour() { return device_->behaviour; }

Space SimulatedDisk::space() { return device_->space(); }

LogFiles& SimulatedDisk::log_files() { return *log_files_; }

Result<std::optional<std::string>> SimulatedDisk::load_identity() {
  if (device_->drive.identity_rotten) return Status{Status::kDamaged, "The identity is damaged."};
  return device_->drive.identity;
}

void SimulatedDisk::save_identity(std::string bytes, Done<Status> done) {
  device_->run_in_order(Device::kIdentityStrand, [&device = *device_, bytes = std::move(bytes),
                                                  done = std::move(done)]() mutable {
    const auto replace = [&] {
      device.drive.identity = std::move(bytes);
      device.drive.identity_rotten = false;
    };
    return report(std::move(done), device.commit_if_room(replace));
  });
}

Result<std::vector<GroupId>> SimulatedDisk::list_stores() {
  if (take_one(device_->drive.passing_listing_errors)) {
    return Status{Status::kFatal, "The simulated disk failed to list a folder.", /*may_pass=*/true};
  }
  return keys_of(device_->drive.stores);
}

std::unique_ptr<NodeStore> SimulatedDisk::open_store(GroupId group, Done<Result<Checkpoint>> done) {
  return open_simulated_store(*device_, group, std::move(done));
}

void SimulatedDisk::destroy_store(GroupId group, Done<Status> done) {
  device_->run_in_order(raw(group),
                        [&drive = device_->drive, group, done = std::move(done)]() mutable {
                          drive.stores.erase(group);
                          return report(std::move(done), Status{});
                        });
}

}  // namespace roamtree::store
