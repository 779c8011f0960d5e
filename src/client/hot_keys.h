// The keys that a client puts first in its writes of several steps.
//
// Such a write is decided by the home of its first key (home/atomic/coordinator.h). If many groups
// decide writes that change one key, they take turns at it, and a write waits for a whole round of
// those. Its reply then names the key. From then on the client moves the steps on that key to the
// front, so that its home decides them all, and nobody takes turns.
//
// That changes no result, since steps on different keys do not depend on each other, and a no may
// name any step that would fail. But a retry record is kept with the first key. So a call keeps its
// order through all its attempts, and one whose request ID its caller can know is never reordered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "roamtree/steps.h"
#include "routing/routes.h"

namespace roamtree::client {

class HotKeys {
 public:
  bool empty() const { return used_at_.empty(); }
  void note(std::string_view key, Instant now);
  // The places of the steps, in the order in which to send them. Empty if that is their own.
  std::vector<uint32_t> reorder(std::span<const AtomicStep> steps, const routing::Routes& routes,
                                Instant now);

 private:
  // Once a key is first, nobody waits for it or names it. So it is kept while writes change it.
  absl::flat_hash_map<std::string, Instant> used_at_;
};

}  // namespace roamtree::client
