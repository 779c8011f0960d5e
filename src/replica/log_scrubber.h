// Reads back all of the shared log that a start would replay, when `verify` asks for that.
//
// All that is needed of the log is also in memory. So if a block is damaged or cannot be read,
// every replica writes its records again, the old ones are released, and the new ones are read in
// turn. No replica is sound (base/soundness.h) until such a pass has found nothing wrong.
#pragma once

#include <optional>
#include <span>

#include "replica/replica.h"

namespace roamtree::replica {

class LogScrubber {
 public:
  explicit LogScrubber(Context& context) : context_(context) {}

  // Whether a pass that began no earlier than this has found the log intact. If not, one is made.
  bool read(Instant since);
  // Call it every turn, after the replicas' `flush`. Returns when it next has something to do.
  Instant run(std::span<Replica* const> replicas, Instant now);
  uint64_t bytes_read() const { return bytes_read_; }

 private:
  struct Pass {
    Instant began_at;
    store::LogPosition next;
    store::LogPosition end;
  };

  void continue_pass(Pass& pass);
  void note_damage();
  void replace_records(std::span<Replica* const> replicas);

  Context& context_;
  std::optional<Instant> wanted_since_;
  // When the last pass that found nothing wrong began.
  std::optional<Instant> read_at_;
  std::optional<Pass> pass_;
  bool is_reading_ = false;
  // No start must need what lies below this.
  store::LogPosition damaged_below_{};
  Instant next_pass_at_{};
  uint64_t bytes_read_ = 0;
};

}  // namespace roamtree::replica
