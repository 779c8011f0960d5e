// The outcome of work on the disk, and the types of the callbacks that report it.
#pragma once

#include <functional>
#include <string>
#include <utility>

#include <absl/functional/any_invocable.h>

namespace roamtree::store {

struct Status {
  enum Code {
    kOk,
    // What is stored is not what was written. Discard it, and rebuild it from peers.
    kDamaged,
    // A copy of a node store cannot go on: it has no room, or a chunk was bad. Begin another.
    kAbandoned,
    // The disk had no room, and no sync has failed. What is stored is as it was, and the same call
    // may be made again later. Only the calls that say so return this.
    kNoRoom,
    // The disk refused a write or a sync, or holds a newer format. The server must stop: after a
    // failed sync nobody knows what the disk holds, and a retry would only seem to succeed.
    kFatal,
  };

  Code code = kOk;
  // One sentence for the operator. Empty if all is well.
  std::string sentence;
  // With kFatal: the fault is the disk's or the machine's, so the same start may succeed later.
  bool may_pass = false;
  // With kFatal or kNoRoom: the disk had no room.
  bool lacks_room = false;
  // With kFatal: a file or a folder was not there.
  bool is_missing = false;

  bool ok() const { return code == kOk; }
};

// `value` means something only if `status` is ok.
template <typename T>
struct Result {
  Result(T result) : value(std::move(result)) {}        // NOLINT(google-explicit-constructor)
  Result(Status failed) : status(std::move(failed)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return status.ok(); }

  Status status;
  T value{};
};

// A completion callback. It runs at most once, on the loop's thread, and never inside the call that
// was given it.
template <typename Outcome>
using Done = absl::AnyInvocable<void(Outcome)>;

using Task = absl::AnyInvocable<void()>;
// Runs a task on the loop's thread, and may be called from any thread until the Disk is destroyed.
using Post = std::function<void(Task)>;

}  // namespace roamtree::store
