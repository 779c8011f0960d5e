// Answers the readers of a group's stream of changes (client/change_reader.h), and logs their
// subscriptions (group/change_stream.h).
//
// All that is in the stream is committed, so even a home that has been deposed may hand it out. A
// majority must confirm only a beginning, and that a cursor cannot be read from.
#pragma once

#include "home/leadership.h"
#include "home/move/mover.h"
#include "home/responder.h"
#include "home/time/expirer.h"

namespace roamtree::pb {
class ChangeBatch;
}  // namespace roamtree::pb

namespace roamtree::home {

class StreamService {
 public:
  StreamService(Leadership& leadership, Responder& responder, Expirer& expirer, const Mover& mover,
                uint32_t window_bytes)
      : leadership_(leadership),
        stream_(leadership.group().stream()),
        responder_(responder),
        expirer_(expirer),
        mover_(mover),
        window_bytes_(window_bytes) {}

  // Whether the continuation reads on from a cursor, and so is for this group whoever owns its key.
  static bool has_cursor(const pb::Continuation& continuation);
  bool needs_confirmation(const pb::Continuation& continuation) const;
  // Returns false if it must wait for its subscription to be logged, or as a scan would.
  bool begin(pb::Continuation& continuation, const group::OwnedBranch& owned);
  void read(const pb::Continuation& continuation);
  // Logs what is due, and returns when it should next be called.
  Instant turn(Instant now);

 private:
  void renew(const KeyRange& range);
  // Returns the keys whose rows it has packed, or none if the first leaf cannot be read yet.
  KeyRanges pack_rows(const KeyRange& range, const tree::Branch& branch, uint32_t age_ms,
                      std::string& packed) const;
  KeyRanges served_keys(const KeyRange& range) const;
  void describe_end(const KeyRange& range, pb::ChangeBatch& batch) const;

  Leadership& leadership_;
  const group::ChangeStream& stream_;
  Responder& responder_;
  Expirer& expirer_;
  const Mover& mover_;
  const uint32_t window_bytes_;

  // Subscriptions that are yet to be logged.
  KeyRanges wanted_;
  replica::LogIndex logged_at_{};
  // Since when this home has waited for the next review, without having logged that.
  Instant waiting_since_ = kNever;
  Instant first_turn_at_ = kNever;
  // Whether a token from before this home began may still be promised to be good.
  bool is_new_ = true;
};

}  // namespace roamtree::home
