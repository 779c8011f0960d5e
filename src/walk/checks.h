// Checks: how a holder brings its mirrors up to date, and the reads that wait meanwhile. The holder
// is a client, or a server that reads pass through. The home's side is home/mirror_service.h.
//
//   1. Join. A read that is to be answered here joins the open check of each group whose ranges it
//      will touch, and waits. If its leaf is not held yet, the check asks for that leaf too.
//   2. Ask. The check names the version of each range that its reads touch. It leaves at once if
//      the one before it has been answered, and otherwise a quarter of a round trip after that one.
//      So no read waits out an earlier check, and a slow home is asked less often.
//   3. Answer. The home, if it may serve reads, sends the changes since each version, and the
//      leaves.
//   4. Read. The mirrors replay the changes, and are then *confirmed by* that check. A read whose
//      checks have all ended is run on the mirrors, and shipped if they cannot answer it.
//
// Invariant: a read uses a mirror only if a check that left after the read arrived has confirmed
// it. The mirror then holds what its range held at some instant between the read's arrival and now.
// Checks are numbered as they leave, and `Read::may_use` is the one place where the numbers are
// compared.
//
// That holds however many checks are on their way, and in whatever order they are answered.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "proto/walk.pb.h"
#include "walk/ranges.h"

namespace roamtree::walk {

struct CheckSettings {
  // The least time between two checks, while the first is unanswered.
  Duration least_wait = 250us;
  // The memory for waiting reads, which is enough for about 20,000. Any more are shipped.
  size_t max_waiting_bytes = 10 << 20;
};

// One read, or several of a client's flat reads that arrived together and wait as one.
struct CheckedRead {
  pb::Continuation continuation;
  // Set for flat reads. It is the client's record of them, and the continuation is then empty.
  void* flat_reads = nullptr;
  // Not DONE if one of its checks failed.
  pb::Reply::Status status = pb::Reply::DONE;
  // The number of the last check that had left when the read arrived.
  uint64_t arrived_after = 0;
  int checks_awaited = 0;
  size_t bytes = 0;

  bool may_use(const Range& range) const { return range.confirmed_by > arrived_after; }
};

class Checks {
 public:
  // A place that a read will touch.
  struct Need {
    Position at;
    GroupId group;
    // Null if no mirror has been offered there.
    Range* range;
    bool wants_leaf;
  };

  using Read = CheckedRead;

  Checks(const CheckSettings& settings, Ranges& ranges) : settings_(settings), ranges_(ranges) {}

  // Takes the continuation, unless too much is waiting already.
  bool join(pb::Continuation& read, std::span<const Need> needs);
  // The same for flat reads, in three steps between which no check may leave. `join` returns false
  // if the check has no room.
  Read& begin_read();
  bool join(Read& read, std::span<const Need> needs, Policy policy, uint32_t timeout_ms);
  void end_joining(Read& read);
  // Asks for a leaf that no read is waiting for yet.
  void want(const Need& need, uint32_t timeout_ms);

  // Closes a check that is due, writes its request, and returns its number. Zero if none is due.
  uint64_t take_due(Instant now, pb::Continuation& request);
  Instant next_due() const;
  // Every check that has left must end in one of these two.
  void settle(uint64_t number, const pb::Reply& answer, Instant now);
  void fail(uint64_t number, pb::Reply::Status status);

  // The next read whose checks have all ended, or null. Pass it to `finish` when it has been run.
  Read* take_ready();
  void finish(Read& read);

 private:
  struct Place {
    std::string key;
    bool before = false;
    uint32_t reads = 0;

    Position position() const { return {key, before}; }
  };
  struct Check {
    GroupId group = kTopGroup;
    // Tells an open check from every other.
    uint64_t serial = 0;
    std::vector<Place> places;
    std::vector<Read*> reads;
    uint32_t policy = 0;
    uint32_t timeout_ms = 0;
    Instant sent_at;
  };
  // The checks for one group.
  struct Pipeline {
    Check open;
    // The latest to have left, if it has not ended, and when the next may leave regardless.
    uint64_t awaited = 0;
    Instant next_at{};
    Duration round_trip{};
    // When the first check left that has been sent since any ended.
    Instant silent_since = kNever;
  };

  Pipeline& pipeline_of(GroupId group);
  static bool has_room_for(const Need& need, const Pipeline& pipeline);
  Check& list(const Need& need, Pipeline& pipeline);
  Check* sent_check_to_join(const Read& read, const Need& need);
  void describe(const Check& check, pb::Continuation& request);
  void end(uint64_t number, pb::Reply::Status status);

  const CheckSettings settings_;
  Ranges& ranges_;

  absl::btree_map<GroupId, std::unique_ptr<Pipeline>> pipelines_;
  // The pipelines whose open checks have something to ask.
  std::vector<Pipeline*> busy_;
  absl::btree_map<uint64_t, Check> sent_;
  uint64_t last_serial_ = 0;
  uint64_t last_number_ = 0;

  // Reads are reused, with the memory of their continuations, so that a read allocates nothing.
  std::deque<Read> reads_;
  std::vector<Read*> spare_;
  std::deque<Read*> ready_;
  size_t waiting_bytes_ = 0;
};

}  // namespace roamtree::walk
