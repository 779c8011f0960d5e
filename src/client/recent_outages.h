// The last few outages that servers have given as their reason for a refusal.
//
// They are kept by range and not by call, because one refused fetch or version check fails many
// calls. They serve only to word errors: no call is refused or delayed because of one.
#pragma once

#include <deque>
#include <string>

#include "base/clock.h"
#include "client/call.h"
#include "proto/walk.pb.h"

namespace roamtree::client {

class RecentOutages {
 public:
  void add(const pb::Outage& outage, Instant now);
  // The latest that concerns the call's present request, and was heard of since then; or "".
  std::string describe_for(const Call& call, Instant since) const;

 private:
  struct Entry {
    pb::Outage outage;
    Instant heard_at;
  };

  // The latest first.
  std::deque<Entry> entries_;
};

}  // namespace roamtree::client
