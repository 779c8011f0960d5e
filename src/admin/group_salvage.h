// The part of `roamtree rescue` that brings back one group whose best copies are all damaged.
//
//   1. Withdraw. Any sound replica is behind those copies, and is quarantined to be used like them.
//   2. Examine. Each server repairs its copy in memory, applies the entries in its log, and says
//      which keys it has lost and which entries it holds. The best log that can be put together
//      from those is chosen (admin/log_history.h), and the copies take what they lack of it from
//      each other.
//   3. Mend. The copies make their checkpoints whole from each other (control/mending.h), the
//      earliest first, and apply their entries again. The best that reaches the end is the base.
//   4. Fill. Rows that the base still lacks are carried over from the best copy that has them,
//      though it be behind.
//   5. Install. The base becomes the group's only replica, revived and frozen in the new era.
//
// A trial run takes only steps 2 and 3, which change no file.
// Every request is repeated until a survey or an answer shows its
// effect. A group with no usable copy begins again with no keys. See journal/damage.md.
//
// A survey lists only the copies of the servers that answered it. So no step is taken while a
// server that took part is silent. And only one server is ever asked to install, since two copies
// that were installed in one era would pass for the same.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "admin/hidden_groups.h"
#include "admin/log_history.h"
#include "admin/task.h"
#include "base/key_ranges.h"

namespace roamtree::admin {

class GroupSalvage {
 public:
  GroupSalvage(const AdminTask::Context& context, const ClusterStatus::Group& group, Era era,
               bool is_trial)
      : context_(context),
        group_(group.id),
        era_(era),
        is_trial_(is_trial),
        participants_(group.holders) {}

  // For group 0: its new directory is to have these too.
  void also_list(HiddenGroups hidden) { hidden_ = std::move(hidden); }
  // `began_ms` is when the rescue began, by most clocks.
  void surveyed(const ClusterStatus::Group& group, uint64_t began_ms);
  // Returns whether the answer shows progress, or that the server is at work.
  bool receive(PeerId from, const pb::SalvageAnswer& answer);

  // The group has been revived, or a trial run knows what that would lose.
  bool is_done() const { return is_done_; }
  // The request to install a copy has been made, though it may not have been sent yet.
  bool is_installing() const { return is_installing_; }
  // A server whose silence holds the salvage up, or "".
  const std::string& awaited() const { return awaited_; }
  // A sentence about a copy that cannot be read, and holds the salvage up, or "".
  std::string read_error() const;
  // The methods below are valid once it is installing or done. The source is a phrase such as "on
  // ADDR, from a damaged copy".
  const std::string& source() const { return source_; }
  // The keys that the group holds and that no copy has.
  const KeyRanges& lost() const { return lost_; }
  // The keys that came from a copy that was behind, or may hold old nodes. They may lack their
  // latest writes.
  KeyRanges stale() const { return difference_of(union_of(not_current_, behind_), lost_); }
  // Of the other keys, those that came from a copy whose nodes do not add up, since some are lost.
  // Nothing shows that their leaves are old, and nothing could.
  KeyRanges unchecked() const { return difference_of(unchecked_, union_of(stale(), lost_)); }
  // The keys whose last writes may have had other results in the group (control/replay_doubts.h).
  const KeyRanges& doubtful() const { return doubtful_; }
  // Some rows may hold writes from beyond the group's log, whose request IDs it knows nothing of.
  // Those are dated no later than this. Otherwise it is zero.
  uint64_t used_until_ms() const;

 private:
  struct Copy {
    ClusterStatus::QuarantinedCopy listed;
    std::optional<pb::SalvageAnswer> answer;
    std::string read_error;

    ClusterStatus::LogEnd usable_end() const { return {answer->last_term(), answer->last_index()}; }
    // Whether its replay had to guess at some rows.
    bool has_holes() const {
      if (!answer->questions().empty()) return answer->has_holes();
      return !answer->lost().empty() || !answer->filled().empty();
    }
    // The lost keys for which it falls back on pages that may be old (control/replacement_rows.h).
    KeyRanges leftovers() const;
  };

  void take_next_step();
  bool have_all_answered() const;
  // Empty if no copy can take entries.
  std::optional<LogPath> choose_path() const;
  // The copies that are worth using, the best first.
  std::vector<const Copy*> ranking() const;
  // A copy that must still be brought to the end of the chosen path, and its next entries.
  std::optional<std::pair<const Copy*, LogRun>> next_entries() const;
  void ask_for_entries(const Copy& receiver, const LogRun& wanted);
  // A copy's next question for another, and that donor.
  std::optional<std::pair<const Copy*, pb::MendingQuestion>> next_question() const;
  void pass_on(const pb::MendingReply& reply);
  uint64_t name_of(const Copy& copy) const;
  bool awaits_sound_replica();
  void foresee_use_of_sound_replica();
  // The end of a phrase for `source`, or "" if the copies have every entry between them.
  std::string foresee_missing_entries() const;
  void begin_again();
  // The keys that `donor` is sure to have as they were at the end of the base's log.
  static KeyRanges current_in(const Copy& donor, const Copy& base);
  // Whether there is a reason to doubt all of the base's rows.
  static bool may_be_old(const Copy& base, const std::vector<const Copy*>& ranked);
  void note_rows_from(const Copy& copy, const KeyRanges& keys);
  void forget_losses();
  void complete(const std::vector<const Copy*>& ranked);
  pb::SalvageRequest& request_to(const std::string& server, uint32_t slot = 0) const;
  pb::SalvageRequest& request_to(const Copy& copy) const;
  bool may_install_on(const std::string& server) const {
    return installer_.empty() || installer_ == server;
  }
  pb::SalvageRequest::Install& install_on(const std::string& server, uint32_t slot = 0);

  const AdminTask::Context context_;
  const GroupId group_;
  const Era era_;
  const bool is_trial_;
  const std::vector<std::string> participants_;
  HiddenGroups hidden_;
  std::string awaited_;
  ClusterStatus::Group listed_;
  std::vector<Copy> copies_;
  // In a trial: the keys of the best sound replica, and when it was first asked for them.
  std::optional<KeyRanges> keys_of_sound_replica_;
  std::optional<Instant> sound_replica_asked_;
  // The server that has been asked to install, or "".
  std::string installer_;
  // False again if that server has restarted, and must be given its rows anew.
  bool is_installing_ = false;
  bool is_done_ = false;
  bool has_later_rows_ = false;
  uint64_t began_ms_ = 0;
  std::string source_;
  KeyRanges lost_;
  // The keys that no copy was sure to have up to date, before any was filled, and the base for
  // which that was worked out.
  KeyRanges not_current_;
  std::optional<ClusterStatus::QuarantinedCopy> judged_base_;
  // All the base's keys, if it lacks some of the group's entries.
  KeyRanges behind_;
  KeyRanges unchecked_;
  KeyRanges doubtful_;
};

}  // namespace roamtree::admin
