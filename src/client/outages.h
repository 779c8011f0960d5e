// Outages (proto/walk.proto), which are a server's account of why a range of keys is being refused:
// how to put one in words, and the recent ones that a client remembers.
#pragma once

#include <deque>
#include <string>

#include "base/clock.h"
#include "base/keys.h"
#include "proto/walk.pb.h"

namespace roamtree::client {

// Returns sentences that name the keys, how long they have been refused, the cause and the remedy.
// An operator and a caller read the same words.
std::string describe(const pb::Outage& outage);
// Such as "move_stuck". A cause that is newer than this program is "unexplained".
std::string name_of(pb::Outage::Cause cause);

// The last few outages that servers have given as their reason for a refusal.
//
// They are kept by range and not by call, because one refused fetch or version check fails many
// calls. They serve only to word errors: no call is refused or delayed because of one.
class RecentOutages {
 public:
  void add(const pb::Outage& outage, Instant now);
  bool has_any_since(Instant since) const {
    return !entries_.empty() && entries_.front().heard_at >= since;
  }
  // Describes the latest outage that concerns such a request and was heard of at or after `since`.
  // Returns "" if there is none.
  std::string describe_for(Position at, bool is_write, Instant since) const;

 private:
  struct Entry {
    pb::Outage outage;
    Instant heard_at;
  };

  // The latest first.
  std::deque<Entry> entries_;
};

}  // namespace roamtree::client
