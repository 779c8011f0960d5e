// A server's disk, as all logic sees it: open_directory gives the real one, and SimulatedDisk one
// that fails on purpose.
//
// Every call is made on the loop's thread. Calls that take a Done return at once; the others block,
// and are for start-up only. A Disk must outlive every object that it has made, and runs no
// callback once it is destroyed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "store/node_store.h"
#include "store/quarantine.h"
#include "store/status.h"

namespace roamtree::store {

// One of the log's files. The number says nothing of its place in the log.
enum class FileId : uint32_t {};

// Offsets and sizes in the log's files are multiples of this: the largest sector in common use, so
// that a torn write cannot reach what an earlier one put down.
inline constexpr size_t kBlockBytes = 4096;

// The file system that a disk is on.
struct Space {
  // What copies and growing data must leave free, so that the log and the checkpoints can go on.
  uint64_t reserve_bytes() const { return std::min<uint64_t>(total_bytes / 10, 1 << 30); }

  // A file system that does not tell its size counts as endless.
  uint64_t free_bytes = uint64_t{1} << 60;
  uint64_t total_bytes = uint64_t{1} << 60;
};

// The files under the shared log. Only Log uses them, with one call at a time for each file.
class LogFiles {
 public:
  virtual ~LogFiles() = default;

  // In ascending order.
  virtual Result<std::vector<FileId>> list() = 0;
  // A position that the log is known to have reached (store/log_end_note.h).
  virtual Result<uint64_t> least_end() { return uint64_t{0}; }
  // Makes the file durable, since a killed server may have left it unsynced, and returns its size.
  virtual Result<uint64_t> settle(FileId file) = 0;
  // Returns kDamaged if any of the bytes cannot be read. Another attempt may succeed.
  virtual Result<std::string> read(FileId file, uint64_t offset, size_t size) = 0;
  // Durably drops all but the first `size` bytes.
  virtual Status cut(FileId file, uint64_t size) = 0;

  // Creates or extends the file if it must. With `sync`, the bytes are durable when it is done.
  // Only a write that would extend the file may return kNoRoom. kDamaged means that these bytes are
  // stored, but that earlier ones, of any file, have been lost.
  virtual void write(FileId file, uint64_t offset, std::string bytes, bool sync,
                     Done<Status> done) = 0;
  // Reads durable bytes past any cache. Delays no write, and may overlap any other call.
  virtual void read_back(FileId file, uint64_t offset, size_t size,
                         Done<Result<std::string>> done) = 0;
  // Creates the file if it must, and durably extends it with zeros to `size`. Delays no write.
  // On a full disk it uses the room that is held, and may then discard what the file had in it and
  // make it larger than `size`. Returns its size, or kNoRoom.
  virtual void reserve(FileId file, uint64_t size, Done<Result<uint64_t>> done) = 0;
  // The room that is held for the day on which another program fills the disk.
  virtual uint64_t held_bytes() const = 0;
  // From now on the files that hold that room are not empty (store/direct_log_files.h).
  virtual void pad_held_files() {}
  // The file may be back after a crash.
  virtual void remove(FileId file, Done<Status> done) = 0;
  // Like `remove`, but leaves the file where only the operator will look at it.
  virtual void set_aside(FileId file, Done<Status> done) = 0;
};

class Disk {
 public:
  virtual ~Disk() = default;

  // Where the data is, for messages.
  virtual std::string location() const = 0;

  virtual LogFiles& log_files() = 0;

  // Reads the identity, a small blob that says whose disk this is. Returns nothing if none was ever
  // written, and kDamaged if it fails its checksum.
  virtual Result<std::optional<std::string>> load_identity() = 0;
  // Replaces the identity atomically and durably. Calls take effect in order. May return kNoRoom,
  // and either identity may then be the one that is stored.
  virtual void save_identity(std::string bytes, Done<Status> done) = 0;

  // A few bytes that are kept for this disk in the machine's memory, and not on the disk. They
  // outlive the process, but not a reboot, and no copy of the disk has them. A load returns what
  // was last saved, or nothing. Neither call blocks (replica/restart_token.h).
  virtual std::string load_restart_token() = 0;
  virtual void save_restart_token(std::string_view bytes) = 0;
  // A second such place, for the base of the steady clock (control/steady_clock.h).
  virtual std::string load_clock_note() = 0;
  virtual void save_clock_note(std::string_view bytes) = 0;

  // The groups that have a node store here, in ascending order.
  virtual Result<std::vector<GroupId>> list_stores() = 0;
  // Opens and verifies a group's store, or creates an empty one. Use it once `done` says ok. A
  // group has one NodeStore at a time; the work of an earlier one ends before this begins. Returns
  // kNoRoom if there is none for an empty one.
  virtual std::unique_ptr<NodeStore> open_store(GroupId group, Done<Result<Checkpoint>> done) = 0;
  // Durably deletes a store, if there is one, whose NodeStore is gone. An open_store may follow at
  // once, and finds it empty.
  virtual void destroy_store(GroupId group, Done<Status> done) = 0;

  // From now on each store is written with a spare copy of its checkpoint's record.
  virtual void keep_spare_records() = 0;
  // From now on a large store saves its fingerprints, and so opens without reading its nodes
  // (store/fingerprint_table.h).
  virtual void save_fingerprints() {}
  // From now on new stores are page files, and others become such when the disk has the room
  // (store/conversion.h). Older programs take those for damage, so they must refuse this disk.
  virtual void use_page_files() {}
  // The memory that the stores take for their maps, and for copies of the fingerprints that they
  // have saved.
  virtual size_t kept_fingerprint_bytes() const { return 0; }

  virtual Quarantine& quarantine() = 0;

  // The file systems of the node stores and of the log, which are usually the same. These may be
  // called at any time, since a local file system answers from memory.
  virtual Space space() = 0;
  virtual Space log_space() { return space(); }
};

}  // namespace roamtree::store
