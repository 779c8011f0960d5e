// One term of leading one group: the parts of a home read the group and log commands through it.
//
// The group's state is read-only here, because only a committed entry may change it. A part that is
// given a const Leadership cannot log anything either.
#pragma once

#include <optional>

#include "group/group.h"
#include "home/time/member_clocks.h"
#include "replica/replica.h"

namespace roamtree::home {

class Leadership {
 public:
  // The replica must lead.
  Leadership(replica::Replica& replica, const group::Group& group, const Clock& clock,
             const net::Transport& transport)
      : replica_(replica),
        group_(group),
        term_(replica.term()),
        first_index_(replica.last_index()),
        clocks_(clock, transport, replica, group) {}

  replica::Term term() const { return term_; }
  // Whether the replica still leads in this term. Once false, this is false for good.
  bool is_held() const { return replica_.leads() && replica_.term() == term_; }
  // Whether a majority has answered lately, and all that earlier leaders committed has been
  // applied. A home needs no lease, since its answers are confirmed or logged.
  bool is_followed() const { return replica_.is_followed(); }
  bool is_followed(Instant now) const { return replica_.is_followed(now); }
  // Whether the group has logged its configuration, and a level that this program can serve.
  bool has_begun() const { return group_.has_begun() && group_.level() >= kOldestFeatureLevel; }
  // Whether calls may be run on the group's keys.
  bool may_serve(Instant now) const {
    return has_begun() && is_followed(now) && !group_.may_hold_others_keys() && replica_.is_warm();
  }
  // A read takes a ticket when it arrives, and may be served once `confirmed_reads` has reached it:
  // a majority has then said that this term had not ended (raft/read_index.h).
  raft::ReadTicket take_read_ticket() { return replica_.take_read_ticket(); }
  raft::ReadTicket confirmed_reads() const {
    return is_held() ? replica_.confirmed_reads() : raft::ReadTicket::min();
  }
  // Who may say so to the read's shipper instead (walk/witnesses.h).
  raft::Witnesses witnesses() const { return is_held() ? replica_.witnesses() : raft::Witnesses{}; }
  // The same as taking a ticket, but every voter is asked to answer at once.
  raft::ReadTicket ask_all_voters() { return replica_.ask_all_voters(); }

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
  // Whether a command that is logged now may find keys that the group does not serve yet.
  bool may_gain_keys() const { return !has_applied(keys_come_at_); }

  const group::Group& group() const { return group_; }
  // The group's nodes. Asking for one that is not in memory starts to load it.
  replica::Pager& nodes() const { return replica_.nodes(); }
  const replica::Replica& replica() const { return replica_; }

  const MemberClocks& clocks() const { return clocks_; }
  void refresh_clocks(Instant now) { clocks_.refresh(now); }
  void reread_clocks() { clocks_.reread(); }
  void share_clock_readings(bool on) { clocks_.share_readings(on); }
  // The group's time as a command that is logged now will find it. Whatever predicts what a command
  // will do goes by this.
  uint64_t time_ms() const {
    return std::max({group_.time().now_ms(), highest_stamp_ms_, stamp_ms()});
  }
  // What time it is in the group. That is later than `time_ms` while stamps are being held back.
  uint64_t present_ms() const { return std::max(time_ms(), clocks_.earliest_ms()); }
  // The time that a hold counts from, if it is logged now. Empty if it must wait, as it does for
  // any change of the anchors.
  std::optional<uint64_t> hold_start_ms();
  // Whether a hold has had to wait for its date since that was last forgotten.
  bool is_date_wanted() const { return is_date_wanted_; }
  void forget_wanted_date() { is_date_wanted_ = false; }
  // See Votes::plain_wall_lead_ms.
  int64_t wall_lead_ms(Duration least) const;
  // Call this after each entry has been applied.
  void applied(replica::LogIndex index) {
    if (index <= std::max({first_index_, anchors_set_at_, time_set_at_, owed_at_})) {
      clocks_.reread();
    }
  }

 private:
  uint64_t stamp_ms() const;
  uint64_t unapplied_debt_ms() const { return has_applied(owed_at_) ? 0 : owed_ms_; }

  replica::Replica& replica_;
  const group::Group& group_;
  const replica::Term term_;
  // The entry that began this term, or one soon after it.
  const replica::LogIndex first_index_;
  MemberClocks clocks_;
  // The latest entry that changes the anchors, and the latest that relabels the time as well.
  replica::LogIndex anchors_set_at_{};
  replica::LogIndex time_set_at_{};
  // The latest that adopts a slice, or may take one back.
  replica::LogIndex keys_come_at_{};
  // The latest that adopts holds which are owed time, and the most that any unapplied one owes.
  replica::LogIndex owed_at_{};
  uint64_t owed_ms_ = 0;
  // Since the last relabelling. It may not be applied yet, and the votes may have gone back.
  uint64_t highest_stamp_ms_ = 0;
  bool is_date_wanted_ = false;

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
