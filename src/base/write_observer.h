// Tells the simulator which writes took effect, and when, though their callers never learned it.
// Its checker then has no need to guess (tools/check/hints.h). Nothing else has an observer.
#pragma once

#include <cstdint>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/keys.h"

namespace roamtree {

class WriteObserver {
 public:
  // A request ID of either kind, and the nonce of the call.
  using Name = std::tuple<std::string_view, uint64_t, uint64_t, uint64_t>;
  // A client, and its serial number for a call.
  using Call = std::pair<const void*, uint64_t>;

  virtual ~WriteObserver() = default;

  // A client has begun a call, and later attempts a write.
  virtual void note_call(Call call) = 0;
  virtual void note_attempt(Call call, const Name& name) = 0;
  // A replica has carried out the write of that name, as far as it concerns these keys.
  virtual void note_effect(const Name& name, const KeyRange& keys) = 0;
};

// Set it only in a process that runs all its clients and servers on one thread.
inline WriteObserver* write_observer = nullptr;

}  // namespace roamtree
