// Takes in the calls that other processes send, as continuations or in sections (net/section.h).
//
// It counts each against its owner, admits it if the turn has room, and checks that it is well
// formed and within its caller's prefixes. So nothing unchecked reaches a home or another server.
// A section is admitted and checked as a whole. If any of its calls needs more than that, all are
// inflated, and each is then dealt with as a continuation.
#pragma once

#include <vector>

#include "base/network.h"
#include "home/homes.h"
#include "net/admission.h"
#include "server/access_log.h"
#include "server/bulk_lane.h"

namespace roamtree::server {

class Intake {
 public:
  Intake(const Network& network, net::Transport& transport, home::Homes& homes,
         AccessLog& access_log, net::PriorityAdmission admission)
      : network_(network),
        transport_(transport),
        homes_(homes),
        access_log_(access_log),
        admission_(std::move(admission)) {}

  // Takes the calls of the packet that the transport has just opened, and returns their number.
  size_t take_calls(LinkId from, const pb::Packet& packet, Instant now);
  // Call this at the start of each turn.
  void renew(Instant now);
  // Runs the bulk work that is due, and returns when more will be.
  Instant run_bulk_work(Instant now);

 private:
  // Where a packet came from.
  struct Source {
    LinkId link;
    PeerId peer;
    // Null unless its certificate is limited to some.
    const Prefixes* prefixes;
    uint32_t owner;
    // It has left too many replies unread.
    bool is_backlogged;
  };
  // What one pass over a section's calls finds.
  struct Survey {
    uint64_t rows = 0;
    bool is_readable = true;
    bool may_stay_flat = true;
  };

  void admit(const Source& source, pb::Continuation& continuation);
  void admit(const Source& source, net::CallSection& section);
  static Survey survey(const Source& source, net::CallSection& section);
  void check_and_run(const Source& source, pb::Continuation& continuation);
  bool refuse_if_forbidden(const Source& source, const pb::Continuation& continuation);

  const Network& network_;
  net::Transport& transport_;
  home::Homes& homes_;
  AccessLog& access_log_;

  net::RecentDemand demand_;
  net::PriorityAdmission admission_;
  BulkLane bulk_lane_;
  // The packet's sections for homes on this server. These two keep their memory.
  std::vector<net::CallSection> sections_;
  pb::Continuation inflated_;
};

}  // namespace roamtree::server
