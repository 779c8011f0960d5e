// The writes that have their places, in a queue (write_queue.h) for each key and each range that
// they may change. It does no I/O.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "gateway/call.h"
#include "gateway/write_queue.h"

namespace roamtree::gateway {

class WriteQueues {
  struct Queue {
    WriteQueue writes;
    // Those that have yet to be made, and that no call has waited for.
    absl::btree_set<uint64_t> unawaited;
  };
  using KeyQueues = std::map<std::string, Queue>;
  using RangeQueues = std::map<std::pair<std::string, std::string>, Queue>;

 public:
  // A write in all its queues. It is valid until it is erased.
  class Entry {
   public:
    const WriteQueue::Member& member() const { return member_; }
    // These are as in WriteQueue.
    void note_blocking();
    void offer_cover();
    void note_start();
    void note_later_wave();
    void note_answer(Instant started_at, Instant now);
    void set_unawaited(bool is_unawaited);
    // Those that must end before this write is answered.
    std::vector<uint64_t> running_peers();
    // Of a write to one key.
    const std::string& key() const { return keys_.front()->first; }

   private:
    friend WriteQueues;

    template <typename Action>
    void for_each_queue(Action action);

    WriteQueue::Member member_;
    bool has_peers_ = false;
    absl::InlinedVector<KeyQueues::iterator, 1> keys_;
    std::optional<RangeQueues::iterator> range_;
  };
  // A write that a call must wait for.
  struct Conflict {
    uint64_t write = 0;
    // The write may change these, and the call may use some of them.
    KeyRange keys;
    Queue* queue = nullptr;
  };
  struct Verdict {
    // For a scan, it is the one that the scan would reach first.
    std::optional<Conflict> conflict;
    // If there is none, the write may start, but its answer must wait for a cover.
    bool needs_cover = false;
  };

  Entry add(const WriteQueue::Member& write, const Call& call);
  void erase(const Entry& entry);
  Verdict judge(const WriteQueue::Member& member, const Call& call, Instant now);
  // These two are as in WriteQueue.
  bool is_crowded(const std::string& key) const;
  std::optional<uint64_t> cover_for(const std::string& key, uint64_t number);
  // The unawaited writes before `number` in the conflict's queue, which are then so no longer.
  static std::vector<uint64_t> take_unawaited(const Conflict& conflict, uint64_t number);

 private:
  std::optional<Conflict> find_in(const KeyRange& range, bool reverse,
                                  const WriteQueue::Member& member, Instant now);
  Verdict judge_at(const std::string& key, const WriteQueue::Member& member, Instant now);

  KeyQueues keys_;
  // Each search looks at all of these. They are few, since rivals name the same range.
  RangeQueues ranges_;
};

}  // namespace roamtree::gateway
