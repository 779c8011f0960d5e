// The time of the last mark that a backup asked for, while group 0 is below kMarkHistory.
//
// At those levels the group's record keeps one time for all marks, whoever asked. So its home
// tells them apart in memory, and a new home begins from the time of the last mark of any kind.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/watch_nonce.h"
#include "proto/marks.pb.h"

namespace roamtree::home {

class BackupInstant {
 public:
  void hear(const pb::MarkQuery& query, const pb::MarkRecord& record) {
    time_ms_ = time_ms(record);
    if (is_answered_by(record)) awaited_after_.reset();
    if (query.has_wanted_after() && !is_watch_nonce(query.nonce())) {
      awaited_after_ = std::min(awaited_after_.value_or(UINT64_MAX), query.wanted_after());
    }
  }

  uint64_t time_ms(const pb::MarkRecord& record) const {
    return time_ms_ && !is_answered_by(record) ? *time_ms_ : record.time_ms();
  }

 private:
  bool is_answered_by(const pb::MarkRecord& record) const {
    return awaited_after_ && record.last_counted() > *awaited_after_;
  }

  // As of the last query.
  std::optional<uint64_t> time_ms_;
  // A backup waits for any mark above this one.
  std::optional<uint64_t> awaited_after_;
};

}  // namespace roamtree::home
