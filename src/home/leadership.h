// One term of leading one group: the parts of a home read the group and log commands through it.
//
// The group's state is read-only here, because only a committed entry may change it. A part that is
// given a const Leadership cannot log anything either.
#pragma once

#include <optional>

#include "group/group.h"
#include "home/member_clocks.h"
#include "replica/replica.h"

namespace roamtree::home {

class Leadership {
 public:
  // The replica must lead. `most_time_ahead` is described in Settings.
  Leadership(replica::Replica& replica, const group::Group& group, const Clock& clock,
             const net::Transport& transport, Duration most_time_ahead)
      : replica_(replica),
        group_(group),
        term_(replica.term()),
        first_index_(replica.last_index()),
        most_time_ahead_(most_time_ahead),
        clocks_(clock, transport, replica, group) {}

  replica::Term term() const { return term_; }
  // Whether the replica still leads in this term. Once false, this is false for good.
  bool is_held() const { return replica_.leads() && replica_.term() == term_; }
  // Whether a majority has answered lately, and all that earlier leaders committed has been
  // applied. A home needs no lease, since its answers are confirmed or logged.
  bool is_followed() const { return replica_.is_followed(); }
  bool is_followed(Instant now) const { return replica_.is_followed(now); }
  // A read takes a ticket when it arrives, and may be served once `confirmed_reads` has reached it:
  // a majority has then said that this term had not ended (raft/read_index.h).
  raft::ReadTicket take_read_ticket() { return replica_.take_read_ticket(); }
  raft::ReadTicket confirmed_reads() const {
    return is_held() ? replica_.confirmed_reads() : raft::ReadTicket::min();
  }
  // A ticket that `confirmed_by_all` reaches once every member whose clock counts has answered too.
  raft::ReadTicket ask_all_voters() { return replica_.ask_all_voters(); }
  raft::ReadTicket confirmed_by_all() const {
    return std::min(confirmed_reads(), clocks_.answered_by_all());
  }

  // False while the leadership is being transferred.
  bool takes_proposals() const { return replica_.takes_proposals(); }
  // Whether the ends of some holds may not fit the time that a command logged now would find
  // (group/hold_shift.h). No hold may then be taken, met by a write, erased, offered or adopted.
  bool is_shifting_holds() const {
    return !has_applied(time_set_at_) || group_.hold_shift().is_under_way();
  }
  // Begins to transfer the leadership to the next member that is up to date, so that repeated
  // transfers go round them all. False if there is none.
  bool hand_over();
  // Stamps the command with the time, and logs it if the replica will take it now.
  std::optional<replica::LogIndex> propose(pb::Command& command);
  // The same for a write that fits in a batch. It shares an entry with the writes before it, unless
  // that entry is full or on its way, or has another time.
  std::optional<replica::LogIndex> propose(const group::LoggedWrite& write);
  // Whether a command that was proposed in this term has been applied. Valid while `is_held`.
  bool has_applied(replica::LogIndex index) const { return replica_.applied_index() >= index; }
  bool has_applied_earlier_terms() const { return has_applied(first_index_); }

  const group::Group& group() const { return group_; }
  // The group's nodes. Asking for one that is not in memory starts to load it.
  replica::Pager& nodes() const { return replica_.nodes(); }
  const replica::Replica& replica() const { return replica_; }

  const MemberClocks& clocks() const { return clocks_; }
  void refresh_clocks(Instant now) { clocks_.refresh(now); }
  void reread_clocks() { clocks_.reread(); }
  // The group's time as a command that is logged now will find it.
  uint64_t time_ms() const { return std::max(group_.time().now_ms(), clocks_.earliest_ms()); }
  // How far the group's time is ahead of its members' clocks. Zero unless that is more than
  // `most_time_ahead`.
  std::chrono::milliseconds time_ahead() const;
  // While the group's time is ahead it stands still, and its holds do not age. This is for how long
  // it has surely done so in this term. A new hold counts from as much later, and the leap or reset
  // that ends the standstill takes as much from every hold.
  uint64_t stood_still_ms(Instant now) const;
  // Call this often, once the home can serve.
  void watch_for_standstill(Instant now);
  // Whether the group's time is so far ahead that holds (rows with a time to live) are refused,
  // since each would last that much too long.
  bool refuses_holds() const {
    return time_ahead() / 1ms > static_cast<int64_t>(group_.retention_ms());
  }

 private:
  uint64_t stamp_ms() const;

  replica::Replica& replica_;
  const group::Group& group_;
  const replica::Term term_;
  // The entry that began this term, or one soon after it.
  const replica::LogIndex first_index_;
  const Duration most_time_ahead_;
  MemberClocks clocks_;
  // The latest leap or reset of the group's time.
  replica::LogIndex time_set_at_{};
  struct Standstill {
    uint64_t time_ms = 0;
    Instant since;
  };
  std::optional<Standstill> standstill_;

  struct Batch {
    replica::LogIndex index{};
    uint64_t time_ms = 0;
    size_t bytes = 0;
  };
  Batch last_batch_;
  // Reused for each write.
  std::string encoded_;
};

}  // namespace roamtree::home
