// Many lookups at once, each of which also asks for the *stamp* of its leaf. This is not part of
// the public interface.
//
// A stamp names one state of one leaf. So if a lookup gets a stamp that had been seen before it
// began, its key already had that value when it began. Only a home's flat answer has a stamp
// (net/answer_section.h), so a lookup that meets a move, a pin or a fault may have none.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "roamtree/client.h"

namespace roamtree {

class StampedLookups {
 public:
  struct Lookup {
    std::string key;
    // These are set by its answer.
    std::optional<std::string> value;
    // Zero for none.
    uint64_t stamp = 0;
  };

  // There must be at least one lookup. `done` is called when all have ended, with kDone or with the
  // result of one that failed. Until then, this object belongs to the client's thread.
  void start(Client& client, Timeout timeout, Client::Callback done);

  std::vector<Lookup> lookups;

 private:
  void take(Lookup& lookup, Result result);

  size_t missing_ = 0;
  Result outcome_;
  Client::Callback done_;
};

}  // namespace roamtree
