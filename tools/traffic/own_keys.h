// What one client knows of the items that only it writes. It inserts each once and deletes it at
// most once, so from its own acknowledgements it can tell which of them an answer must hold, and
// which it must not. That checks scans in a queue, where no key stays for good.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/clock.h"
#include "traffic/key.h"

namespace roamtree::traffic {

class OwnKeys {
 public:
  // Call these when an insert is acknowledged, a delete is sent, and a delete is acknowledged.
  void inserted(Key key, Instant now) {
    present_[key] = now;
    remember(key);
  }
  void deleting(Key key) { present_.erase(key); }
  void deleted(Key key, Instant now) {
    absent_[key] = now;
    remember(key);
  }

  // Whether that has been certain all the time from `since` until now.
  bool is_present(Key key, Instant since) const { return is_in(present_, key, since); }
  bool is_absent(Key key, Instant since) const { return is_in(absent_, key, since); }
  // How many keys in [from, until) have been present all that time.
  size_t count_present(Key from, Key until, Instant since) const {
    size_t count = 0;
    for (auto at = present_.lower_bound(from); at != present_.end() && at->first < until; ++at) {
      count += at->second < since;
    }
    return count;
  }

 private:
  // Each key with the time from which it is so.
  using Keys = absl::btree_map<Key, Instant>;

  // Older changes are forgotten, which bounds the memory at a few megabytes.
  static constexpr size_t kMaxChanges = 50'000;

  static bool is_in(const Keys& keys, Key key, Instant since) {
    const auto found = keys.find(key);
    return found != keys.end() && found->second < since;
  }

  void remember(Key key) {
    changes_.push_back(key);
    if (changes_.size() <= kMaxChanges) return;
    if (present_.erase(changes_.front()) == 0) absent_.erase(changes_.front());
    changes_.pop_front();
  }

  Keys present_;
  Keys absent_;
  std::deque<Key> changes_;
};

}  // namespace roamtree::traffic
