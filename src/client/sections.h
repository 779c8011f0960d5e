// A client's record of each section of calls (net/section.h) that it has yet to hear the end of.
//
// The record holds all that the section's calls share: where and when they went, their timer, their
// session and their bytes. A call itself is then only a slot (pending_calls.h).
#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "client/pending_calls.h"
#include "client/windows.h"
#include "net/section.h"
#include "walk/environment.h"

namespace roamtree::client {

// Calls that are being gathered for one server.
struct OutgoingCalls {
  // A longer section would hold up others at a relay.
  static constexpr size_t kFullBytes = 32 << 10;

  PeerId server = kNobody;
  net::CallHeader header;
  std::string bytes;
  uint32_t reads = 0;
  uint32_t writes = 0;

  uint32_t& count_of(bool is_write) { return is_write ? writes : reads; }
};

struct Section {
  // Its calls that are still flat.
  uint32_t open = 0;
  // It never leaves, and only keeps the bytes of calls that wait for their windows, of any group.
  bool is_holding = false;
  // Set if it does not leave, and its reads wait for checks of the client's own mirrors instead.
  // Then `to` has only a group and a time.
  walk::CheckedRead* checked = nullptr;
  // Its `is_write` means nothing, since reads and writes share a section.
  PendingCall::Destination to;
  // For reads and for writes. Each is null until a call has needed it.
  std::array<Windows::Window*, 2> windows{};
  // When its calls become objects, which have timers of their own. If it is holding them, when the
  // first has waited too long.
  Instant due = kNever;
  // As in a PendingCall.
  Duration attempt_timeout{};
  // Holds a number of the session that is below those of all its writes, so that none of them is
  // acknowledged. Its date is theirs.
  OpenWrite first_number;
  OutgoingCalls calls;

  // The rest is of use only until it is posted: how long its least and its most patient call wait
  // for this attempt, and for how long its youngest call has waited.
  Duration least_patience{};
  Duration most_patience{};
  Duration least_age{};

  bool is_shipped() const { return checked == nullptr && !is_holding; }
  Windows::Window* window_of(bool is_write) const { return windows[is_write ? 1 : 0]; }
};

class Sections {
 public:
  explicit Sections(Sessions& sessions) : sessions_(sessions) {}

  // The section stays where it is until all that it counts as open have ended.
  Section& add();
  // A holding section that has room. A call must be put in it at once.
  Section& holding();
  void set_timer(Section& section, Instant due);
  void note_ended(Section& section, uint32_t count);

  // Those with calls that are open, in an order that the simulator can repeat.
  std::vector<Section*> all_open() const;
  // Stops the timers that have run out, and returns their sections.
  std::vector<Section*> take_due(Instant now);
  // It may be too early. Nearly every section ends long before it is due, so they are not sorted.
  Instant next_due() const { return next_due_; }

 private:
  Sessions& sessions_;
  std::vector<std::unique_ptr<Section>> all_;
  // The one that ended last is used first, while it is in the processor's cache.
  std::vector<Section*> spare_;
  Section* holding_ = nullptr;
  Instant next_due_ = kNever;
};

}  // namespace roamtree::client
