// One attempt to bring a ChangeReader to an instant, for a watch or a backup:
//
//  1. Take a mark (home/marks/mark_coordinator.h). All that the reader has given so far is in it.
//  2. Read until every group, asked afresh, has no more changes with its label or a lower one.
//  3. Have group 0 confirm the mark. Groups know marks only by their numbers, which come again if
//     the cluster goes back to old disks.
//
// No step waits for ever, but a reader that is behind may take as long as it needs to catch up.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/change_reader.h"

namespace roamtree::client {

// The client's timeout, and the seconds for which a mark may have to wait for its turn.
Duration timeout_for_marks(const Engine& engine);

class InstantAttempt {
 public:
  // A reader has one attempt at a time, which must be dropped if some keys fall behind. `wake` is
  // called when `advance` may have news, and may destroy the attempt.
  InstantAttempt(Engine& engine, ChangeReader& reader, std::function<void()> wake,
                 MarkUse use = MarkUse::kBackup);
  InstantAttempt(const InstantAttempt&) = delete;

  // Call this also whenever the reader has progressed. Returns nothing until the attempt has ended,
  // and then kDone or kRefused.
  std::optional<Result> advance();
  // Its number is zero until it has been taken.
  const TakenMark& mark() const { return mark_; }

 private:
  void take(const TakenMark& mark);
  void confirm();
  // An empty problem means success.
  void end(const std::string& problem);

  Engine& engine_;
  ChangeReader& reader_;
  // The engine's callbacks watch this pointer.
  const std::shared_ptr<std::function<void()>> wake_;
  TakenMark mark_;
  bool is_reading_ = false;
  // After this time, each group is read to its end once more. The second is the reader's count of
  // requests by then.
  Instant read_until_ = kNever;
  std::optional<uint64_t> overdue_since_;
  std::optional<Result> result_;
};

}  // namespace roamtree::client
